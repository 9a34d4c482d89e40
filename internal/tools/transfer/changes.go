package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"syncset/internal/datadir"
	"syncset/internal/tools/client"
)

const (
	// maxCatchUpCount bounds the requests in flight for ranges that are not caught up, and so the memory of full pages.
	maxCatchUpCount = 16
	changesPageSize = 10_000
	// A full page that arrives within this fraction of the timeout doubles a reduced page size.
	fastPageTimeoutDivisor = 8
	// followWait is below the idle timeouts of common proxies.
	followWait         = 20 * time.Second
	cursorSaveInterval = 200 * time.Millisecond
)

// ChangesOptions configure PrintChanges.
type ChangesOptions struct {
	Options
	CursorPath string
	// Shards is a shard number or a range such as 0-255. Empty means all.
	Shards string
	// Resumes continues from the resume_cursor of a 410, instead of failing.
	Resumes bool
	// Follows keeps waiting for changes after every shard has caught up.
	Follows bool
}

// changeReader prints the changes of all shards. Its cursors, by shard range, never precede its output.
type changeReader struct {
	*session
	options  ChangesOptions
	output   io.Writer
	catchUps *semaphore.Weighted
	// pageSize is below changesPageSize after a page has not arrived within the timeout.
	pageSize atomic.Int64

	mutex   sync.Mutex
	cursors map[string]string
	// savedCursors is the content of the cursor file.
	savedCursors            map[string]string
	isOutputDirectorySynced bool
}

// PrintChanges writes the changes after the cursor file's position to output as JSON Lines. It saves a cursor
// only after the output before it, so a process that is killed repeats changes and never skips one.
func PrintChanges(ctx context.Context, options ChangesOptions, output io.Writer) error {
	pipe := getPipe(output)
	if pipe != nil && options.Follows {
		return errFollowNeedsFile
	}
	lock := flock.New(options.CursorPath + ".lock")
	if isLocked, err := lock.TryLock(); err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	} else if !isLocked {
		return fmt.Errorf("another process is using --cursor-file %s", options.CursorPath)
	}
	defer lock.Close()
	cursors, err := loadCursors(options.CursorPath)
	if err = errors.Join(err, endPartialLine(output)); err != nil {
		return err
	}
	opened, err := openSession(ctx, options.Options)
	if err != nil {
		return err
	}
	defer opened.client.Close()
	r := &changeReader{
		session: opened, options: options, output: output, catchUps: semaphore.NewWeighted(maxCatchUpCount), cursors: cursors, savedCursors: maps.Clone(cursors),
	}
	r.pageSize.Store(changesPageSize)
	shardRanges, err := r.listShardRanges(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	readers, readContext := errgroup.WithContext(ctx)
	for _, shardRange := range shardRanges {
		readers.Go(func() error { return r.readShardRange(readContext, shardRange) })
	}
	done, ticker := make(chan error, 1), time.NewTicker(cursorSaveInterval)
	defer ticker.Stop()
	if pipe != nil {
		ticker.Stop()
	}
	go func() { done <- readers.Wait() }()
	for {
		select {
		case err := <-done:
			if options.Follows && ctx.Err() != nil {
				err = nil // A signal is the regular end.
			}
			if pipe != nil {
				if pipeError := waitUntilPipeIsRead(ctx, pipe); pipeError != nil {
					return errors.Join(err, fmt.Errorf("--cursor-file is unchanged, so the next run repeats these changes: %w", pipeError))
				}
			}
			return errors.Join(err, r.saveCursors())
		case <-ticker.C:
			if err := r.saveCursors(); err != nil {
				cancel()
				return cmp.Or(err, <-done)
			}
		}
	}
}

// loadCursors takes a missing or empty file for the start of the feed.
func loadCursors(path string) (map[string]string, error) {
	cursors := map[string]string{}
	content, err := os.ReadFile(path)
	if content = bytes.TrimSpace(bytes.TrimPrefix(content, []byte("\ufeff"))); len(content) > 0 {
		err = json.Unmarshal(content, &cursors)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) || cursors == nil {
		return nil, errors.Join(fmt.Errorf("--cursor-file %s is not a readable JSON object of cursors by shard range", path), err)
	}
	return cursors, nil
}

// getRegularFile returns nil unless output is a regular file.
func getRegularFile(output io.Writer) (file *os.File, size int64) {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, info.Size()
		}
	}
	return nil, 0
}

// endPartialLine keeps the first change of this run off the incomplete line that a killed run left in an output file.
func endPartialLine(output io.Writer) (err error) {
	file, size := getRegularFile(output)
	if size == 0 {
		return nil
	}
	lastByte := []byte{'\n'}
	if readable, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil { // A shell opens it only for writing.
		defer readable.Close()
		_, _ = readable.ReadAt(lastByte, size-1)
	}
	if lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return err
}

