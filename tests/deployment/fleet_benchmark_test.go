package deployment

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"syncset/internal/certificates"
	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

// scanner is a client with its own credentials and connection.
type scanner struct {
	name, authorization string
	config              *tls.Config
	connection          *tls.Conn
	reader              *bufio.Reader
}

// recordScan connects to node unless it is nil, and reports whether a new scan was acknowledged.
func (s *scanner) recordScan(node *devcluster.Process) bool {
	if node != nil {
		connection, err := tls.Dial("tcp", strings.TrimPrefix(node.URL, "https://"), s.config)
		if err != nil {
			return false
		}
		s.connection, s.reader = connection, bufio.NewReaderSize(connection, 512)
	}
	body := `{"event":"` + strings.Repeat("x", 300) + `"}`
	fmt.Fprintf(s.connection, "PUT /scans/_create/%x?routing=%x HTTP/1.1\r\nHost: node\r\nAuthorization: Basic %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		rand.Uint64(), rand.Uint32(), s.authorization, len(body), body)
	response, err := http.ReadResponse(s.reader, nil)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err == nil && response.StatusCode == http.StatusCreated
}

// BenchmarkRackReconnection registers 20,000 scanners and kills one of ten single-node racks. It measures the
// time until each of that rack's 2,000 scanners has a new TLS connection and an acknowledged write. Only
// 17,000 of the other scanners connect, so that 20,000 descriptors suffice. Run it with -benchtime 1x.
func BenchmarkRackReconnection(b *testing.B) {
	const rackCount, userCount, lostCount, connectedCount, writeInterval = 10, 20_000, 2000, 19_000, 2 * time.Second
	options := devcluster.Options{DataDirectory: b.TempDir(), NodeCount: rackCount, RackCount: rackCount}
	options.Host, options.Port = testcluster.PickAddress()
	if err := options.EnableSecurity(); err != nil {
		b.Fatal(err)
	}
	cluster := testcluster.Start(b, options)
	cluster.RequireIndex("scans", 200, 2)
	nodes := cluster.GetNodes()
	arguments := []string{"users", "set", "--grant=create:scans:state-", "--generate-password", "--json",
		"--url", nodes[1].URL, "--ca-file", options.Client.CAFile, "--user=admin", "--password", options.Client.Password}
	for number := range userCount {
		arguments = append(arguments, fmt.Sprint("scanner", number))
	}
	startTime := time.Now()
	output, err := testcluster.RunCommand(b, arguments...)
	cluster.RequireNoError(err)
	b.ReportMetric(time.Since(startTime).Seconds(), "registration-s")
	authorities, err := certificates.LoadAuthorityPool(options.Client.CAFile)
	cluster.RequireNoError(err)

	var scanners []*scanner
	var connections errgroup.Group
	connections.SetLimit(64)
	for number, line := range strings.Fields(output)[:connectedCount] {
		name, node := gjson.Get(line, "name").Str, nodes[1+number%(rackCount-1)]
		s := &scanner{name: name, config: &tls.Config{RootCAs: authorities}}
		s.authorization = base64.StdEncoding.EncodeToString([]byte(name + ":" + gjson.Get(line, "password").Str))
		if scanners = append(scanners, s); number < lostCount {
			node = nodes[0]
		}
		connections.Go(func() error {
			if !s.recordScan(node) {
				return fmt.Errorf("the first write of %s failed", name)
			}
			return nil
		})
	}
	cluster.RequireNoError(connections.Wait())

	var load, reconnections sync.WaitGroup
	var failureCount atomic.Int64
	ctx, stopLoad := context.WithCancel(b.Context())
	for _, s := range scanners[lostCount:] {
		load.Go(func() {
			defer s.connection.Close()
			for delay := rand.N(writeInterval); timeutil.SleepFor(ctx, delay); delay = writeInterval {
				if !s.recordScan(nil) {
					failureCount.Add(1)
				}
			}
		})
	}
	time.Sleep(2 * writeInterval)
	durations := make([]time.Duration, lostCount)
	startTime = time.Now()
	nodes[0].Kill()
	for number, s := range scanners[:lostCount] {
		reconnections.Go(func() {
			_ = s.connection.NetConn().Close()
			for !s.recordScan(nodes[1+rand.N(rackCount-1)]) && time.Since(startTime) < testcluster.WaitTimeout {
				_ = s.connection.NetConn().Close()
				failureCount.Add(1)
			}
			durations[number] = time.Since(startTime)
			_ = s.connection.NetConn().Close()
		})
	}
	reconnections.Wait()
	stopLoad()
	load.Wait()
	slices.Sort(durations)
	b.ReportMetric(durations[lostCount/2].Seconds(), "median-s")
	b.ReportMetric(durations[lostCount-1].Seconds(), "slowest-s")
	b.ReportMetric(float64(failureCount.Load()), "failures")
}
