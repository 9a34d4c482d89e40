package deployment

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"syncset/internal/certificates"
	controlclient "syncset/internal/controller/client"
	"syncset/internal/controller/wire"
	"syncset/internal/core/access"
	"syncset/internal/core/cluster"
	"syncset/internal/core/dataplane"
	"syncset/internal/core/protocol"
	"syncset/internal/core/stateexchange"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/internal/transport"
	"syncset/tests/testcluster"
)

// bareGateway has a gateway's certificate and connections, but none of the checks of its HTTP server.
type bareGateway struct {
	t             *testing.T
	session       *controlclient.Client
	mesh          *transport.Mesh
	state         atomic.Pointer[cluster.State]
	origin        atomic.Uint64
	frames        chan dataplane.Frame
	attemptNumber uint64
}

func startBareGateway(t *testing.T, c *testcluster.Cluster, dataDirectory string, grantTexts ...string) *bareGateway {
	var grants access.Grants
	for _, text := range grantTexts {
		grants = append(grants, access.SplitGrant(text))
	}
	tlsDirectory := t.TempDir()
	c.RequireNoError(certificates.CreateGatewayDirectory(filepath.Join(dataDirectory, "ca"), tlsDirectory, []string{"localhost"}, time.Hour, grants...))
	tlsConfig, err := certificates.LoadMemberDirectory(tlsDirectory)
	c.RequireNoError(err)
	endpoint, err := transport.Listen(transport.Options{TLS: tlsConfig})
	c.RequireNoError(err)
	t.Cleanup(func() { endpoint.Close() })

	g, id := &bareGateway{t: t, frames: make(chan dataplane.Frame, 100)}, protocol.GatewayIDFlag|uint64(time.Now().UnixNano())
	g.session = controlclient.Start(controlclient.Options{
		Endpoint: endpoint, Addresses: []string{c.GetControllers()[0].ListenAddress}, Node: &protocol.Node{Id: id, Name: "bare"},
		GetHealth: func() *protocol.NodeHealth { return nil }, OnMessage: func(*protocol.ControllerMessage) {}, OnFailure: func(err error) { t.Error(err) },
		OnState: func(state *cluster.State, incarnation uint64, _ []protocol.ShardID, _ bool) {
			g.origin.Store(incarnation)
			g.state.Store(state)
		},
	})
	t.Cleanup(g.session.Close)
	testutil.WaitUntil(t, "the gateway has a state", func() bool { return g.state.Load() != nil })
	g.mesh = transport.NewMesh(endpoint, transport.MeshOptions{
		NodeID: id, ResolveAddress: func(id protocol.NodeID) string { return g.state.Load().Nodes[id].TransportAddress }, OnPeerDown: func(protocol.NodeID) {},
		OnFrame: func(from protocol.NodeID, encoded []byte) { g.frames <- dataplane.ParseFrame(from, encoded) },
	})
	t.Cleanup(g.mesh.Close)
	return g
}

// exchangeFrames returns the payload of the first frame that carries messages, an answer or a state.
func (g *bareGateway) exchangeFrames(to protocol.NodeID, kind dataplane.FrameKind, argument uint64, payload []byte) []byte {
	g.t.Helper()
	g.mesh.Send(to, dataplane.BuildFrame(kind, argument, payload))
	return g.receivePayload()
}

func (g *bareGateway) receivePayload() []byte {
	g.t.Helper()
	for {
		select {
		case frame := <-g.frames:
			if frame.Kind <= dataplane.FrameRelayed || frame.Kind == dataplane.FrameAnswer || frame.Kind == dataplane.FrameState {
				return frame.Payload
			}
		case <-time.After(time.Minute):
			g.t.Fatalf("no node answered; the last attempt has Number=%d", g.attemptNumber)
		}
	}
}

