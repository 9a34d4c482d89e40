package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/time/rate"

	"syncset/internal/httpapi/standby"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

const (
	confirmationPollInterval = 20 * time.Millisecond
	refusalRetryDelay        = 500 * time.Millisecond
)

var errMetadataRefused = errors.New("the request for metadata is refused")

// metadataReplicator copies the index's settings, mappings and aliases, and the cluster's users.
type metadataReplicator struct {
	*sitePair
	// latest is the source's last response that had content. The standby followed it when its own digest was targetDigest.
	latest       standby.Metadata
	targetDigest string
	// confirmTime is the start of a recent read of the feed that has continued the standby's position.
	confirmTime atomic.Pointer[time.Time]
	// completeTime is the start of the last read of the source that the standby has followed.
	completeTime                         atomic.Pointer[time.Time]
	aliasWarnings, administratorWarnings rate.Sometimes
	// shadowedNames are the users of the last warning, as JSON.
	shadowedNames string
	// hasConflict is set if the standby has refused the last read, because other metadata was stored after it.
	hasConflict bool
}

func (m *metadataReplicator) confirmSource(requestTime time.Time) {
	m.confirmTime.Store(&requestTime)
}

// followMetadata outlasts a refusal, such as by a gateway among the URLs or by a limit of the standby, because revocations must
// keep arriving. The lag grows meanwhile. It gives up only if every URL of a site refuses its first read.
func (m *metadataReplicator) followMetadata(ctx context.Context) error {
	warnings, remainingReadCount := rate.Sometimes{Interval: 5 * time.Second}, len(m.source.client.GetEndpoints())+len(m.target.client.GetEndpoints())
	for {
		nextTime := time.Now().Add(pollInterval)
		err := retryForever(ctx, func(timeout time.Duration) error { return m.copyMetadata(ctx, timeout) })
		if remainingReadCount--; errors.Is(err, errMetadataRefused) && (m.latest.Digest != "" || remainingReadCount > 0) {
			warnings.Do(func() { slog.Warn("retrying to replicate the users and settings", "error", err) })
			nextTime = time.Now().Add(refusalRetryDelay)
		} else if err != nil {
			return fmt.Errorf("replication of users and settings has stopped, and the target keeps its documents: %w", err)
		} else if m.hasConflict { // At the same phase of pollInterval, another replicator's commit can overtake every read.
			nextTime, m.hasConflict = time.Now().Add(rand.N(pollInterval)), false
		}
		if !timeutil.SleepFor(ctx, time.Until(nextTime)) {
			return nil
		}
	}
}

// copyMetadata reads the standby's state version before the source, so the standby can refuse a read that a later one has overtaken.
func (m *metadataReplicator) copyMetadata(ctx context.Context, timeout time.Duration) error {
	path := m.getMetadataPath()
	target, err := m.target.fetchMetadata(ctx, timeout, path+"?content=false&known_digest="+m.targetDigest, m.targetUUID)
	if err != nil {
		return err
	}
	readTime := time.Now()
	source, err := m.source.fetchMetadata(ctx, timeout, path+"?known_digest="+m.latest.Digest, m.sourceUUID)
	if err != nil {
		return err
	}
	if source.IsStandby && m.onShardComplete == nil {
		return m.newStandbySourceError()
	}
	if source.Digest != m.latest.Digest {
		m.latest, m.targetDigest = source, ""
	}
	if target.Digest == m.targetDigest {
		if m.completeTime.Store(&readTime); target.RetentionClockNs == 0 {
			return nil
		}
	}
	if !m.waitForConfirmation(ctx) {
		return context.Cause(ctx)
	}
	source.Content = m.latest.Content
	response, isStored, err := m.storeMetadata(ctx, timeout, source, target)
	if !isStored {
		m.hasConflict = err == nil
		return err
	}
	logConflictingUsers(response)
	if names := response.Get("shadowed_users"); names.Raw != m.shadowedNames {
		m.shadowedNames = names.Raw
		logShadowedUsers(response, "some users differ between the sites: the standby's cluster has its own of these names, or changes that the source lacks; "+
			"unless that is intended, delete them at each site that allows it, and create them again at the source")
	}
	if err := checkRetainedAdministrator(response); err != nil { // The standby lacks a revocation, so its lag must grow.
		m.administratorWarnings.Do(func() { slog.Warn("retrying to replicate a revocation", "error", err) })
		return nil
	}
	m.completeTime.Store(&readTime)
	if problem := response.Get("alias_error"); problem.Exists() {
		m.aliasWarnings.Do(func() { slog.Warn("retrying to replicate the aliases", "error", problem.Str) })
		return nil
	}
	m.targetDigest = target.Digest
	return nil
}

// storeMetadata sends the content of source. isStored is false without an error if other metadata was stored after target was read.
func (p *sitePair) storeMetadata(ctx context.Context, timeout time.Duration, source, target standby.Metadata) (response gjson.Result, isStored bool, err error) {
	target.Digest, target.SourceStateVersion, target.Content = "", source.StateVersion, source.Content
	body, _ := json.Marshal(target)
	response, err = p.target.sendMetadataRequest(ctx, timeout, http.MethodPut, p.getMetadataPath(), body)
	if response.Get("error.type").Str == standby.MetadataConflictErrorType {
		return response, false, nil
	}
	return response, err == nil, err
}

// recoverUsers merges the source's unsent changes of users, settings, mappings and aliases into the promoted target, and returns its response.
func (p *sitePair) recoverUsers(ctx context.Context) (response gjson.Result, err error) {
	err = retryForever(ctx, func(timeout time.Duration) error {
		target, err := p.target.fetchMetadata(ctx, timeout, p.getMetadataPath()+"?content=false", p.targetUUID)
		if err != nil {
			return err
		}
		source, err := p.source.fetchMetadata(ctx, timeout, p.getMetadataPath(), p.sourceUUID)
		if err != nil {
			return err
		}
		target.IsTail = true
		var isStored bool
		if response, isStored, err = p.storeMetadata(ctx, timeout, source, target); !isStored {
			return cmp.Or(err, errors.New("--to: the users have changed during the request"))
		}
		logConflictingUsers(response)
		logShadowedUsers(response, "the sites have different users of these names, which stay as they are at --to")
		return nil
	})
	return response, err
}

func (p *sitePair) getMetadataPath() string { return p.getStandbyPath() + "/_metadata" }

// sendMetadataRequest leaves a URL that refuses the request, because that may be a gateway.
func (s site) sendMetadataRequest(ctx context.Context, timeout time.Duration, method, path string, body []byte) (gjson.Result, error) {
	response, err := s.sendWithin(ctx, timeout, method, path, body)
	if client.GetStatusCode(err) == http.StatusBadRequest {
		s.client.LeaveEndpoint(s.client.GetEndpointIndex())
		err = fmt.Errorf("%w: %w", errMetadataRefused, err)
	}
	return response, err
}

// waitForConfirmation keeps a source that has returned to a disk image from restoring its old settings on the standby.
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
	if response, err = s.sendMetadataRequest(ctx, timeout, http.MethodGet, path, nil); err == nil {
		err = json.Unmarshal([]byte(response.Raw), &metadata)
	}
	if err == nil && metadata.IndexUUID != expectedUUID { // The shards' loops end the replicator with the remedy.
		err = fmt.Errorf("--%s: the index has uuid %s, expected %s", s.flagName, metadata.IndexUUID, expectedUUID)
	}
	return metadata, err
}
