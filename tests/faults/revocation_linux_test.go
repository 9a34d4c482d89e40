package faults

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
	"syncset/tests/testcluster"
)

func TestDeletedUserIsRefusedByANodeWithAHungDisk(t *testing.T) {
	if err := diskfault.CheckSupport(); err != nil {
		t.Skip(err)
	}
	t.Parallel()
	options := testcluster.Prepare(t, devcluster.Options{ControllerCount: 1})
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	disks := devcluster.AttachDisks(&options)
	t.Cleanup(disks.Close)
	f := &fixture{t: t, Cluster: testcluster.Start(t, options)}
	f.RequireIndex("scans", 1, 1)
	hung, healthy := f.GetNodes()[0], f.GetNodes()[1]
	if primary, _ := f.RequireCopies("scans", 0); primary == hung {
		hung, healthy = healthy, hung
	}
	f.requireNodeStatus(healthy, http.MethodPut, "/_syncset/users/stolen", `{"password":"stolen-password","grants":["write:*"]}`, http.StatusOK)
	f.requireNodeStatus(healthy, http.MethodPut, "/scans/_doc/1?timeout=60s", "{}", http.StatusCreated)
	stolenClient, err := client.New(client.Options{URLs: []string{"https://" + hung.HTTPAddress}, Username: "stolen", Password: "stolen-password", CAFile: options.Client.CAFile})
	f.RequireNoError(err)
	defer stolenClient.Close()
	sendAsStolenUser := func(method, path string) int {
		response, err := stolenClient.Send(t.Context(), method, path, nil)
		f.RequireNoError(err)
		return response.StatusCode
	}
	waitForStatus := func(expectedStatus int, method, path string) {
		t.Helper()
		testcluster.WaitUntil(t, func(context.Context) error {
			if status := sendAsStolenUser(method, path); status != expectedStatus {
				return fmt.Errorf("%s %s has status %d, expected %d", method, path, status, expectedStatus)
			}
			return nil
		})
	}
	waitForStatus(http.StatusOK, http.MethodGet, "/scans/_doc/1")

	// The node must save the state that gives it a copy of a new index, and receives no later state until then.
	injection := disks.Inject(hung, diskfault.Fault{Effect: diskfault.Hang, IsAffected: func(operation diskfault.Operation) bool {
		return strings.Contains(operation.Path, "cluster-state")
	}})
	defer injection.End()
	f.requireNodeStatus(healthy, http.MethodPut, "/parcels?wait_for_active_shards=0", `{"settings":{"number_of_shards":3,"number_of_replicas":2}}`, http.StatusOK)
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		defer cancel()
		if response, err := f.RequireClient(hung).Send(ctx, http.MethodGet, "/_cluster/settings", nil); err == nil && response.StatusCode == http.StatusOK {
			return fmt.Errorf("%s still applies states", hung.Name)
		}
		return nil
	})
	f.requireNodeStatus(healthy, http.MethodDelete, "/_syncset/users/stolen", "", http.StatusOK)
	requireRefusal := func() {
		t.Helper()
		if status := sendAsStolenUser(http.MethodDelete, "/scans/_doc/1"); status != http.StatusServiceUnavailable && status != http.StatusUnauthorized {
			t.Errorf("the deleted user's deletion has status %d, expected 503 or 401", status)
		}
	}
	requireRefusal()
	waitForStatus(http.StatusServiceUnavailable, http.MethodGet, "/_syncset/ready")
	requireRefusal()
	if status := sendAsStolenUser(http.MethodOptions, "/"); status != http.StatusServiceUnavailable {
		t.Errorf("OPTIONS / has status %d, expected 503", status)
	}
	injection.End()
	requireRefusal()
	waitForStatus(http.StatusUnauthorized, http.MethodGet, "/")
	waitForStatus(http.StatusOK, http.MethodOptions, "/")
	f.requireNodeStatus(healthy, http.MethodGet, "/scans/_doc/1?timeout=60s", "", http.StatusOK)
}

func TestDeletedUserIsRefusedAfterAPause(t *testing.T) {
	t.Parallel()
	options := testcluster.Prepare(t, devcluster.Options{ControllerCount: 1})
	if err := options.EnableSecurity(); err != nil {
		t.Fatal(err)
	}
	f := &fixture{t: t, Cluster: testcluster.Start(t, options)}
	paused, healthy := f.GetNodes()[0], f.GetNodes()[1]
	for number := range 3 {
		name := fmt.Sprint("stolen", number)
		f.requireNodeStatus(healthy, http.MethodPut, "/_syncset/users/"+name, `{"password":"stolen-password","grants":["write:*"]}`, http.StatusOK)
		stolenClient, err := client.New(client.Options{URLs: []string{"https://" + paused.HTTPAddress}, Username: name, Password: "stolen-password", CAFile: options.Client.CAFile})
		f.RequireNoError(err)
		defer stolenClient.Close()
		testcluster.WaitUntil(t, func(ctx context.Context) error { return stolenClient.SendJSON(ctx, http.MethodGet, "/", nil, nil) })
		f.RequireNoError(f.WaitUntilReady(t.Context())) // A deletion does not wait for a node that is still listed as down.
		f.RequireNoError(paused.Pause())
		f.requireNodeStatus(healthy, http.MethodDelete, "/_syncset/users/"+name, "", http.StatusOK)
		time.AfterFunc(200*time.Millisecond, func() { _ = paused.Resume() }) // The request is in the socket by then.
		response, err := stolenClient.Send(t.Context(), http.MethodGet, "/", nil)
		f.RequireNoError(err)
		if status := response.StatusCode; status != http.StatusUnauthorized && status != http.StatusServiceUnavailable {
			t.Fatalf("the deleted user's request has status %d, expected 401 or 503", status)
		}
	}
}
