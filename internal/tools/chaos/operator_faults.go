package chaos

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"syncset/internal/tools/devcluster"
)

const operatorRequestTimeout = 2 * time.Second

// drainNode starts to move a node's copies, and cancels that at the end of the round.
func (r *round) drainNode(target *devcluster.Process) (string, error) {
	if target.Role != devcluster.RoleNode {
		return "", nil
	}
	return target.Name, r.putUntilUndo("/_syncset/nodes/"+target.Name+"/drain", "")
}

// createTemporaryIndex creates a second index and deletes it at the end of the round.
func (r *round) createTemporaryIndex(*devcluster.Process) (string, error) {
	name := fmt.Sprint("temporary-", r.result.FaultCount)
	return name, r.putUntilUndo("/"+name, `{"settings":{"number_of_shards":4}}`)
}

// putUntilUndo sends a PUT in the background, since other faults may delay it, and a DELETE on undo.
func (r *round) putUntilUndo(path, body string) error {
	clusterClient, err := r.cluster.GetClient(r.cluster.GetNodes()...)
	if err != nil {
		return err
	}
	// A repeated request gets a 4xx if an earlier attempt was applied.
	send := func(ctx context.Context, method, body string, repeatedStatus int) error {
		return devcluster.RetryUntilRecovered(ctx, func(ctx context.Context) error {
			ctx, cancel := context.WithTimeout(ctx, operatorRequestTimeout)
			defer cancel()
			response, err := clusterClient.Send(ctx, method, path, []byte(body))
			if err != nil || response.StatusCode == repeatedStatus {
				return err
			}
			return response.CheckStatus()
		})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var put sync.WaitGroup
	// The round can end before the control plane is reachable, so the PUT need not succeed.
	put.Go(func() { _ = send(ctx, http.MethodPut, body, http.StatusBadRequest) })
	r.addUndo(func() error {
		cancel()
		put.Wait()
		if err := send(context.Background(), http.MethodDelete, "", http.StatusNotFound); err != nil {
			return fmt.Errorf("DELETE %s: %w", path, err)
		}
		return nil
	})
	return nil
}
