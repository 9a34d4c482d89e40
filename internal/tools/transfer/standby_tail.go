package transfer

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/tools/client"
)

const tailPageSize = 1000

// TailOptions configure RecoverTail.
type TailOptions struct {
	ReplicateOptions
	// ExternalVersionPrefix, unless empty, starts the ids for which the higher version wins.
	ExternalVersionPrefix string
	ConflictPath          string
}

// tailRecovery copies the changes that the old site did not send before the promotion.
type tailRecovery struct {
	*sitePair
	options TailOptions
	// hasGap is set once the source has refused a cursor.
	hasGap atomic.Bool

	mutex        sync.Mutex
	resultCounts map[string]int
	conflictFile *os.File
	// lineHashes identifies the lines of conflictFile, so that a repeated run does not add them again.
	lineHashes map[xxh3.Uint128]bool
}

// RecoverTail makes the source a standby, applies each key's last unsent change to the promoted target, and
// returns a summary. It is safe to repeat. If the source lacks any unsent change, it fails and leaves the tail pending.
func RecoverTail(ctx context.Context, options TailOptions) (summary string, err error) {
	p, err := openSitePair(ctx, options.ReplicateOptions)
	if err != nil {
		return "", err
	}
	status, err := p.target.sendUntilAnswered(ctx, http.MethodGet, p.getStandbyPath(), nil)
	p.targetUUID = status.Get("index_uuid").Str
	switch err = cmp.Or(err, p.checkTarget(status, "promoted")); {
	case err != nil:
		return "", err
	case status.Get("tail").Str != "pending":
		return "Nothing was copied: the tail is already recovered or abandoned.", nil
	case !slices.ContainsFunc(status.Get("shards").Array(), func(shard gjson.Result) bool { return shard.Get("cursor").Str != "" }):
		return "", errors.New("no available shard at --to has replicated anything, so --from cannot be verified as its source")
	}
	r := &tailRecovery{sitePair: p, options: options, resultCounts: map[string]int{}, lineHashes: map[xxh3.Uint128]bool{}}
	err = r.openConflictFile()
	defer r.conflictFile.Close()
	if err != nil {
		return "", fmt.Errorf("--conflict-file: %w", err)
	}
	if _, err := p.source.sendUntilAnswered(ctx, http.MethodPut, "/"+p.source.escapedIndex+"/_settings", []byte(`{"index.standby":true}`)); err != nil {
		return "", err
	}
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(maxCatchUpCount)
	for _, shards := range p.listRanges() {
		workers.Go(func() error { return r.recoverRange(workerContext, shards) })
	}
	if err := workers.Wait(); err != nil {
		return "", fmt.Errorf("the recovery is incomplete, and safe to repeat: %w", err)
	}
	summary = fmt.Sprintf("%d applied, %d identical, %d superseded by a higher version, %d conflicts in %s.",
		r.resultCounts["applied"], r.resultCounts["identical"], r.resultCounts["superseded"], r.resultCounts["conflict"]+r.resultCounts["failed"], options.ConflictPath)
	if r.hasGap.Load() {
		return "", fmt.Errorf("the recovery is incomplete: --from has lost, purged or expired unsent changes of the shards that the log names, so --to may "+
			"have deleted or outdated documents. The other changes: %s Compare the sites' exports, and then run `syncset promote-standby --abandon-tail`", summary)
	}
	if p.selected != (shardRange{0, p.shardCount - 1}) {
		return summary + " The tail stays pending until a run without --shards.", nil
	}
	_, err = p.target.sendUntilAnswered(ctx, http.MethodDelete, p.getStandbyPath()+"/_tail", nil)
	return summary, err
}

func (r *tailRecovery) openConflictFile() (err error) {
	r.conflictFile, err = os.OpenFile(r.options.ConflictPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	if file, _ := getRegularFile(r.conflictFile); file == nil {
		return fmt.Errorf("%s is not a regular file", r.options.ConflictPath)
	}
	for reader := bufio.NewReader(r.conflictFile); ; {
		line, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return errors.Join(endPartialLine(r.conflictFile), r.conflictFile.Sync(), datadir.Sync(filepath.Dir(r.options.ConflictPath)))
		} else if err != nil {
			return err
		}
		r.lineHashes[xxh3.HashString128(line)] = true
	}
}

