package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"
)

// maxConsumerLifetime bounds the time until a restartingConsumer is killed, and the time until its restart.
const maxConsumerLifetime = 3 * time.Second

// restartingConsumer is killed again and again while it writes a page. Only its output survives, and only the pages
// that a restart reads from there are recorded. The checks thus apply to what the consumer has committed.
type restartingConsumer struct {
	*feedConsumer
	// output simulates the consumer's file, with one feedCommit per line.
	output []byte
}

// feedCommit is a page with the cursors that follow it.
type feedCommit struct {
	ConsumerID int64
	Ranges     []feedRange
	Operations []*operation
}

func (c *restartingConsumer) appendCommit(operations []*operation) (lineSize int) {
	line, _ := json.Marshal(feedCommit{c.id, c.ranges, operations}) // every field can be encoded
	c.output = append(append(c.output, line...), '\n')
	return len(line) + 1
}

// runUntilKilled commits pages until ctx ends. The page that arrives after that is written in part.
func (c *restartingConsumer) runUntilKilled(ctx context.Context) {
	for {
		if len(c.ranges) > 0 && rand.IntN(10) == 0 {
			c.splitRange()
		}
		operations, _ := c.fetchPage(rand.IntN(len(c.client.URLs)), selectSizePerShard(), false) // operations has the result
		lineSize := c.appendCommit(operations)
		if ctx.Err() != nil {
			c.output = c.output[:len(c.output)-1-rand.IntN(lineSize)]
			c.recoverOutput()
			if last := operations[len(operations)-1]; !last.isSuccessful() {
				c.addOperations(last) // An error must be a documented one even if its page is lost.
			}
			return
		}
		SleepFor(ctx, 100*time.Millisecond)
	}
}

// recoverOutput records the complete lines, takes the cursors from the last, and leaves only those in output.
func (c *restartingConsumer) recoverOutput() {
	c.id, c.ranges = 0, nil
	for line := range bytes.Lines(c.output) {
		var commit feedCommit
		if bytes.HasSuffix(line, []byte("\n")) && json.Unmarshal(line, &commit) == nil {
			c.id, c.ranges = commit.ConsumerID, commit.Ranges
			c.addOperations(commit.Operations...)
		}
	}
	c.output = nil
	c.appendCommit(nil)
}

// followFeedWithRestarts runs the consumer until ctx ends. The log can be trimmed between a kill and the restart.
func (c *restartingConsumer) followFeedWithRestarts(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = SleepFor(ctx, rand.N(maxConsumerLifetime)) {
		lifetime, cancel := context.WithTimeout(ctx, rand.N(maxConsumerLifetime))
		c.runUntilKilled(lifetime)
		cancel()
	}
}
