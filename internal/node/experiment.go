package node

import (
	"cmp"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"syncset/internal/core/dataplane"
	"syncset/internal/core/flowcontrol"
	"syncset/internal/metrics"
)

var (
	skipsResponsePermit = flowcontrol.GetExperimentValue("X_RESPONSE") != 0
	roundSizeLimit      = cmp.Or(flowcontrol.GetExperimentValue("X_ROUND"), maxRoundSize)
	stageMutex          sync.Mutex
	stageDurations      = map[string][]time.Duration{}
	isRecording         atomic.Bool
)

func recordStage(name string, duration time.Duration) {
	if isRecording.Load() {
		stageMutex.Lock()
		stageDurations[name] = append(stageDurations[name], duration)
		stageMutex.Unlock()
	}
}

func recordStages(request *dataplane.Request, postTime, wakeTime time.Time) {
	recordStage("all", time.Since(postTime))
	recordStage("permit", time.Since(wakeTime))
	recordStage("inbox", request.TakeTime-postTime.Sub(processStartTime))
	recordStage("gate", request.StartTime-request.TakeTime)
	recordStage("exec", request.EndTime-request.StartTime)
	recordStage("wake", wakeTime.Sub(processStartTime)-request.EndTime)
}

// The first SIGUSR2 starts the recording, and the second appends each stage's p50 and p99 in microseconds to $X_OUTPUT.
func init() {
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGUSR2)
	go func() {
		var before, after runtime.MemStats
		<-signals
		runtime.ReadMemStats(&before)
		startTime, cpuSeconds := time.Now(), metrics.GetCPUSeconds()
		isRecording.Store(true)
		<-signals
		isRecording.Store(false)
		runtime.ReadMemStats(&after)
		stageMutex.Lock()
		defer stageMutex.Unlock()
		if len(stageDurations["all"]) == 0 {
			return
		}
		line := fmt.Sprintf(" P%d cpu%.1f gc%d", runtime.GOMAXPROCS(0), (metrics.GetCPUSeconds()-cpuSeconds)/time.Since(startTime).Seconds(), after.NumGC-before.NumGC)
		for _, name := range []string{"all", "inbox", "gate", "exec", "wake", "permit", "iter", "sync"} {
			if durations := stageDurations[name]; len(durations) > 0 {
				slices.Sort(durations)
				line += fmt.Sprintf(" %s %d/%d", name, durations[len(durations)/2].Microseconds(), durations[len(durations)*99/100].Microseconds())
			}
		}
		if file, err := os.OpenFile(os.Getenv("X_OUTPUT"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o644); err == nil {
			fmt.Fprintln(file, line)
		}
	}()
}