// recoverRange reads in key order. The source takes no more writes, so that returns exactly each key's last change.
func (r *tailRecovery) recoverRange(ctx context.Context, shards shardRange) error {
	token, err := r.loadTargetToken(ctx, shards)
	page := standbyPage{token: token}
	page.token.Shards = slices.Clone(token.Shards)
	for err == nil && len(page.caughtUpShards) < len(token.Shards) {
		for i := range page.token.Shards {
			position := &page.token.Shards[i]
			position.IgnoredSeqNo = max(position.IgnoredSeqNo, position.GetPosition()+1) // See feed.FollowsLog.
		}
		page, err = r.fetchTailPage(ctx, page.token, "")
		if changes := slices.Concat(slices.Collect(maps.Values(page.changes))...); err == nil && len(changes) > 0 {
			err = r.applyChanges(ctx, changes)
		}
	}
	// IgnoredSeqNo also hides removed records, so each shard must still accept the target's own cursor. A page can omit shards.
	for accepted := map[string]bool{}; err == nil && len(accepted) < len(token.Shards); {
		page, err = r.fetchTailPage(ctx, token, strings.Join(slices.Collect(maps.Keys(accepted)), ","))
		for i := 0; err == nil && i < len(token.Shards); i++ {
			if number := shards.first + i; page.caughtUpShards[number] || len(page.changes[number]) > 0 || page.token.Shards[i].AfterSeqNo != token.Shards[i].AfterSeqNo {
				accepted[fmt.Sprint(number)], token.Shards[i].Cursor = true, protocol.Cursor{} // A skipped window would count against the feed's limit.
			}
		}
	}
	return err
}

func (r *tailRecovery) loadTargetToken(ctx context.Context, shards shardRange) (protocol.CursorToken, error) {
	var status gjson.Result
	err := retryForever(ctx, func(timeout time.Duration) (err error) {
		status, err = r.target.sendWithin(ctx, timeout, http.MethodGet, r.getStandbyPath()+"?shard="+shards.String(), nil)
		if status.Get(`shards.#(state=="unavailable")`).Exists() {
			return errTargetShardUnavailable
		}
		return err
	})
	token := r.newToken(shards)
	if err = cmp.Or(err, r.checkTarget(status, "promoted")); err != nil {
		return token, err
	}
	for i, shard := range status.Get("shards").Array() {
		token.Shards[i], _ = r.parsePosition(shard) // checkTarget has validated it.
	}
	return token, nil
}

// fetchTailPage continues from the resume_cursor of a 410, unless that would repeat changes that the target has.
func (r *tailRecovery) fetchTailPage(ctx context.Context, token protocol.CursorToken, skippedShards string) (page standbyPage, err error) {
	for {
		var response gjson.Result
		err = retryForever(ctx, func(timeout time.Duration) (err error) {
			page, response, err = r.source.fetchPage(ctx, timeout, token, tailPageSize, skippedShards)
			if len(page.failedShards) > 0 && len(page.changes) == 0 {
				return errSourceShardUnavailable
			}
			return err
		})
		if client.GetStatusCode(err) != http.StatusGone {
			return page, err
		}
		resumed, decodeError := decodeCursor(response.Get("resume_cursor").Str, len(token.Shards))
		for i, position := range token.Shards {
			if decodeError != nil || resumed.Shards[i].GetPosition() < position.GetPosition() {
				return page, fmt.Errorf("shard %d at --from has lost writes that --to has; recover the others with --shards: %w", position.Number, err)
			}
		}
		slog.Warn("the old site no longer has some unsent changes; recovering the others", "first_shard", token.Shards[0].Number,
			"shard_count", len(token.Shards), "cause", response.Get("cause").Str)
		r.hasGap.Store(true)
		token = resumed
	}
}

func (r *tailRecovery) applyChanges(ctx context.Context, changes []string) error {
	header := jsonvalue.AppendString(nil, `{"index_uuid":`, r.targetUUID)
	if r.options.ExternalVersionPrefix != "" {
		header = jsonvalue.AppendString(header, `,"external_version_prefix":`, r.options.ExternalVersionPrefix)
	}
	results := map[string]gjson.Result{}
	err := retryForever(ctx, func(timeout time.Duration) error {
		response, err := r.target.sendWithin(ctx, timeout, http.MethodPost, r.getStandbyPath()+"/_tail", appendChanges(slices.Clone(header), changes))
		items := response.Get("items").Array()
		if err != nil || len(items) != len(changes) {
			return cmp.Or(err, fmt.Errorf("--to: the response has %d items, expected %d", len(items), len(changes)))
		}
		var remaining []string
		for i, item := range items {
			if item.Get("result").Str == "failed" && isTransient(&client.StatusError{StatusCode: int(item.Get("status").Int())}) {
				remaining, err = append(remaining, changes[i]), fmt.Errorf("--to: %.300s", item.Raw)
			} else {
				results[changes[i]] = item
			}
		}
		changes = remaining
		return err
	})
	return cmp.Or(err, r.recordResults(results))
}

// recordResults counts the target's results by change, and makes the conflicts and refusals durable.
func (r *tailRecovery) recordResults(results map[string]gjson.Result) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var lines []byte
	for change, item := range results {
		result := strings.Clone(item.Get("result").Str)
		r.resultCounts[result]++
		if result == "conflict" || result == "failed" {
			line := fmt.Sprintf("{\"change\":%s,\"target\":%s}\n", change, item.Get("@ugly").Raw)
			if hash := xxh3.HashString128(line); !r.lineHashes[hash] {
				r.lineHashes[hash], lines = true, append(lines, line...)
			}
		}
	}
	_, err := r.conflictFile.Write(lines)
	return errors.Join(err, r.conflictFile.Sync())
}
