package transfer

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
)

var errCopyComplete = errors.New("the standby has every write of the source")

// isSourceStandby reports whether the source refused client writes when it was opened.
func (p *sitePair) isSourceStandby() bool { return p.sourceSettings["index.standby"].Str == "true" }

// newStandbySourceError ends a replicator. A standby does not show the writes that it lacks, so a lag behind it would be false.
func (p *sitePair) newStandbySourceError() error {
	return finalError{fmt.Errorf("index %s at --from is a standby, and may lack the latest writes; replicate from the site that takes them. "+
		"If you have ended the writes at --from to move to --to, run with --recover-tail", p.index)}
}

// copyFinalWrites is the recovery of a tail before the promotion. The writes arrive as pages, so none can conflict.
func (p *sitePair) copyFinalWrites(ctx context.Context) (summary string, err error) {
	// The source already has the setting. The answer proves that every shard follows it.
	if _, err := p.source.sendUntilAnswered(ctx, http.MethodPut, p.getSourceSettingsPath(), []byte(standbySettingBody)); err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	isComplete := map[int]bool{}
	err = p.followSource(ctx, func(shardNumber int) {
		mutex.Lock()
		defer mutex.Unlock()
		if isComplete[shardNumber] = true; len(isComplete) > p.selected.last-p.selected.first {
			cancel(errCopyComplete)
		}
	})
	if cause := context.Cause(ctx); !errors.Is(cause, errCopyComplete) {
		return "", fmt.Errorf("the copy is incomplete, and safe to repeat: %w", errors.Join(err, cause))
	}
	return fmt.Sprintf("Shards %s at --to have every write of --from. Promote the index, and then repeat this command to close its tail.", p.selected), nil
}
