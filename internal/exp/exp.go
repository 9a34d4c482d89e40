// Package exp is throw-away instrumentation.
package exp

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	LoopWake = iota
	Iteration
	LogWait
	Pwrite
	Fsync
	InNode
	count
)

var sums, counts [count]atomic.Int64

func Get(name string) int { value, _ := strconv.Atoi(os.Getenv(name)); return value }

var Inline, TwoSyncs, TwoRounds = Get("EXP_INLINE"), Get("EXP_TWO_SYNCS"), Get("EXP_TWO_ROUNDS")

var Chunk, Dsync = max(1, Get("EXP_CHUNK")), Get("EXP_DSYNC")

func Observe(kind int, d time.Duration) { sums[kind].Add(int64(d)); counts[kind].Add(1) }

func Start() {
	go func() {
		for best := int64(-1); ; {
			time.Sleep(time.Second)
			line, n := "", counts[Fsync].Load()
			for i, name := range []string{"wake", "iter", "logwait", "pwrite", "fsync", "node"} {
				c := counts[i].Swap(0)
				line += fmt.Sprintf(" %s=%dx%d", name, c, sums[i].Swap(0)/max(c, 1)/1000)
			}
			if n*10 > best*9 {
				best = max(best, n)
				os.WriteFile("traces/trace."+strconv.Itoa(os.Getpid()), []byte(line+"\n"), 0o600)
			}
		}
	}()
}
