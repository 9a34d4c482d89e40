package standby

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"syncset/internal/testutil"
	"syncset/tests/testcluster"
)

// startDelayProxies returns the comma-separated URLs at which the nodes of cluster are roundTripTime away. The
// proxies limit no rate, and lose nothing.
func startDelayProxies(t testing.TB, cluster *testcluster.Cluster, roundTripTime time.Duration) string {
	var urls []string
	for _, node := range cluster.GetNodes() {
		host, _, _ := net.SplitHostPort(node.HTTPAddress)
		listener, err := net.Listen("tcp", host+":0")
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		urls = append(urls, strings.Replace(node.URL, node.HTTPAddress, listener.Addr().String(), 1))
		go func() {
			for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
				outbound, err := net.Dial("tcp", node.HTTPAddress)
				if err != nil {
					_ = inbound.Close()
					continue
				}
				go copyWithDelay(outbound, inbound, roundTripTime/2)
				go copyWithDelay(inbound, outbound, roundTripTime/2)
			}
		}()
	}
	return strings.Join(urls, ",")
}

func copyWithDelay(destination io.WriteCloser, source io.Reader, delay time.Duration) {
	type segment struct {
		data    []byte
		dueTime time.Time
	}
	segments := make(chan segment, 4096)
	go func() {
		defer destination.Close()
		for next := range segments {
			time.Sleep(time.Until(next.dueTime))
			_, _ = destination.Write(next.data) // The other direction notices a closed connection.
		}
	}()
	defer close(segments)
	for buffer := make([]byte, 256<<10); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		segments <- segment{append([]byte(nil), buffer[:size]...), time.Now().Add(delay)}
	}
}
