package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
	"syncset/internal/testutil"
)

var requireNoError = testutil.RequireNoError

// newTLSConfig returns a certificate of a new CA.
func newTLSConfig(t testing.TB) *tls.Config {
	directory := t.TempDir()
	requireNoError(t, certificates.CreateMemberDirectory(t.TempDir(), directory, []string{"127.0.0.1"}, time.Hour))
	config, err := certificates.LoadMemberDirectory(directory)
	requireNoError(t, err)
	return config
}

func runWithAndWithoutTLS(t *testing.T, test func(*testing.T, *tls.Config)) {
	t.Run("plaintext", func(t *testing.T) { test(t, nil) })
	t.Run("tls", func(t *testing.T) { test(t, newTLSConfig(t)) })
}

func startEndpoint(t testing.TB, config *tls.Config) *Endpoint {
	endpoint, err := Listen(Options{ListenAddress: "127.0.0.1:0", TLS: config, Logger: slog.New(slog.DiscardHandler)})
	requireNoError(t, err)
	t.Cleanup(func() { endpoint.Close() })
	return endpoint
}

func startEchoEndpoint(t *testing.T, config *tls.Config) *Endpoint {
	endpoint := startEndpoint(t, config)
	endpoint.Handle(ServiceControl, func(conn *Conn) { _, _ = io.Copy(conn.stream, conn.reader) })
	return endpoint
}

func dialTCP(t *testing.T, server *Endpoint) net.Conn {
	conn, err := net.Dial("tcp", server.GetAddress())
	requireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestConnCarriesFramesAndMessages(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config *tls.Config) {
		server := startEchoEndpoint(t, config)
		conn, err := startEndpoint(t, config).Dial(t.Context(), server.GetAddress(), ServiceControl)
		requireNoError(t, err)
		payload := newPayload(20_000)
		requireNoError(t, conn.WriteFrame(payload))
		requireNoError(t, conn.WriteMessage(&protocol.Node{Name: "node-1"}))
		frame, err := conn.ReadFrame()
		requireNoError(t, err)
		var node protocol.Node
		requireNoError(t, conn.ReadMessage(&node))
		if !bytes.Equal(frame, payload) || node.Name != "node-1" || conn.GetWireVersion() != MaxWireVersion {
			t.Errorf("frame size=%d name=%q version=%d", len(frame), node.Name, conn.GetWireVersion())
		}
		requireNoError(t, server.Close())
		if _, err := conn.ReadFrame(); err == nil {
			t.Error("the connection outlived its endpoint")
		}
	})
}

func TestHandshakeChecksClusterAndService(t *testing.T) {
	server := startEchoEndpoint(t, nil)
	server.SetClusterID("a")
	for _, testCase := range []struct {
		clusterID string
		service   Service
		expected  error
	}{
		{"", ServiceControl, nil},
		{"a", ServiceControl, nil},
		{"b", ServiceControl, ErrClusterMismatch},
		{"a", ServiceRaft, ErrServiceUnavailable},
		{"a", 200, ErrServiceUnavailable},
	} {
		client := startEndpoint(t, nil)
		client.SetClusterID(testCase.clusterID)
		if _, err := client.Dial(t.Context(), server.GetAddress(), testCase.service); !errors.Is(err, testCase.expected) {
			t.Errorf("%+v: error=%v", testCase, err)
		}
	}
}

func TestHandshakeNegotiatesVersion(t *testing.T) {
	server, client := startEchoEndpoint(t, nil), startEndpoint(t, nil)
	local := client.newHandshake(ServiceControl)
	local.MaxVersion = MaxWireVersion + 2
	conn, _, err := client.completeDial(t.Context(), dialTCP(t, server), server.GetAddress(), local, false)
	requireNoError(t, err)
	if conn.GetWireVersion() != MaxWireVersion {
		t.Errorf("version=%d, expected %d", conn.GetWireVersion(), MaxWireVersion)
	}
	local.MinVersion = MaxWireVersion + 1
	if _, _, err := client.completeDial(t.Context(), dialTCP(t, server), server.GetAddress(), local, false); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("error=%v, expected ErrUnsupportedVersion", err)
	}
}

func TestMutualTLSRefusesOtherPeers(t *testing.T) {
	config, otherConfig := newTLSConfig(t), newTLSConfig(t)
	for name, testCase := range map[string]struct{ server, client *tls.Config }{
		"plaintext client":      {config, nil},
		"plaintext server":      {nil, config},
		"no client certificate": {config, &tls.Config{RootCAs: config.RootCAs}},
		"client of another CA":  {config, &tls.Config{RootCAs: config.RootCAs, Certificates: otherConfig.Certificates}},
		"server of another CA":  {&tls.Config{RootCAs: config.RootCAs, Certificates: otherConfig.Certificates}, config},
	} {
		server := startEndpoint(t, testCase.server)
		server.Handle(ServiceControl, func(*Conn) { t.Errorf("%s: the handler ran", name) })
		if _, err := startEndpoint(t, testCase.client).Dial(t.Context(), server.GetAddress(), ServiceControl); err == nil {
			t.Errorf("%s: the dial succeeded", name)
		}
	}
}

func TestContextInterruptsHandshake(t *testing.T) {
	unresponsiveListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer unresponsiveListener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := startEndpoint(t, nil).Dial(ctx, unresponsiveListener.Addr().String(), ServiceControl); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error=%v, expected context.DeadlineExceeded", err)
	}
}
