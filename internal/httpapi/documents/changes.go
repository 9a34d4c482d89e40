package documents

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/catalog"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	maxFeedShardCount = 256
	// maxFeedPageSize is the size in bytes at which a page ends. Its shards get equal shares.
	maxFeedPageSize = 8 << 20
	maxFeedWait     = time.Minute
	// feedBatchDelay precedes the read of a waiting consumer that was caught up. Without it, a follower
	// would send one request per write. See journal/change-feed.md.
	feedBatchDelay = 65 * time.Millisecond
	// feedPollInterval repeats the reads of a waiting request, because a change notice can be lost.
	feedPollInterval = 2 * time.Second
)

// feedRead is one request for the changes of consecutive shards.
type feedRead struct {
	call     *rest.Call
	index    *protocol.Index
	token    protocol.CursorToken
	pageSize int
	wait     time.Duration

	budget  resultBudget
	changes []protocol.Document
}

func (h *handlers) handleChanges(call *rest.Call) error {
	f, err := h.parseFeedRead(call)
	if err != nil {
		return err
	}
	if f.wait > 0 {
		err = h.waitForChanges(f)
	} else {
		_, err = h.readChanges(f, f.listShards())
	}
	if err = cmp.Or(err, reserveOutput(call, f.budget.reservedSize, 0)); err != nil {
		return err
	}
	output := append(call.Output, `{"changes":[`...)
	for i := range f.changes {
		change := &f.changes[i]
		output = jsonvalue.AppendUint(appendKey(jsonvalue.AppendSeparator(output), change), `,"_seq_no":`, change.SeqNo-protocol.FirstWriteSeqNo)
		output = strconv.AppendBool(append(jsonvalue.AppendUint(output, `,"_version":`, change.Version), `,"deleted":`...), !change.IsLive)
		if change.IsLive {
			output, _ = appendSourceOnOneLine(output, catalog.FilterStoredSource(f.index, change.Source))
		}
		output = append(output, '}')
	}
	output = append(jsonvalue.AppendString(output, `],"cursor":`, encodeToken(&f.token)), `,"caught_up":`...)
	call.Output = append(strconv.AppendBool(output, f.isCaughtUp()), '}')
	setIndexHeaders(call, f.index)
	return nil
}

