package main

import (
	"errors"
	"net"
	"strconv"
	"syscall"
	"testing"

	"syncset/internal/config"
	"syncset/internal/node"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
)

func TestClientsAreRefusedWhileTheNodeOpensItsStorage(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "off") // The test process keeps its own limit.
	port, err := devcluster.ReservePorts("127.0.0.1", 1)
	testutil.RequireNoError(t, err)
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	err = serveClients(t.Context(), node.Options{}, address, config.Security{}, func(node.Options) (*node.Node, error) {
		connection, err := net.Dial("tcp", address)
		if err == nil {
			err = errors.Join(errors.New("a client could connect"), connection.Close())
		}
		return nil, err
	})
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("err=%v, expected a refused connection", err)
	}
}
