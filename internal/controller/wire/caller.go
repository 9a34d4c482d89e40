package wire

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"syncset/internal/transport"
)

const (
	// DialTimeout is below TCP's initial retransmission timeout of 1 s, so that a healed link is
	// found by a new dial.
	DialTimeout = 800 * time.Millisecond
	// OperatorCallTimeout covers the four round trips of a first call from a distant workstation.
	OperatorCallTimeout = 4 * time.Second

	maxIdleConnectionCount = 4
)

// Caller makes request-response calls on one service, and reuses connections. It is safe for
// concurrent use.
type Caller struct {
	endpoint    *transport.Endpoint
	service     transport.Service
	dialTimeout time.Duration

	mutex sync.Mutex
	idle  map[string][]*transport.Conn // by address
}

// NewCaller returns a Caller. Closing endpoint closes its connections.
func NewCaller(endpoint *transport.Endpoint, service transport.Service) *Caller {
	return &Caller{endpoint: endpoint, service: service, dialTimeout: DialTimeout, idle: map[string][]*transport.Conn{}}
}

// NewOperatorCaller returns the Caller of an operator command, which may run far from the controllers.
func NewOperatorCaller(endpoint *transport.Endpoint) *Caller {
	caller := NewCaller(endpoint, transport.ServiceControllerPeer)
	caller.dialTimeout = OperatorCallTimeout
	return caller
}

// Call sends request to address and reads response, until ctx ends. request must be idempotent:
// it is repeated if a reused connection is broken.
func (c *Caller) Call(ctx context.Context, address string, request, response proto.Message) error {
	if conn := c.takeIdleConnection(address); conn != nil {
		err := c.exchangeMessages(ctx, address, conn, request, response)
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
	dialContext, cancel := context.WithTimeout(ctx, c.dialTimeout)
	defer cancel()
	conn, err := c.endpoint.Dial(dialContext, address, c.service)
	if err != nil {
		return err
	}
	return c.exchangeMessages(ctx, address, conn, request, response)
}

// Manage sends request on ServiceControllerPeer and returns the controller's status.
func (c *Caller) Manage(ctx context.Context, address string, request *ManagementRequest) (*ControllerStatus, error) {
	var response ManagementResponse
	if err := c.Call(ctx, address, request, &response); err != nil {
		return nil, err
	}
	if response.Error != "" {
		return nil, errors.New(response.Error)
	}
	return response.Status, nil
}

// StatusResult has a controller's status, or the reason why there is none.
type StatusResult struct {
	Status *ControllerStatus
	Err    error
}

// GetStatuses asks all addresses concurrently, and returns their results in the same order.
func (c *Caller) GetStatuses(ctx context.Context, addresses []string, timeout time.Duration) []StatusResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	results := make([]StatusResult, len(addresses))
	var group sync.WaitGroup
	for i, address := range addresses {
		group.Go(func() { results[i].Status, results[i].Err = c.Manage(ctx, address, &ManagementRequest{}) })
	}
	group.Wait()
	return results
}

func (c *Caller) exchangeMessages(ctx context.Context, address string, conn *transport.Conn, request, response proto.Message) error {
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	err := conn.WriteMessage(request)
	if err == nil {
		err = conn.ReadMessage(response)
	}
	if !stop() {
		err = ctx.Err()
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err != nil:
		// The other connections to address most likely have the same fault.
		for _, broken := range append(c.idle[address], conn) {
			broken.Close()
		}
		delete(c.idle, address)
	case len(c.idle[address]) < maxIdleConnectionCount:
		c.idle[address] = append(c.idle[address], conn)
	default:
		conn.Close()
	}
	return err
}

func (c *Caller) takeIdleConnection(address string) *transport.Conn {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	conns := c.idle[address]
	if len(conns) == 0 {
		return nil
	}
	c.idle[address] = conns[:len(conns)-1]
	return conns[len(conns)-1]
}
