package transfer

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"syncset/internal/httpapi/standby"
	"syncset/internal/timeutil"
)

const (
	metadataPollInterval     = 500 * time.Millisecond
	confirmationPollInterval = 20 * time.Millisecond
)

// metadataReplicator copies the index's settings, mappings and aliases, and the cluster's users.
type metadataReplicator struct {
	*sitePair
	// latest is the source's last response that had content. The standby followed it when its own digest was targetDigest.
	latest       standby.Metadata
	targetDigest string
	// confirmTime is the start of a recent read of the feed that has continued the standby's position.
	confirmTime   atomic.Pointer[time.Time]
	aliasWarnings rate.Sometimes
}

func (m *metadataReplicator) confirmSource(requestTime time.Time) {
	m.confirmTime.Store(&requestTime)
}

func (m *metadataReplicator) followMetadata(ctx context.Context) error {
	for {
		err := retryForever(ctx, func(timeout time.Duration) error { return m.copyMetadata(ctx, timeout) })
		if err != nil {
			return fmt.Errorf("replication of users and settings has stopped, and the target keeps its documents: %w", err)
		}
		if !timeutil.SleepFor(ctx, metadataPollInterval) {
			return nil
		}
	}
}

// copyMetadata reads the standby's state version before the source, so the standby can refuse a read that a later one has overtaken.
func (m *metadataReplicator) copyMetadata(ctx context.Context, timeout time.Duration) error {
	path := m.getStandbyPath() + "/_metadata"
	target, err := m.target.fetchMetadata(ctx, timeout, path+"?content=false&known_digest="+m.targetDigest, m.targetUUID)
	if err != nil {
		return err
	}
	source, err := m.source.fetchMetadata(ctx, timeout, path+"?known_digest="+m.latest.Digest, m.sourceUUID)
	if err != nil {
		return err
	}
	if source.Digest != m.latest.Digest {
		m.latest, m.targetDigest = source, ""
	}
	if target.Digest == m.targetDigest {
		return nil
	}
	if !m.waitForConfirmation(ctx) {
		return context.Cause(ctx)
	}
	body, _ := json.Marshal(standby.Metadata{IndexUUID: m.targetUUID, StateVersion: target.StateVersion, SourceStateVersion: source.StateVersion, Content: m.latest.Content})
	response, err := m.target.sendWithin(ctx, timeout, http.MethodPut, path, body)
	if response.Get("error.type").Str == standby.MetadataConflictErrorType {
		return nil
	} else if err != nil {
		return err
	}
	if problem := response.Get("alias_error"); problem.Exists() {
		m.aliasWarnings.Do(func() { slog.Warn("retrying to replicate the aliases", "error", problem.Str) })
		return nil
	}
	if names := response.Get("shadowed_users").Array(); len(names) > 0 {
		slog.Warn("users are not replicated, because the standby's cluster has different ones of the same names; delete them there unless that is intended",
			"user_count", len(names), "first_names", fmt.Sprint(names[:min(len(names), 10)]))
	}
	m.targetDigest = target.Digest
	return nil
}

// waitForConfirmation keeps a source that has returned to a disk image from restoring its old users on the standby.
func (m *metadataReplicator) waitForConfirmation(ctx context.Context) bool {
	for readTime := time.Now(); timeutil.SleepFor(ctx, confirmationPollInterval); {
		if confirmTime := m.confirmTime.Load(); confirmTime != nil && confirmTime.After(readTime) {
			return true
		}
	}
	return false
}

func (s site) fetchMetadata(ctx context.Context, timeout time.Duration, path, expectedUUID string) (metadata standby.Metadata, err error) {
	var response gjson.Result
	if response, err = s.sendWithin(ctx, timeout, http.MethodGet, path, nil); err == nil {
		err = json.Unmarshal([]byte(response.Raw), &metadata)
	}
	if err == nil && metadata.IndexUUID != expectedUUID { // The shards' loops end the replicator with the remedy.
		err = fmt.Errorf("--%s: the index has uuid %s, expected %s", s.flagName, metadata.IndexUUID, expectedUUID)
	}
	return metadata, err
}
