package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"syncset/internal/tools/bench"
)

const (
	completionMessage = "task completed"
	// failoverSecondCount is the part of an outage whose longest wait counts as its failover.
	failoverSecondCount = 5
)

// writeCompletions writes, for each task, the seconds after which half of its machines, 90% and the last one had finished.
func writeCompletions(output io.Writer, logs, machineSamples []record, phases []phase, resultsByMachine map[string]*bench.Result) {
	secondsByTask := map[string]map[string]float64{}
	setSeconds := func(task, machineName string, seconds float64) {
		if secondsByTask[task] == nil {
			secondsByTask[task] = map[string]float64{}
		}
		secondsByTask[task][machineName] = seconds
	}
	for _, line := range logs {
		if line.Get("msg").Str == completionMessage {
			setSeconds(line.Get("name").Str, line.Get("machine").Str, line.Get("seconds").Num)
		}
	}
	for _, phase := range phases {
		switch phase.Name {
		case "backup":
			for _, sample := range machineSamples {
				if sample.Get("values.backup_mb").Num > 0 {
					setSeconds("backup", sample.machineName, sample.time.Sub(phase.StartTime).Seconds())
				}
			}
		case "outage":
			first := int(phase.StartTime.Sub(phases[0].StartTime).Seconds())
			for name, result := range resultsByMachine {
				setSeconds("failover", name, result.SumRange(first, first+failoverSecondCount, bench.AllSeries...).LongestWait.Seconds())
			}
		}
	}
	fmt.Fprint(output, "\nTask\tmachines\thalf, s\t90%\tlast\tlast machine\n")
	for _, task := range slices.Sorted(maps.Keys(secondsByTask)) {
		seconds := secondsByTask[task]
		names := slices.SortedFunc(maps.Keys(seconds), func(a, b string) int { return cmp.Compare(seconds[a], seconds[b]) })
		getSeconds := func(percent int) float64 { return seconds[names[(len(names)*percent+99)/100-1]] }
		fmt.Fprintf(output, "%s\t%d\t%.3f\t%.3f\t%.3f\t%s\n", task, len(names), getSeconds(50), getSeconds(90), getSeconds(100), names[len(names)-1])
	}
}
