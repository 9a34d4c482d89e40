package main

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	etcd "go.etcd.io/etcd/client/v3"

	"syncset/internal/timeutil"
	"syncset/internal/tools/bench"
)

const (
	etcdPackage          = "etcd=3.4.16"
	etcdClientPortOffset = 340
	etcdPeerPortOffset   = 360
)

// startEtcd starts three members. etcd replies when two of them have fsynced, and has no setting for three.
func startEtcd(ctx context.Context, o *options, s *system) error {
	prefix, err := o.resolvePrefix(ctx, etcdPackage)
	if err != nil {
		return err
	}
	addresses, peerAddresses := listAddresses(o.port+etcdClientPortOffset), listAddresses(o.port+etcdPeerPortOffset)
	var members []string
	for index, address := range peerAddresses {
		members = append(members, fmt.Sprintf("%s%d=http://%s", etcdName, index, address))
	}
	err = s.addMembers(func(index int, directory string) []string {
		clientURL, peerURL := "http://"+addresses[index], "http://"+peerAddresses[index]
		return []string{filepath.Join(prefix, "bin", "etcd"), "--name", fmt.Sprint(etcdName, index), "--data-dir", filepath.Join(directory, "data"),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL, "--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(members, ","), "--quota-backend-bytes", fmt.Sprint(32 << 30), "--max-txn-ops", "100000",
			"--logger", "zap", "--log-level", "error"}
	}, o.port+etcdClientPortOffset, o.port+etcdPeerPortOffset)
	if err != nil {
		return err
	}
	return s.startMembers(ctx, func(ctx context.Context) error {
		client, err := etcd.New(etcd.Config{Endpoints: addresses})
		if err != nil {
			return err
		}
		s.driver = &etcdDriver{client: client}
		for timeutil.SleepFor(ctx, time.Second) {
			for _, address := range addresses {
				if status, err := client.Status(ctx, address); err == nil && status.Leader == status.Header.MemberId {
					client.SetEndpoints(address)
					return nil
				}
			}
		}
		return fmt.Errorf("wait for a leader: %w", ctx.Err())
	})
}

// etcdDriver is a bench.Driver and its own Session, because the official client multiplexes requests
// over one connection. That connection goes to the leader. A document's key is ROUTING/ID.
type etcdDriver struct{ client *etcd.Client }

func (d *etcdDriver) GetEndpoints() []string { return d.client.Endpoints() }

func (d *etcdDriver) Connect(int, time.Time) (bench.Session, error) { return d, nil }

func (d *etcdDriver) Close() {}

func (d *etcdDriver) IsLinearizable() bool { return true }

func (d *etcdDriver) Probe(_ int, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	_, err := d.client.Status(ctx, d.client.Endpoints()[0])
	return err
}

// Execute sends a batch as one transaction.
func (d *etcdDriver) Execute(request *bench.Request, deadline time.Time) error {
	if request.Action == bench.ActionUpdate || request.Action == bench.ActionDelete {
		request.SetOutcomes(bench.OutcomeInvalid, unsupportedActionMessage)
		return nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	operations := make([]etcd.Op, len(request.Items))
	for index := range operations {
		operations[index] = buildEtcdOperation(request.Action, &request.Items[index])
	}
	if !request.IsBatch {
		response, err := d.client.Do(ctx, operations[0])
		if err == nil {
			decodeEtcdResponse(request, &request.Items[0], response.Txn(), response.Get())
		}
		return err
	}
	batch, err := d.client.Txn(ctx).Then(operations...).Commit()
	if err != nil {
		return err
	}
	for index, response := range batch.Responses {
		decodeEtcdResponse(request, &request.Items[index], (*etcd.TxnResponse)(response.GetResponseTxn()), (*etcd.GetResponse)(response.GetResponseRange()))
	}
	return nil
}

// buildEtcdOperation makes each write a transaction whose condition is the write's conflict.
func buildEtcdOperation(action bench.Action, item *bench.Item) etcd.Op {
	prefix := string(getRoutingValue(item)) + "/"
	key := prefix + string(item.ID)
	switch action {
	case bench.ActionGet:
		return etcd.OpGet(key)
	case bench.ActionHistory:
		return etcd.OpGet(prefix, etcd.WithPrefix())
	}
	conflict := etcd.Compare(etcd.CreateRevision(key), ">", 0)
	if item.Version > 0 { // A comparison with the value of a missing key is false.
		conflict = etcd.Compare(etcd.Value(key), ">", string(encodeVersion(item.Version)))
	}
	return etcd.OpTxn([]etcd.Cmp{conflict}, nil, []etcd.Op{etcd.OpPut(key, string(encodeValue(item)))})
}

// decodeEtcdResponse reads write if request is a write, and otherwise read.
func decodeEtcdResponse(request *bench.Request, item *bench.Item, write *etcd.TxnResponse, read *etcd.GetResponse) {
	switch {
	case request.Action.IsWrite():
		setWriteOutcome(item, !write.Succeeded)
	case request.Action == bench.ActionHistory:
		for _, pair := range read.Kvs {
			_, id, _ := bytes.Cut(pair.Key, []byte("/"))
			request.Hits = append(request.Hits, bench.Hit{ID: id, Source: getSource(pair.Value)})
		}
		item.Outcome = bench.OutcomeOK
	case len(read.Kvs) == 0:
		decodeValue(item, nil)
	default:
		decodeValue(item, read.Kvs[0].Value)
	}
}
