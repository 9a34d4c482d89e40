package transfer

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
)

// site sends requests to the source or the target of a replication.
type site struct {
	session
	// flagName is "from" or "to".
	flagName string
}

// sendWithin lets the server wait up to timeout for its shards, and allows as long again for the transfer.
func (s site) sendWithin(ctx context.Context, timeout time.Duration, method, path string, body []byte) (gjson.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*timeout)
	defer cancel()
	path, query, _ := strings.Cut(path, "?")
	response, err := s.sendRequest(ctx, method, strings.TrimSuffix(fmt.Sprintf("%s?timeout=%dms&%s", path, timeout.Milliseconds(), query), "&"), body)
	if client.IsAccessError(err) {
		err = fmt.Errorf("--%s: %w (here --%[1]s-user, --%[1]s-password and --%[1]s-ca-file)", s.flagName, err)
	} else if err != nil {
		err = fmt.Errorf("--%s: %w", s.flagName, err)
	}
	if response == nil {
		return gjson.Result{}, err
	}
	return jsonvalue.View(response.Body), err
}

// sendUntilAnswered repeats an idempotent request through any outage.
func (s site) sendUntilAnswered(ctx context.Context, method, path string, body []byte) (result gjson.Result, err error) {
	err = retryForever(ctx, func(timeout time.Duration) (err error) {
		result, err = s.sendWithin(ctx, timeout, method, path, body)
		return err
	})
	return result, err
}

// retryForever repeats operation with a growing timeout while its error is transient.
func retryForever(ctx context.Context, operation func(timeout time.Duration) error) error {
	for timeout := minShardTimeout; ; timeout = min(2*timeout, maxShardTimeout) {
		err := operation(timeout)
		if err == nil || !isTransient(err) || ctx.Err() != nil {
			return err
		}
		slog.Warn("retrying", "error", err)
		if !timeutil.SleepFor(ctx, timeout/timeoutsPerRetryDelay) {
			return context.Cause(ctx)
		}
	}
}

// standbyPage is a page of the feed with for_standby=true.
type standbyPage struct {
	token protocol.CursorToken
	// changes has each shard's changes as JSON.
	changes                      map[int][]string
	caughtUpShards, failedShards map[int]bool
}

// fetchPage reads the changes after token. It also returns the response, for the details of a 410.
func (s site) fetchPage(ctx context.Context, timeout time.Duration, token protocol.CursorToken, size int, skippedShards string) (standbyPage, gjson.Result, error) {
	page := standbyPage{changes: map[int][]string{}, caughtUpShards: map[int]bool{}, failedShards: map[int]bool{}}
	body := fmt.Appendf(nil, `{"cursor":%q}`, token.EncodeCompact())
	response, err := s.sendWithin(ctx, timeout, http.MethodPost, fmt.Sprintf("/_syncset/changes/%s?for_standby=true&size=%d&skip=%s", s.escapedIndex, size, skippedShards), body)
	if err != nil {
		return page, response, err
	}
	cursor, shardSets := "", map[string]map[int]bool{"caught_up_shards": page.caughtUpShards, "failed_shards": page.failedShards}
	for name, value := range response.ForEach {
		switch name.Str {
		case "changes":
			for _, change := range value.ForEach {
				number := int(change.Get("_shard").Int())
				page.changes[number] = append(page.changes[number], change.Raw)
			}
		case "cursor":
			cursor = value.Str
		case "caught_up_shards", "failed_shards":
			for _, number := range value.ForEach {
				shardSets[name.Str][int(number.Int())] = true
			}
		}
	}
	page.token, err = decodeCursor(cursor, len(token.Shards))
	return page, response, err
}

func decodeCursor(text string, shardCount int) (token protocol.CursorToken, err error) {
	token, err = protocol.DecodeCursorToken(text)
	if err != nil || len(token.Shards) != shardCount {
		return token, fmt.Errorf("%.80q is not a feed cursor of %d shards", text, shardCount)
	}
	return token, nil
}

// appendChanges appends the member "changes", and closes the object.
func appendChanges(body []byte, changes []string) []byte {
	body = append(body, `,"changes":[`...)
	for _, change := range changes {
		body = append(jsonvalue.AppendSeparator(body), change...)
	}
	return append(body, "]}"...)
}
