package controller

import (
	"context"
	"errors"
	"time"

	"syncset/internal/timeutil"
)

const (
	// stateSaveTimeout is below the time for which a command waits for one response.
	stateSaveTimeout      = time.Second
	stateSavePollInterval = 20 * time.Millisecond
)

// waitUntilStateIsSaved lets a change that no node has relayed survive the loss of all controllers. It does not wait
// unless a connected node reports its saves, because the first administrator precedes all nodes.
func (l *leadership) waitUntilStateIsSaved(version uint64) error {
	ctx, cancel := context.WithTimeout(l.ctx, stateSaveTimeout)
	defer cancel()
	return timeutil.RetryUntilSuccess(ctx, stateSavePollInterval, func(context.Context) error {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		var savedVersion uint64
		for _, s := range l.sessions {
			savedVersion = max(savedVersion, s.health.GetSavedStateVersion())
		}
		if savedVersion != 0 && savedVersion < version {
			return errors.New("the change is committed, but no node has saved it")
		}
		return nil
	})
}
