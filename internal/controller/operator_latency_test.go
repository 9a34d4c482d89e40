package controller

import (
	"io"
	"net"
	"testing"
	"time"

	"syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/protocol"
)

// startDelayingProxy returns the address of a proxy that starts to forward each connection after delay.
func startDelayingProxy(t *testing.T, targetAddress string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			time.AfterFunc(delay, func() {
				defer source.Close()
				if target, err := net.Dial("tcp", targetAddress); err == nil {
					defer target.Close()
					go func() { _, _ = io.Copy(source, target) }()
					_, _ = io.Copy(target, source)
				}
			})
		}
	}()
	return listener.Addr().String()
}

func TestOperatorCommandsTolerateSlowHandshakes(t *testing.T) {
	g := startGroup(t, 1)
	addresses := []string{startDelayingProxy(t, g.listAddresses()[0], wire.DialTimeout+100*time.Millisecond)}
	ctx, endpoint := newTimeoutContext(t, testTimeout), newEndpoint(t)
	if info := client.ListControllers(ctx, endpoint, addresses)[0]; info.Name == "" {
		t.Errorf("ListControllers: the controller %s", info.Problem)
	}
	_, _, err := connectToControllers(ctx, endpoint, addresses)
	requireNoError(t, err)
	_, err = client.ExecuteAdminOnce(ctx, endpoint, addresses, &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	requireNoError(t, err)
}