// sendAttempt sends a read or a write to the primary of index, directly or through another node.
func (g *bareGateway) sendAttempt(index string, attempt protocol.Attempt, isRelayed bool) {
	state := g.state.Load()
	shard := state.GetShard(state.Indices[index].FirstShardId)
	primary := state.FindPrimaryNode(shard)
	g.attemptNumber++
	attempt.Request, attempt.Number = cmp.Or(attempt.Request, protocol.RequestID{Origin: g.origin.Load(), Number: g.attemptNumber}), g.attemptNumber
	attempt.Shard, attempt.Term, attempt.PrimaryIncarnation = shard.Id, shard.PrimaryTerm, primary.Incarnation
	receiver, kind := primary.Id, dataplane.FrameRequests
	for _, id := range state.ListLiveNodeIDs() {
		if isRelayed && id != primary.Id {
			receiver, kind = id, dataplane.FrameToRelay
		}
	}
	g.mesh.Send(receiver, dataplane.BuildFrame(kind, primary.Id, attempt.AppendTo(nil)))
}

// awaitAttempt sends attempt, and skips the replies to earlier ones.
func (g *bareGateway) awaitAttempt(index string, attempt protocol.Attempt, isRelayed bool) (reply protocol.AttemptReply) {
	g.t.Helper()
	g.sendAttempt(index, attempt, isRelayed)
	for reply.Number != g.attemptNumber {
		var messages protocol.Frame
		if err := messages.Decode(g.receivePayload()); err != nil {
			g.t.Fatal(err)
		}
		for _, received := range messages.AttemptReplies {
			if received.Number == g.attemptNumber {
				reply = received
			}
		}
	}
	return reply
}

func (g *bareGateway) isExecuted(index string, attempt protocol.Attempt, isRelayed bool) bool {
	g.t.Helper()
	return g.awaitAttempt(index, attempt, isRelayed).Status == protocol.AttemptCompleted
}

func (g *bareGateway) executeAdmin(request *protocol.AdminRequest) *protocol.AdminResponse {
	g.t.Helper()
	ctx, cancel := context.WithTimeout(g.t.Context(), time.Minute)
	defer cancel()
	response, err := g.session.ExecuteAdmin(ctx, request)
	testutil.RequireNoError(g.t, err)
	return response
}

// requireHashes checks the state of the session, and the one that a node sends.
func (g *bareGateway) requireHashes(expectsHash map[string]bool) {
	g.t.Helper()
	g.executeAdmin(&protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStateVersion{GetStateVersion: true}})
	sessionState := g.state.Load()
	var nodeState *cluster.State
	testcluster.WaitUntil(g.t, func(context.Context) (err error) {
		payload := g.exchangeFrames(sessionState.ListLiveNodeIDs()[0], dataplane.FrameState, 1, []byte{byte(stateexchange.KindRequest)})
		if nodeState, err = wire.DecodeState(payload[1:]); err == nil && nodeState.Version < sessionState.Version {
			return errors.New("the node's state is older than the session's")
		}
		return err
	})
	for source, state := range map[string]*cluster.State{"controller": sessionState, "node": nodeState} {
		for name, expected := range expectsHash {
			if user := state.Users[name]; (len(user.PasswordHash)+len(user.OldPasswordHashes) > 0) != expected {
				g.t.Errorf("user %s from a %s: hasHash=%t, expected %t", name, source, !expected, expected)
			}
		}
	}
}