func (h *handlers) parseFeedRead(call *rest.Call) (f *feedRead, err error) {
	f = &feedRead{call: call, budget: resultBudget{call: call, pageSize: maxFeedPageSize}}
	name := call.GetVariable("index")
	cursorText, err := getFeedCursorText(call)
	if err == nil && cursorText != "" {
		f.token, err = decodeToken("cursor", cursorText)
	}
	if err = cmp.Or(call.Authorize(name), err, f.parseLimits()); err != nil {
		return nil, err
	}
	shardRange := call.GetParameter("shard")
	firstText, lastText, isRange := strings.Cut(shardRange, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstError := strconv.ParseUint(firstText, 10, 31)
	last, lastError := strconv.ParseUint(lastText, 10, 31)
	if shardRange != "" && (firstError != nil || lastError != nil || first > last) {
		return nil, rest.NewArgumentError("parameter [shard] is [%s], expected a shard number or a range such as [0-31]", shardRange)
	}
	f.index, err = h.findReadableIndex(call, name, func(known *protocol.Index) bool {
		return last < uint64(known.Settings.ShardCount) && cmp.Or(f.token.IndexUUID, known.Uuid) == known.Uuid
	})
	if err != nil {
		return nil, err
	}
	if shards := f.token.Shards; shardRange == "" && len(shards) > 0 {
		first, last = shards[0].Number, shards[len(shards)-1].Number
	} else if shardRange == "" {
		last = uint64(f.index.Settings.ShardCount) - 1
	}
	if cursorText == "" {
		f.token = protocol.CursorToken{IndexName: f.index.Name, IndexUUID: f.index.Uuid}
		for number := first; number <= min(last, first+maxFeedShardCount); number++ {
			f.token.Shards = append(f.token.Shards, protocol.ShardCursor{Number: number})
		}
	}
	return f, cmp.Or(checkSourceEnabled(f.index), f.checkToken(first, last))
}

// getFeedCursorText also accepts the cursor in the body, since that of many shards can exceed the limit of a URL.
func getFeedCursorText(call *rest.Call) (string, error) {
	body, err := call.ParseBody()
	text := call.GetParameter("cursor")
	for name, value := range body.ForEach {
		if name.Str != "cursor" || value.Type != gjson.String && value.Type != gjson.Null || text != "" {
			return "", rest.NewArgumentError("the body has [%s], expected only one [cursor], as a string", name.Str)
		}
		text = value.Str
	}
	return text, err
}

func (f *feedRead) parseLimits() (err error) {
	if text := f.call.GetParameter("wait"); text != "" && text != "0" {
		wait, isValid := rest.ParseDuration(text)
		if f.wait = min(wait, maxFeedWait); !isValid {
			return rest.NewArgumentError("parameter [wait] is [%s], expected a duration such as 500ms or 5s", text)
		}
	}
	f.pageSize, err = parsePageSize(f.call)
	return err
}

// checkToken verifies that the token has exactly the shards first through last of the index.
func (f *feedRead) checkToken(first, last uint64) error {
	name, shardCount, shards := f.index.Name, uint64(f.index.Settings.ShardCount), f.token.Shards
	switch {
	case f.token.IndexName != name:
		return rest.NewArgumentError("[cursor] belongs to index [%s], not to [%s]", f.token.IndexName, name)
	case f.token.IndexUUID != f.index.Uuid:
		return newCursorExpiredError("[cursor] belongs to another index named [%s], with uuid [%s]", name, f.token.IndexUUID)
	case last >= shardCount:
		return rest.NewArgumentError("parameter [shard] includes [%d], but index [%s] has %d shards", last, name, shardCount)
	case last-first >= maxFeedShardCount:
		return rest.NewArgumentError("one request reads at most %d shards, not %d; pass a range such as [shard=0-31]", maxFeedShardCount, last-first+1)
	}
	isMatching := uint64(len(shards)) == last-first+1
	for i := range shards {
		isMatching = isMatching && shards[i].Number == first+uint64(i)
	}
	if !isMatching {
		return rest.NewArgumentError("[cursor] belongs to other shards than [%s]", f.call.GetParameter("shard"))
	}
	return nil
}

func newCursorExpiredError(format string, arguments ...any) *rest.Error {
	return rest.NewError(http.StatusGone, "cursor_expired_exception", format+"; read again without a cursor", arguments...)
}

func (f *feedRead) listShards() (shards []protocol.ShardID) {
	for i := range f.token.Shards {
		shards = append(shards, f.index.FirstShardId+f.token.Shards[i].Number)
	}
	return shards
}

func (f *feedRead) isCaughtUp() bool {
	return !slices.ContainsFunc(f.token.Shards, func(shard protocol.ShardCursor) bool { return !shard.IsCaughtUp })
}

// readChanges reads a page of each of shards, and returns those whose cursor advanced. A shard that is
// unavailable keeps its cursor, and fails the request only if the others have no changes.
func (h *handlers) readChanges(f *feedRead, shards []protocol.ShardID) (advanced []protocol.ShardID, err error) {
	firstShard := f.index.FirstShardId + f.token.Shards[0].Number
	requests, reads := make([]protocol.Request, len(shards)), make([]protocol.Read, len(shards))
	for i, shard := range shards {
		reads[i] = protocol.Read{
			Kind: protocol.ReadChanges, Cursor: new(f.token.Shards[shard-firstShard].Cursor), RequestsNotice: f.wait > 0,
			Limit: uint32(max(1, f.pageSize/len(shards))), MaxSize: uint32(maxFeedPageSize / len(shards)),
		}
		requests[i] = protocol.Request{Shard: shard, Read: &reads[i]}
	}
	if err := h.executePageReads(&f.budget, requests, time.Now().Add(f.call.GetTimeout())); err != nil {
		return nil, err
	}
	for i := range requests {
		result, position := &requests[i].ReadResult, &f.token.Shards[shards[i]-firstShard]
		switch result.Outcome {
		case protocol.OutcomeOK:
			if result.Cursor.AfterSeqNo != position.AfterSeqNo || !result.Cursor.IsCaughtUp {
				advanced = append(advanced, shards[i])
			}
			position.Cursor, f.changes = *result.Cursor, append(f.changes, result.Documents...)
		case protocol.OutcomeCursorExpired:
			return nil, newCursorExpiredError("[cursor] is too old: shard [%s][%d] has since purged tombstones or expired documents that it had not reached", f.index.Name, position.Number)
		case protocol.OutcomeHistoryChanged:
			return nil, newCursorExpiredError("[cursor] predates a recovery of shard [%s][%d] that may have lost writes", f.index.Name, position.Number)
		case protocol.OutcomeIndexDeleted:
			return nil, catalog.NewIndexNotFoundError(f.index.Name, "; it was deleted")
		default:
			position.IsCaughtUp, err = false, cmp.Or(f.budget.err, newReadError(&requests[i], f.index))
		}
	}
	if len(f.changes) > 0 {
		return advanced, nil
	}
	return advanced, err
}

// waitForChanges reads until there is a change, f.wait has passed or the server stops. Between reads it
// occupies nothing in the data plane. A primary sends a notice only for a read that did not advance.
func (h *handlers) waitForChanges(f *feedRead) error {
	endTime, allShards := time.Now().Add(f.wait), f.listShards()
	notices, stopWatching := h.catalog.WatchShards(allShards)
	defer stopWatching()
	if f.isCaughtUp() {
		time.Sleep(min(feedBatchDelay, f.wait))
	}
	poll := time.NewTicker(feedPollInterval)
	defer poll.Stop()
	end := time.NewTimer(time.Until(endTime))
	defer end.Stop()
	for shards := allShards; ; {
		stateChanged, state := h.catalog.GetStateChanged(), h.catalog.GetState()
		advanced, err := h.readChanges(f, shards)
		if err != nil || len(f.changes) > 0 || time.Now().After(endTime) {
			return err
		}
		for shards = advanced; len(shards) == 0; {
			select {
			case shard := <-notices:
				shards = append(shards, shard)
			case <-poll.C:
				shards = allShards
			case <-stateChanged:
				stateChanged = h.catalog.GetStateChanged()
				shards = slices.DeleteFunc(slices.Clone(allShards), func(shard protocol.ShardID) bool {
					return h.catalog.GetState().GetShard(shard).GetPrimaryTerm() == state.GetShard(shard).GetPrimaryTerm()
				})
			case <-end.C:
				return nil
			case <-f.call.GetServerStopping():
				return nil
			}
		}
		for range len(notices) {
			if shard := <-notices; !slices.Contains(shards, shard) {
				shards = append(shards, shard)
			}
		}
	}
}
