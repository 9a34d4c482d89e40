package httpapi_test

import (
	"testing"
	"time"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi"
	"syncset/internal/httpapi/apitest"
	"syncset/internal/service"
)

// witnesslessBackend lets each catalog check time out, as it does without the control plane and a majority of the witnesses.
type witnesslessBackend struct{ *apitest.Backend }

func (witnesslessBackend) ExecuteWithCatalogCheck(_ []protocol.Request, timeout time.Duration) error {
	time.Sleep(timeout)
	return service.ErrCatalogUnconfirmed
}

func TestUnconfirmedRefusalDoesNotFailOtherItems(t *testing.T) {
	const creation = `{"create":{"_id":"1"}}` + "\n{}\n"
	for name, test := range map[string]struct {
		requestLine, body, expectedStatuses string
		isAliasMoved, isShardUnavailable    bool
	}{
		"same index":        {requestLine: "POST /old/_bulk", body: creation + `{"delete":{"_id":"2"}}`, expectedStatuses: "[201,403]"},
		"same alias":        {requestLine: "POST /scans/_bulk", body: creation + `{"delete":{"_id":"2"}}`, expectedStatuses: "[201,403]"},
		"same group":        {requestLine: "POST /scans/_bulk", body: creation + `{"delete":{"_id":"1"}}`, expectedStatuses: "[201,403]"},
		"conflict":          {requestLine: "POST /old/_bulk", body: `{"create":{"_id":"stored"}}` + "\n{}\n" + `{"delete":{"_id":"2"}}`, expectedStatuses: "[409,403]"},
		"another name":      {requestLine: "POST /old/_bulk", body: creation + `{"delete":{"_index":"scans","_id":"2"}}`, expectedStatuses: "[201,503]"},
		"no valid item":     {requestLine: "POST /old/_bulk", body: `{"delete":{"_id":"2"}}`, expectedStatuses: "[503]"},
		"moved alias":       {requestLine: "POST /scans/_bulk", body: creation + `{"delete":{"_id":"1"}}`, expectedStatuses: "[503,503]", isAliasMoved: true},
		"unavailable shard": {requestLine: "POST /scans/_bulk", body: creation + `{"delete":{"_id":"2"}}`, expectedStatuses: "[500,503]", isShardUnavailable: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			administrator, backend := startAliasServer(t)
			administrator.RequireStatus(201, "PUT /old/_doc/stored", "{}")
			if outdated := backend.GetState(); test.isAliasMoved {
				administrator.RequireStatus(200, "POST /_aliases", swapToNew)
				backend.SetKnownState(outdated)
			}
			faults := apitest.Faults{IsControlPlaneDown: true}
			if test.isShardUnavailable {
				faults.InterceptExecute = func(requests []protocol.Request) error {
					for i := range requests {
						apitest.SetOutcome(&requests[i], protocol.OutcomeUnknown)
					}
					return nil
				}
			}
			backend.SetFaults(faults)
			client := apitest.StartServer(t, httpapi.Options{Backend: witnesslessBackend{backend}, Authenticate: newGrantAuthenticator("create:old")})
			requireField(t, client.RequireStatus(200, test.requestLine+"?timeout=4s", test.body+"\n"), "items.#.*.status", test.expectedStatuses)
		})
	}
}
