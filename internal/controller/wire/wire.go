// Package wire defines the messages that controllers exchange with each other, with nodes and with
// operator commands, and the records in a controller's database.
package wire

//go:generate protoc -I . -I ../../core/protocol --go_out=. --go_opt=paths=source_relative controller_session.proto controller_peer.proto

import "time"

// LeaderHeartbeatInterval is the longest time that a leader leaves between two frames of a session.
const LeaderHeartbeatInterval = 200 * time.Millisecond

// ProcessFrameInterval separates the repetitions of NodeFrame.Process on a connection without a session.
const ProcessFrameInterval = time.Second

// GatewayHeartbeatInterval is long, because a gateway's heartbeats serve only status reports.
const GatewayHeartbeatInterval = time.Second

// MaxAdminRequestSize bounds an encoded AdminRequest, and with it the size of a Raft entry.
const MaxAdminRequestSize = 2 << 20

// MaxAdminRequestCount bounds the admin requests that a leader runs for one session. It drops any others.
const MaxAdminRequestCount = 64

// StatusTimeout is how long a status request waits for a controller.
const StatusTimeout = 500 * time.Millisecond
