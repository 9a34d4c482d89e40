package httpapi_test

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
)

// lostLeaderBackend has not noticed yet that its session has ended.
type lostLeaderBackend struct{ *apitest.Backend }

func (lostLeaderBackend) GetLeaderName() string { return "controller1" }

func TestSearchReadsShardThatLooksUnplacedIfLeaderFails(t *testing.T) {
	backend := apitest.NewBackend()
	client, emptyState := apitest.StartServer(t, httpapi.Options{Backend: lostLeaderBackend{backend}}), backend.GetState()
	client.RequireStatus(201, "PUT /scans/_doc/1", "{}")
	creation := &protocol.AdminRequest{Operation: &protocol.AdminRequest_CreateIndex{CreateIndex: backend.GetState().Indices["scans"]}}
	unplacedState, _, _ := cluster.Apply(emptyState, &protocol.Command{Changes: []*protocol.Change{{Operation: &protocol.Change_Admin{Admin: creation}}}})
	backend.SetKnownState(unplacedState)
	backend.SetFaults(apitest.Faults{IsControlPlaneDown: true})
	requireField(t, client.RequireStatus(200, "GET /scans/_count", ""), "count", "1")
}
