package transport

import (
	"errors"
	"net"
	"testing"

	"syncset/internal/core/cluster"
)

func TestPreviousWireVersionIsRefusedOnOpenConnectionsToo(t *testing.T) {
	const clusterVersion, wireVersion = cluster.Version6, 8
	server, client := startEndpoint(t, nil), startEndpoint(t, nil)
	server.Handle(ServiceControl, func(conn *Conn) {
		for frame, err := conn.ReadFrame(); err == nil && conn.WriteFrame(frame) == nil; {
			frame, err = conn.ReadFrame()
		}
	})
	dialWithVersion := func(maxVersion uint16) (*Conn, error) {
		local := client.newHandshake(ServiceControl)
		local.MaxVersion = maxVersion
		conn, _, err := client.completeDial(t.Context(), dialTCP(t, server), server.GetAddress(), local, false)
		return conn, err
	}
	exchangeFrame := func(conn *Conn) error {
		writeErr := conn.WriteFrame([]byte("frame"))
		_, readErr := conn.ReadFrame()
		return errors.Join(writeErr, readErr)
	}
	previous, err := dialWithVersion(wireVersion - 1)
	requireNoError(t, err)
	latest, err := dialWithVersion(wireVersion)
	requireNoError(t, err)
	requireNoError(t, exchangeFrame(previous))

	server.RequireClusterVersion(clusterVersion)
	requireNoError(t, exchangeFrame(latest))
	if exchangeFrame(previous) == nil {
		t.Error("the connection with the previous wire version is still open")
	}
	if _, err := dialWithVersion(wireVersion - 1); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("error=%v, expected ErrUnsupportedVersion", err)
	}
}

func TestIPv6EndpointDialsIPv4Address(t *testing.T) {
	server, client := startEchoEndpoint(t, nil), startEndpoint(t, nil)
	client.dialer.LocalAddr = &net.TCPAddr{IP: net.IPv6loopback} // As after Listen on [::1], which not every host has.
	_, err := client.Dial(t.Context(), server.GetAddress(), ServiceControl)
	requireNoError(t, err)
}
