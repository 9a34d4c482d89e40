package transfer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/core/standby"
	"syncset/internal/httpapi/jsonvalue"
	standbyapi "syncset/internal/httpapi/standby"
	"syncset/internal/tools/client"
)

const (
	tailPageSize = 1000
	// The changes of one routing value are held back until the last one, or until they exceed a limit. With a further page
	// of the feed, they still fit one atomic group.
	maxHeldChangeCount = 10_000
	maxHeldChangeSize  = 8 << 20
)

// tailShard is the progress of one shard's recovery.
type tailShard struct {
	// position is the target's, and valid once isLoaded is set.
	position standby.Position
	cursor   protocol.ShardCursor
	// source is the first lineage from the feed. Only that starts at position. It has every write, because it follows the fence.
	source lineage.Lineage
	// heldChanges precede cursor, and have the routing value that the next page may continue.
	heldChanges                    []string
	isLoaded, isFenced, isComplete bool
}

// tailRange recovers consecutive shards. A shard that is unavailable at either site delays no other.
type tailRange struct {
	*tailRecovery
	numbers shardRange
	shards  []tailShard
}

// listIncompleteShards returns shard numbers.
func (r *tailRange) listIncompleteShards() (numbers []int) {
	for i := range r.shards {
		if !r.shards[i].isComplete {
			numbers = append(numbers, r.numbers.first+i)
		}
	}
	return numbers
}

// recoverAvailableShards reads in key order. The source takes no more writes, so that returns exactly each key's last change.
func (r *tailRange) recoverAvailableShards(ctx context.Context, timeout time.Duration) error {
	if len(r.listIncompleteShards()) == 0 {
		return nil
	}
	if err := cmp.Or(r.loadPositions(ctx), r.confirmFences(ctx)); err != nil {
		return err
	}
	isActive := make([]bool, len(r.shards))
	for i, shard := range r.shards {
		isActive[i] = shard.isLoaded && shard.isFenced && !shard.isComplete
	}
	for slices.Contains(isActive, true) {
		page, err := r.fetchTailPage(ctx, timeout, isActive)
		if err != nil {
			return err
		}
		next, changes := slices.Clone(r.shards), make([][]string, len(r.shards))
		for i := range next {
			if isActive[i] {
				changes[i] = r.advanceShard(&next[i], page.shards[i], page.token.Shards[i])
			}
		}
		hasFailed, err := r.mergePages(ctx, timeout, changes)
		if err != nil {
			return err
		}
		for i := range next {
			if !hasFailed[i] {
				r.shards[i] = next[i]
			}
			isActive[i] = isActive[i] && !hasFailed[i] && !next[i].isComplete && !page.shards[i].hasFailed
			if !hasFailed[i] && len(page.shards[i].changes) > 0 || page.shards[i].isCaughtUp && r.shards[i].isComplete {
				r.hasProgress.Store(true)
			}
		}
	}
	return nil
}

func (r *tailRange) loadPositions(ctx context.Context) error {
	if !slices.ContainsFunc(r.shards, func(shard tailShard) bool { return !shard.isLoaded }) {
		return nil
	}
	status, err := r.target.sendUntilAnswered(ctx, http.MethodGet, r.getStandbyPath()+"?shard="+r.numbers.String(), nil)
	if err = cmp.Or(err, r.checkTarget(status, "promoted")); err != nil {
		return err
	}
	for i, element := range status.Get("shards").Array() {
		if shard := &r.shards[i]; !shard.isLoaded && element.Get("state").Str != "unavailable" {
			shard.position, _ = r.parsePosition(element) // checkTarget has validated it.
			shard.cursor, shard.isLoaded = shard.position.ShardCursor, true
		}
	}
	return nil
}

// confirmFences finds the shards that take no more writes. A source of release 0.5.0 can confirm only all of them at once.
func (r *tailRange) confirmFences(ctx context.Context) error {
	var response gjson.Result
	if !r.isSourceFenced && slices.ContainsFunc(r.shards, func(shard tailShard) bool { return !shard.isFenced }) {
		response, _ = r.source.sendWithin(ctx, 2*minShardTimeout, http.MethodPost, r.getStandbyPath()+"/_fence?shard="+r.numbers.String(), nil)
	}
	for i := range r.shards {
		isListed := response.Get("index_uuid").Str == r.sourceUUID && response.Get(fmt.Sprintf("shards.#(==%d)", r.numbers.first+i)).Exists()
		r.shards[i].isFenced = r.shards[i].isFenced || r.isSourceFenced || isListed
	}
	return context.Cause(ctx)
}