// syncOutput makes the content and the directory entry of an output file durable.
func (r *changeReader) syncOutput() error {
	file, _ := getRegularFile(r.output)
	if file == nil {
		return nil
	}
	if err := file.Sync(); err != nil || r.isOutputDirectorySynced {
		return err
	}
	r.isOutputDirectorySynced = true
	path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", file.Fd())) // A shell has opened it.
	if err == nil {
		err = datadir.Sync(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil // The descriptor comes from another user or mount namespace.
	}
	return err
}

// saveCursors first syncs an output file, so that a power loss cannot keep a cursor without its changes.
func (r *changeReader) saveCursors() error {
	r.mutex.Lock()
	cursors := maps.Clone(r.cursors)
	r.mutex.Unlock()
	if maps.Equal(cursors, r.savedCursors) {
		return nil
	}
	if err := r.syncOutput(); err != nil {
		return err
	}
	r.savedCursors = cursors
	return writeOutputFile(r.options.CursorPath, func(file *os.File) error {
		encoder := json.NewEncoder(file)
		encoder.SetIndent("", "  ")
		return encoder.Encode(cursors)
	})
}

// fetchShardCount also accepts the header of an error, so that it does not need shard 0 to be available.
func (r *changeReader) fetchShardCount(ctx context.Context) (int, error) {
	var countText string
	err := r.retryOperation(ctx, func() error {
		response, err := r.sendRequest(ctx, http.MethodPost, r.getFeedPath("shard=0&size=1"), nil)
		if response != nil {
			countText = response.Header.Get("X-Syncset-Shard-Count")
		}
		if countText != "" {
			return nil
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(countText)
}

func (r *changeReader) getFeedPath(query string) string {
	return "/_syncset/changes/" + r.escapedIndex + "?" + query
}

func (r *changeReader) listShardRanges(ctx context.Context) ([]string, error) {
	shardCount, err := r.fetchShardCount(ctx)
	if err != nil {
		return nil, err
	}
	selected, isValid := parseShardRange(cmp.Or(r.options.Shards, shardRange{0, shardCount - 1}.String()), shardCount)
	if !isValid {
		return nil, fmt.Errorf("--shards is %q, expected a shard number or a range within 0-%d", r.options.Shards, shardCount-1)
	}
	shardRanges, isValid := divideCursors(r.cursors, selected, shardCount)
	if !isValid {
		return nil, fmt.Errorf("--cursor-file %s belongs to another index: its shard ranges do not fit the %d shards of %s", r.options.CursorPath, shardCount, r.options.Index)
	}
	return shardRanges, nil
}

// fetchChanges adapts pageSize to the link. A timeout that reduces it does not count toward the retry timeout.
func (r *changeReader) fetchChanges(ctx context.Context, query, cursor string, handleFailure func()) (page *client.Response, err error) {
	body, _ := json.Marshal(map[string]string{"cursor": cursor})
	for isLinkSlow := true; isLinkSlow && err == nil; {
		err = r.retryOperation(ctx, func() (err error) {
			pageSize, startTime := r.pageSize.Load(), time.Now()
			page, err = r.sendRequest(ctx, http.MethodPost, r.getFeedPath(fmt.Sprintf("%s&size=%d", query, pageSize)), body)
			switch isLinkSlow = pageSize > 1 && isBodyTimeout(err); {
			case isLinkSlow:
				r.pageSize.CompareAndSwap(pageSize, max(1, pageSize/maxCatchUpCount))
				return nil
			case err != nil:
				handleFailure()
			case time.Since(startTime) < cmp.Or(r.options.Client.Timeout, attemptTimeout)/fastPageTimeoutDivisor &&
				pageSize < changesPageSize && gjson.GetBytes(page.Body, "changes.#").Int() >= pageSize:
				r.pageSize.CompareAndSwap(pageSize, min(changesPageSize, 2*pageSize))
			}
			return err
		})
	}
	return page, err
}

func (r *changeReader) readShardRange(ctx context.Context, shardRange string) (err error) {
	var outages shardOutages
	for position := (feedPosition{hasBacklog: true}); err == nil && (!position.isCaughtUp || r.options.Follows); {
		endpointIndex := r.client.GetEndpointIndex()
		if r.options.Follows && !position.hasBacklog {
			position, err = r.printPage(ctx, shardRange, followWait, func() {})
		} else if err = r.catchUps.Acquire(ctx, 1); err == nil {
			releasePermit := sync.OnceFunc(func() { r.catchUps.Release(1) }) // A range that retries must not block the others.
			position, err = r.printPage(ctx, shardRange, 0, releasePermit)
			releasePermit()
		}
		switch overdueShards := outages.recordPage(position.unavailableShards, r.retryTimeout); {
		case err != nil || len(position.unavailableShards) == 0:
		case !r.options.Follows && len(overdueShards) > 0:
			err = fmt.Errorf("still failing after --retry-timeout %s: shards %v of %s are unavailable", r.retryTimeout, overdueShards, r.options.Index)
		case !r.options.Follows && outages.hasOutageOlderThan(r.retryTimeout/2):
			// Another node may reach them. But it may also be the one that hangs, which would delay the available shards.
			r.client.LeaveEndpoint(endpointIndex)
		case len(overdueShards) > 0:
			slog.Warn("following the other shards while some are unavailable", "unavailable_shards", overdueShards)
		}
	}
	return err
}

// shardOutages has the time since which each shard has been unavailable, or at which it was last overdue.
type shardOutages map[int64]time.Time

// recordPage returns those of unavailableShards that every page has listed for timeout, and restarts their timeout.
func (o *shardOutages) recordPage(unavailableShards []int64, timeout time.Duration) (overdueShards []int64) {
	previous, now := *o, time.Now()
	*o = shardOutages{}
	for _, shard := range unavailableShards {
		startTime := cmp.Or(previous[shard], now)
		if now.Sub(startTime) >= timeout {
			overdueShards, startTime = append(overdueShards, shard), now
		}
		(*o)[shard] = startTime
	}
	return overdueShards
}

func (o *shardOutages) hasOutageOlderThan(age time.Duration) bool {
	for _, startTime := range *o {
		if time.Since(startTime) >= age {
			return true
		}
	}
	return false
}

// feedPosition says how far a range is from the end of the feed.
type feedPosition struct {
	isCaughtUp, hasBacklog bool
	unavailableShards      []int64
}

// handleRefusal takes the resume_cursor of a 410 if the user has asked for that. Otherwise it names the repair.
func (r *changeReader) handleRefusal(shardRange string, body []byte, refusal error) error {
	fields := gjson.GetManyBytes(body, "cause", "resume_cursor", "last_surviving_seq_no")
	if fields[2].Exists() {
		refusal = fmt.Errorf("%w\nlast_surviving_seq_no by shard: %s", refusal, fields[2].Raw)
	}
	switch {
	case !fields[1].Exists():
		return fmt.Errorf("%w\nto read shards %s from the start, remove their cursor from %s", refusal, shardRange, r.options.CursorPath)
	case !r.options.Resumes:
		return fmt.Errorf("%w\nto continue from resume_cursor, run again with --resume, which logs every range that it applies to", refusal)
	}
	slog.Warn("continuing after a refused cursor", "shards", shardRange, "cause", fields[0].Str, "last_surviving_seq_no", fields[2].Raw)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cursors[shardRange] = fields[1].Str
	return nil
}

func (r *changeReader) printPage(ctx context.Context, shardRange string, wait time.Duration, handleFailure func()) (position feedPosition, err error) {
	r.mutex.Lock()
	cursor := r.cursors[shardRange]
	r.mutex.Unlock()
	page, err := r.fetchChanges(ctx, fmt.Sprintf("shard=%s&wait=%dms", shardRange, wait.Milliseconds()), cursor, handleFailure)
	position.hasBacklog = true
	if page != nil && page.StatusCode == http.StatusGone { // After a cancellation, err can be the 410 of another range.
		return position, r.handleRefusal(shardRange, page.Body, err)
	} else if err != nil {
		return position, err
	}
	lines := make([]byte, 0, len(page.Body))
	cursor = ""
	for name, value := range gjson.ParseBytes(page.Body).ForEach {
		switch name.Str {
		case "changes":
			for _, change := range value.ForEach {
				lines = append(append(lines, change.Raw...), '\n')
			}
		case "cursor":
			cursor = strings.Clone(value.Str) // It must not keep the page in memory.
		case "caught_up":
			position = feedPosition{isCaughtUp: value.Bool(), hasBacklog: !value.Bool()}
		case "remaining": // It follows caught_up, unless the cluster has version 2.
			position.hasBacklog = value.Int() > changesPageSize
		case "unavailable_shards": // It follows caught_up too.
			for _, shard := range value.ForEach {
				position.unavailableShards = append(position.unavailableShards, shard.Int())
			}
		}
	}
	if cursor == "" {
		return position, fmt.Errorf("the response for shards %s has no cursor: %.200s", shardRange, page.Body)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, err = r.output.Write(lines); err == nil {
		r.cursors[shardRange] = cursor
	}
	return position, err
}