func TestNodesAndControllersEnforceTheGrantsOfAGateway(t *testing.T) {
	c, dataDirectory := startClusterWithUsers(t, devcluster.Options{})
	c.RequireGreen()
	for _, index := range []string{"scans", "private"} {
		c.RequireStatus(http.StatusCreated, http.MethodPut, "/"+index+"/_doc/1?timeout=60s", "{}")
	}
	defaultGateway, scansGateway := startBareGateway(t, c, dataDirectory), startBareGateway(t, c, dataDirectory, "admin:scans*")

	t.Log("Hashes are withheld from whole states and from deltas.")
	defaultGateway.requireHashes(map[string]bool{"admin": false, "scans-admin": false, "writer": true})
	scansGateway.requireHashes(map[string]bool{"admin": false, "scans-admin": true, "writer": true})
	startBareGateway(t, c, dataDirectory, "admin:*").requireHashes(map[string]bool{"admin": true, "scans-admin": true})
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users", `{"operator":{"password":"another-password","keep_old_password":true},`+
		`"writer":{"grants":["admin:private"]},"scans-admin":{"grants":["read:*"]}}`)
	defaultGateway.requireHashes(map[string]bool{"operator": false, "writer": false, "scans-admin": true})

	t.Log("A primary checks each attempt, also behind a relay.")
	key := protocol.NewKey("", "1")
	read := protocol.Attempt{Read: &protocol.Read{Keys: []protocol.Key{key}}}
	write := protocol.Attempt{Writes: []protocol.Write{{Key: key, Source: []byte("{}")}}}
	for _, isRelayed := range []bool{false, true} {
		for name, attempt := range map[string]protocol.Attempt{"read": read, "write": write} {
			if !scansGateway.isExecuted("scans", attempt, isRelayed) || scansGateway.isExecuted("private", attempt, isRelayed) {
				t.Errorf("isRelayed=%t: expected a %s to be executed on the index scans, and refused on private", isRelayed, name)
			}
		}
		for _, write := range []protocol.Write{{Action: protocol.ActionForceMerge}, {Key: key, Source: []byte("{}"), Condition: protocol.ConditionForce}} {
			if defaultGateway.isExecuted("scans", protocol.Attempt{Writes: []protocol.Write{write}}, isRelayed) {
				t.Errorf("isRelayed=%t: %+v was executed without the role admin", isRelayed, write)
			}
		}
	}

	t.Log("A node answers only the queries of the health endpoints.")
	state := defaultGateway.state.Load()
	for query, isAllowed := range map[string]bool{`{}`: true, `{"asks_state_version":true}`: true, `{"erases_log":true}`: false, `{"repository":{"Operation":"list"}}`: false} {
		if answer := string(scansGateway.exchangeFrames(state.ListLiveNodeIDs()[0], dataplane.FrameQuery, 1, []byte(query))); strings.Contains(answer, "admin:*") == isAllowed {
			t.Errorf("query %s: answer %.200s, expected isAllowed=%t", query, answer, isAllowed)
		}
	}

	t.Log("The controller checks each change.")
	settings := &protocol.IndexSettings{ShardCount: 1, RoutingShardCount: 1, MinInSyncCopies: 1, RetentionNs: 1}
	buildCreation := func(name string, restore *protocol.IndexRestore) *protocol.AdminRequest {
		return &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: &protocol.Index{Name: name, Uuid: name, Settings: settings, Restore: restore}}}
	}
	c.RequireStatus(http.StatusOK, http.MethodPut, "/_cluster/settings", `{"persistent":{"action.auto_create_index":"events-*"}}`)
	for name, request := range map[string]*protocol.AdminRequest{
		"creation":   buildCreation("other", nil),
		"restore":    buildCreation("scans-2", &protocol.IndexRestore{}),
		"update":     {Operation: &protocol.AdminRequest_UpdateIndex{UpdateIndex: &protocol.Index{Uuid: state.Indices["private"].Uuid, Settings: state.Indices["private"].Settings}}},
		"deletion":   {Operation: &protocol.AdminRequest_DeleteIndex{DeleteIndex: state.Indices["private"].Uuid}},
		"template":   {Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{Name: "other"}}},
		"settings":   {Operation: &protocol.AdminRequest_PutClusterSettings{PutClusterSettings: &protocol.ClusterSettings{}}},
		"repository": {Operation: &protocol.AdminRequest_ChangeRepository{ChangeRepository: &protocol.RepositoryChange{Replacement: &protocol.Repository{Name: "other"}}}},
	} {
		for _, gateway := range []*bareGateway{defaultGateway, scansGateway} {
			if reason := gateway.executeAdmin(request).ErrorReason; !strings.Contains(reason, "exceeds the grants") && !strings.Contains(reason, "forbids creating it") {
				t.Errorf("%s: reason=%q, expected a refusal for the grants", name, reason)
			}
		}
	}
	defaultGateway.executeAdmin(buildCreation("events-1", nil))
	if created := defaultGateway.state.Load().Indices["events-1"].GetSettings(); created.GetReplicaCount() != 2 || created.RetentionNs != 0 {
		t.Errorf("an automatic creation has the settings {%v}, expected the defaults", created)
	}
}
