package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/gomodule/redigo/redis"

	"syncset/internal/tools/bench"
	"syncset/internal/tools/devcluster"
)

const (
	valkeyPackage    = "valkey-server=9.1.0"
	valkeyPortOffset = 320
)

// putVersionScript stores the value ARGV[2] in the field ARGV[1], unless the stored version is at least ARGV[3].
const putVersionScript = `local stored = redis.call('HGET', KEYS[1], ARGV[1])
if stored and tonumber(string.sub(stored, 1, #ARGV[3])) >= tonumber(ARGV[3]) then return 0 end
redis.call('HSET', KEYS[1], ARGV[1], ARGV[2])
return 1`

// startValkey starts one primary and two replicas. It disables snapshots and log rewrites, which a
// real deployment needs, so Valkey's figures are its best case.
func startValkey(ctx context.Context, o *options, s *system) error {
	prefix, err := o.resolvePrefix(ctx, valkeyPackage)
	if err != nil {
		return err
	}
	firstPort := o.port + valkeyPortOffset
	err = s.addMembers(func(index int, directory string) []string {
		command := []string{filepath.Join(prefix, "bin", "valkey-server"), "--bind", "127.0.0.1", "--port", strconv.Itoa(firstPort + index), "--dir", directory,
			"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0", "--save", "", "--repl-diskless-sync-delay", "0"}
		if index > 0 {
			command = append(command, "--replicaof", "127.0.0.1", strconv.Itoa(firstPort))
		}
		return command
	}, firstPort)
	if err != nil {
		return err
	}
	driver := &valkeyDriver{address: listAddresses(firstPort)[0]}
	s.driver = driver
	// The first write of the load waits until both replicas have connected.
	return s.startMembers(ctx, func(ctx context.Context) error { return devcluster.WaitForListener(ctx, driver.address) })
}

// valkeyDriver sends every request to the primary. A parcel is a hash with one field per document.
type valkeyDriver struct{ address string }

func (d *valkeyDriver) GetEndpoints() []string { return []string{d.address} }

// IsLinearizable turns on all checks. They hold for a primary that is never deposed.
func (d *valkeyDriver) IsLinearizable() bool { return true }

func (d *valkeyDriver) Connect(_ int, deadline time.Time) (bench.Session, error) {
	connection, err := net.DialTimeout("tcp", d.address, time.Until(deadline))
	if err != nil {
		return nil, err
	}
	return &valkeySession{connection: redis.NewConn(connection, 0, 0)}, nil
}

func (d *valkeyDriver) Probe(endpointIndex int, deadline time.Time) error {
	session, err := d.Connect(endpointIndex, deadline)
	if err == nil {
		session.Close()
	}
	return err
}

type valkeySession struct{ connection redis.Conn }

func (s *valkeySession) Close() { _ = s.connection.Close() } // No request is in progress.

// Execute sends all commands of request in one pipeline. WAITAOF follows the writes, and returns when
// the primary and both replicas have fsynced them.
func (s *valkeySession) Execute(request *bench.Request, deadline time.Time) (err error) {
	if request.Action == bench.ActionUpdate || request.Action == bench.ActionDelete {
		request.SetOutcomes(bench.OutcomeInvalid, unsupportedActionMessage)
		return nil
	}
	for index := range request.Items {
		err = errors.Join(err, s.sendCommand(request.Action, &request.Items[index]))
	}
	if request.Action.IsWrite() {
		err = errors.Join(err, s.connection.Send("WAITAOF", 1, memberCount-1, 0))
	}
	if err != nil {
		return err
	}
	replies, err := redis.Values(redis.DoWithTimeout(s.connection, max(time.Millisecond, time.Until(deadline)), ""))
	if err != nil {
		return err
	}
	if request.Action.IsWrite() {
		reply := replies[len(request.Items)]
		if counts, err := redis.Ints(reply, nil); err != nil || len(counts) != 2 || counts[0]+counts[1] != memberCount {
			return fmt.Errorf("WAITAOF returned %v, expected %d fsynced copies", reply, memberCount)
		}
	}
	for index := range request.Items {
		if err := decodeValkeyReply(request, &request.Items[index], replies[index]); err != nil {
			return err
		}
	}
	return nil
}

func (s *valkeySession) sendCommand(action bench.Action, item *bench.Item) error {
	switch key := getRoutingValue(item); {
	case action == bench.ActionGet:
		return s.connection.Send("HGET", key, item.ID)
	case action == bench.ActionHistory:
		return s.connection.Send("HGETALL", key)
	case item.Version > 0:
		return s.connection.Send("EVAL", putVersionScript, 1, key, item.ID, encodeValue(item), encodeVersion(item.Version))
	default:
		return s.connection.Send("HSETNX", key, item.ID, encodeValue(item))
	}
}

func decodeValkeyReply(request *bench.Request, item *bench.Item, reply any) error {
	switch request.Action {
	case bench.ActionGet:
		value, err := redis.Bytes(reply, nil)
		if err != nil && !errors.Is(err, redis.ErrNil) {
			return err
		}
		decodeValue(item, value)
		return nil
	case bench.ActionHistory:
		fields, err := redis.ByteSlices(reply, nil)
		for ; len(fields) >= 2; fields = fields[2:] {
			request.Hits = append(request.Hits, bench.Hit{ID: fields[0], Source: getSource(fields[1])})
		}
		item.Outcome = bench.OutcomeOK
		return err
	default:
		isApplied, err := redis.Bool(reply, nil)
		setWriteOutcome(item, isApplied)
		return err
	}
}
