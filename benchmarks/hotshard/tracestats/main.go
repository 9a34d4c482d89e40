// Command tracestats prints how long each kind of goroutine in an execution trace was runnable, running and in system calls.
package main

import (
	"bufio"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path"
	"slices"
	"time"

	"golang.org/x/exp/trace"
)

func main() {
	file, _ := os.Open(os.Args[1])
	reader, err := trace.NewReader(bufio.NewReader(file))
	if err != nil {
		panic(err)
	}
	names, since, ranges := map[trace.GoID]string{}, map[trace.GoID]trace.Time{}, map[string]trace.Time{}
	durations, totals := map[string][]time.Duration{}, map[string]time.Duration{}
	addDuration := func(name string, duration time.Duration) {
		durations[name], totals[name] = append(durations[name], duration), totals[name]+duration
	}
	for event, err := reader.ReadEvent(); err == nil; event, err = reader.ReadEvent() {
		switch event.Kind() {
		case trace.EventRangeBegin:
			ranges[event.Range().Name+event.Range().Scope.String()] = event.Time()
		case trace.EventRangeEnd:
			if startTime, isKnown := ranges[event.Range().Name+event.Range().Scope.String()]; isKnown {
				addDuration("!"+event.Range().Name, event.Time().Sub(startTime))
			}
		case trace.EventStateTransition:
			transition := event.StateTransition()
			if transition.Resource.Kind != trace.ResourceGoroutine {
				continue
			}
			id := transition.Resource.Goroutine()
			from, to := transition.Goroutine()
			if from == to {
				continue
			}
			if names[id] == "" && to == trace.GoWaiting {
				for frame := range transition.Stack.Frames() {
					if name := path.Base(frame.Func); len(frame.Func) > 8 && frame.Func[:8] == "syncset/" && !slices.Contains([]byte(name), '[') && (names[id] == "" || path.Ext(name) != ".func1") {
						names[id] = name
					} else if name == "fasthttp.(*workerPool).workerFunc" {
						names[id] = "http"
						break
					}
				}
			}
			if name := names[id]; name != "" && from != trace.GoWaiting && since[id] != 0 {
				addDuration(name[max(0, len(name)-22):]+" "+from.String(), event.Time().Sub(since[id]))
			}
			since[id] = event.Time()
		}
	}
	keys := slices.SortedFunc(maps.Keys(totals), func(a, b string) int { return cmp.Compare(totals[b], totals[a]) })
	for index, name := range keys {
		if values := durations[name]; index < 13 || name[0] == '!' && totals[name] > 2*time.Millisecond {
			slices.Sort(values)
			fmt.Printf("%s n=%d sum=%dms %d/%d/%d\n", name, len(values), totals[name].Milliseconds(), values[len(values)/2].Microseconds(), values[len(values)*99/100].Microseconds(), values[len(values)-1].Microseconds())
		}
	}
}