// fetchTailPage continues from the resume_cursor of a 410. That may repeat older changes, which the target's primary recognizes.
func (r *tailRange) fetchTailPage(ctx context.Context, timeout time.Duration, isActive []bool) (page standbyPage, err error) {
	token, query := r.newToken(r.numbers), feedQuery{size: tailPageSize, usesKeyOrder: true}
	for i := range token.Shards {
		if isActive[i] {
			token.Shards[i] = r.shards[i].cursor
		} else {
			query.skippedShards = append(query.skippedShards, strconv.Itoa(r.numbers.first+i))
		}
	}
	for {
		var response gjson.Result
		err = retryForever(ctx, func(retryTimeout time.Duration) (err error) {
			page, response, err = r.source.fetchPage(ctx, max(timeout, retryTimeout), token, query)
			return err
		})
		if client.GetStatusCode(err) != http.StatusGone {
			return page, err
		}
		resumed, decodeError := decodeCursor(response.Get("resume_cursor").Str, len(token.Shards))
		if decodeError != nil || resumed.IndexUUID != r.sourceUUID {
			return page, err
		}
		r.reportGap(r.numbers, response.Get("cause").Str)
		token = resumed
	}
}

// advanceShard moves shard past page, and returns the changes to merge, which end with a whole routing value.
func (r *tailRange) advanceShard(shard *tailShard, page shardPage, cursor protocol.ShardCursor) []string {
	if len(shard.source.Terms) == 0 && len(page.source.Terms) > 0 {
		shard.source = page.source
		if _, err := standby.NextPosition(shard.position, cursor, page.source); errors.Is(err, standby.ErrHistoryChanged) {
			r.reportGap(shardRange{int(cursor.Number), int(cursor.Number)}, "restored")
		}
	}
	changes := slices.Concat(shard.heldChanges, page.changes)
	mergedCount := len(changes)
	if !page.isCaughtUp {
		mergedCount = findHeldChanges(changes)
	}
	shard.cursor, shard.isComplete, shard.heldChanges = cursor, page.isCaughtUp, slices.Clone(changes[mergedCount:])
	for i, change := range changes[:mergedCount] {
		origin := standby.NewTailOrigin(shard.position, shard.source, gjson.Get(change, "_seq_no").Uint()+protocol.FirstWriteSeqNo)
		changes[i] = fmt.Sprintf(`{"_origin":"%s",%s`, recordmerge.AppendOriginText(nil, origin), change[1:])
	}
	return changes[:mergedCount]
}

// findHeldChanges returns the index of the first change with the last one's routing value, or len(changes) if those exceed a limit.
func findHeldChanges(changes []string) int {
	getRouting := func(change string) string {
		return cmp.Or(gjson.Get(change, "_routing").Str, gjson.Get(change, "_id").Str)
	}
	start, size, lastRouting := len(changes), 0, ""
	if start > 0 {
		lastRouting = getRouting(changes[start-1])
	}
	for ; start > 0 && getRouting(changes[start-1]) == lastRouting; start-- {
		size += len(changes[start-1])
	}
	if len(changes)-start > maxHeldChangeCount || size > maxHeldChangeSize {
		return len(changes)
	}
	return start
}

// mergePages merges each shard's changes as one atomic group. The import classifies those that the target refuses. It also
// takes all of them if the target refuses the request, as one of release 0.5.0 does.
func (r *tailRange) mergePages(ctx context.Context, timeout time.Duration, changes [][]string) (hasFailed []bool, err error) {
	hasFailed = make([]bool, len(changes))
	body := append(jsonvalue.AppendString(nil, `{"index_uuid":`, r.targetUUID), `,"pages":[`...)
	var shardIndices []int
	for i := range changes {
		if len(changes[i]) > 0 {
			body, shardIndices = appendChanges(append(jsonvalue.AppendSeparator(body), '{'), changes[i]), append(shardIndices, i)
		}
	}
	if len(shardIndices) == 0 {
		return hasFailed, nil
	}
	var results []standbyapi.TailPageResult
	err = retryForever(ctx, func(retryTimeout time.Duration) error {
		response, err := r.target.sendWithin(ctx, max(timeout, retryTimeout), http.MethodPost, r.getStandbyPath()+"/_tail", append(body, "]}"...))
		if err == nil && (json.Unmarshal([]byte(response.Get("pages").Raw), &results) != nil || len(results) != len(shardIndices)) {
			return fmt.Errorf("--to: the response is %.200s, expected the results of %d pages", response.Raw, len(shardIndices))
		}
		return err
	})
	if slices.Contains([]int{http.StatusBadRequest, http.StatusMethodNotAllowed, http.StatusRequestEntityTooLarge}, client.GetStatusCode(err)) {
		slog.Warn("merging a page key by key, so searches may see parts of its atomic groups until it is complete", "error", err)
		return hasFailed, r.importChanges(ctx, slices.Concat(changes...))
	} else if err != nil {
		return nil, err
	}
	var refused []string
	for pageIndex, i := range shardIndices {
		result := results[pageIndex]
		if hasFailed[i] = result.Error != ""; hasFailed[i] {
			slog.Warn("retrying", "shard", r.numbers.first+i, "error", "--to: "+result.Error)
		}
		r.addResult(ImportResult{Imported: result.AppliedCount, Superseded: result.SupersededCount})
		for _, changeIndex := range result.RefusedChanges {
			refused = append(refused, changes[i][changeIndex])
		}
	}
	return hasFailed, r.importChanges(ctx, refused)
}
