package chaos

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
)

const (
	// A consumer lives, and then stays dead, for up to maxConsumerLifetime. The log is trimmed meanwhile.
	maxConsumerLifetime = 3 * time.Second
	// consumedShardCount is the size of the ranges in which the consumer reads the index.
	consumedShardCount = 4
)

// feedConsumer commits its cursor with its output: each page is one line of a file. Nothing else survives a kill.
type feedConsumer struct {
	*loadClients
	path                 string
	shardCount, pageSize int
	killCount            int

	// cursors, by first shard, result from the file's first recoveredSize bytes.
	cursors       map[int]string
	recoveredSize int64
}

// readPages visits the complete lines from offset on, and returns their end.
func readPages(file *os.File, offset int64, visit func(page gjson.Result)) (int64, error) {
	for reader := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset)); ; {
		line, err := reader.ReadString('\n')
		if errors.Is(err, io.EOF) {
			return offset, nil
		} else if err != nil {
			return offset, err
		}
		offset += int64(len(line))
		visit(gjson.Parse(line))
	}
}

// consumePages resumes after the last complete page, and reads until ctx ends or, unless follows is set, until
// every shard has caught up. A page that arrives beside the end of ctx is written in part.
func (c *feedConsumer) consumePages(ctx context.Context, follows bool) error {
	file, err := os.OpenFile(c.path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	c.recoveredSize, err = readPages(file, c.recoveredSize, func(page gjson.Result) { c.cursors[int(page.Get("first_shard").Int())] = page.Get("cursor").Str })
	if err = cmp.Or(err, file.Truncate(c.recoveredSize)); err != nil {
		return err
	}
	for cursors, isCaughtUp := maps.Clone(c.cursors), false; follows || !isCaughtUp; {
		isCaughtUp = true
		for first := 0; first < c.shardCount; first += consumedShardCount {
			path := fmt.Sprintf("/_syncset/changes/%s?shard=%d-%d&size=%d&wait=100ms&cursor=%s",
				feedIndexName, first, min(first+consumedShardCount, c.shardCount)-1, c.pageSize, cursors[first])
			page, err := c.sendOnce(context.WithoutCancel(ctx), path, "")
			if err != nil && (!errors.Is(err, errUnanswered) || !timeutil.SleepFor(ctx, c.interval)) {
				return err
			} else if err != nil {
				isCaughtUp = false
				continue
			}
			line := fmt.Sprintf(`{"first_shard":%d,%s`+"\n", first, page.Raw[1:])
			if ctx.Err() != nil {
				_, err = file.WriteString(line[:rand.IntN(len(line))])
				return cmp.Or(err, errUnanswered)
			}
			if _, err := file.WriteString(line); err != nil {
				return err
			}
			cursors[first], isCaughtUp = page.Get("cursor").Str, isCaughtUp && page.Get("caught_up").Bool()
		}
	}
	return nil
}

func (c *feedConsumer) runUntilKilled(ctx context.Context) error {
	lifetime, cancel := context.WithTimeout(ctx, rand.N(maxConsumerLifetime))
	defer cancel()
	err := c.consumePages(lifetime, true)
	c.killCount++
	timeutil.SleepFor(ctx, rand.N(maxConsumerLifetime))
	return err
}

// checkFinalContents catches up, and compares the consumer's output with a scroll of the index. A write whose
// client was stopped can still commit between the two, so a difference counts only if it persists.
func (c *feedConsumer) checkFinalContents(ctx context.Context, expectedScans map[string]int64) (changeCount int, err error) {
	var violation error
	err = devcluster.RetryUntilRecovered(ctx, func(ctx context.Context) error {
		err := c.consumePages(ctx, false)
		if err != nil {
			return err
		}
		output := feedOutput{latest: map[string]gjson.Result{}}
		if violation = output.replayFile(c.path, expectedScans); violation != nil {
			return nil
		}
		changeCount = output.changeCount
		return c.compareWithScroll(ctx, output.latest)
	})
	return changeCount, cmp.Or(violation, err)
}

func (c *feedConsumer) compareWithScroll(ctx context.Context, latest map[string]gjson.Result) error {
	path, body := "/"+feedIndexName+"/_search?scroll=1m", `{"size":1000,"version":true,"seq_no_primary_term":true}`
	for hitCount := 1; hitCount > 0; {
		page, err := c.sendUntilAnswered(ctx, path, body)
		if err != nil {
			return err
		}
		hits := page.Get("hits.hits").Array()
		for _, hit := range hits {
			const members = "[_routing,_seq_no,_version,_source]"
			id := hit.Get("_id").Str
			if consumed := latest[id]; consumed.Get(members).Raw != hit.Get(members).Raw {
				return fmt.Errorf("the store has %s, but the feed's consumer has [%s]", hit.Raw, consumed.Raw)
			}
			delete(latest, id)
		}
		path, body, hitCount = "/_search/scroll", fmt.Sprintf(`{"scroll_id":%s}`, page.Get("_scroll_id").Raw), len(hits)
	}
	for _, consumed := range latest {
		if !consumed.Get("deleted").Bool() {
			return fmt.Errorf("the feed's consumer has %s, which the store lacks", consumed.Raw)
		}
	}
	return nil
}

// feedOutput is what a consumer has committed.
type feedOutput struct {
	latest      map[string]gjson.Result
	changeCount int
}

// replayFile verifies each page, and that every expected scan has arrived. No scan can arrive twice.
func (o *feedOutput) replayFile(path string, expectedScans map[string]int64) (violation error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readPages(file, 0, func(page gjson.Result) { violation = cmp.Or(violation, o.addPage(page.Get("changes").Array())) })
	for id, seqNo := range expectedScans {
		if consumed := o.latest[id]; !consumed.Get("_source").Exists() || seqNo >= 0 && consumed.Get("_seq_no").Int() != seqNo {
			return cmp.Or(err, violation, fmt.Errorf("scan %s was acknowledged with _seq_no=%d, but the feed's consumer has [%s]", id, seqNo, consumed.Raw))
		}
	}
	return cmp.Or(err, violation)
}

func (o *feedOutput) addPage(changes []gjson.Result) error {
	for _, change := range changes {
		id := change.Get("_id").Str
		previous, isRepeated := o.latest[id]
		isCreatedTwice := !change.Get("deleted").Bool() && !strings.HasSuffix(id, "/state")
		if isRepeated && (isCreatedTwice || change.Get("_seq_no").Int() <= previous.Get("_seq_no").Int() || change.Get("_version").Int() <= previous.Get("_version").Int()) {
			return fmt.Errorf("the feed returned %s after %s", change.Raw, previous.Raw)
		}
		o.latest[id] = change
		o.changeCount++
	}
	return checkPairs(changes)
}
