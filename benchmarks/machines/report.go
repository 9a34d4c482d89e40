package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/tools/bench"
)

// record is one line of a machine's log or samples.
type record struct {
	gjson.Result
	machineName string
	time        time.Time
}

func listFiles(directory, name string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "machine-*", name))
	return paths
}

// readRecords returns the lines of all machines' files that match name, ordered by time. Lines that are not JSON come first.
func readRecords(directory, name string) (records []record) {
	for _, path := range listFiles(directory, name) {
		content, err := os.ReadFile(path)
		_ = logFailure("report", err)
		for line := range strings.Lines(string(content)) {
			records = append(records, record{gjson.Result{Type: gjson.JSON, Raw: strings.TrimSpace(line)}, filepath.Base(filepath.Dir(path)), gjson.Get(line, "time").Time()})
		}
	}
	slices.SortStableFunc(records, func(a, b record) int { return a.time.Compare(b.time) })
	return records
}

func selectRecords(records []record, startTime, endTime time.Time) []record {
	compareTime := func(r record, t time.Time) int { return r.time.Compare(t) }
	first, _ := slices.BinarySearchFunc(records, startTime, compareTime)
	end, _ := slices.BinarySearchFunc(records, endTime, compareTime)
	return records[first:end]
}

func getMedian[T cmp.Ordered](values []T) (median T) {
	if len(values) > 0 {
		median = slices.Sorted(slices.Values(values))[len(values)/2]
	}
	return median
}

func writeReport(destination io.Writer, directory string) error {
	output := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	defer output.Flush()
	logs := readRecords(directory, "*.log")
	writeLogSummary(output, logs)
	load, resultsByMachine, resultsByClass, err := writeSteps(output, directory)
	if err != nil {
		return err
	}
	var phases []phase
	for _, line := range readRecords(directory, "schedule") {
		name, seconds, _ := strings.Cut(line.Raw, " ")
		if len(phases) == 0 || phases[len(phases)-1].Name != "end" {
			phases = append(phases, phase{name, time.Unix(gjson.Parse(seconds).Int(), 0)})
		}
	}
	const header = "\tfrom second\tp50\tp99\tmedian second's p50\tp99\tworst second's p99\tin second\tlongest wait\tlowest second\terrors\n"
	fmt.Fprint(output, "\nGenerator"+header)
	secondCount := len(load.Seconds)
	for _, name := range slices.Sorted(maps.Keys(resultsByMachine)) {
		result := resultsByMachine[name]
		secondCount = min(secondCount, int(result.Duration/time.Second))
		writeLatencies(output, name, result, 0, int(result.Duration/time.Second))
	}
	fmt.Fprint(output, "\nPhase"+header)
	machineSamples, nodeSamples := readRecords(directory, "machine.samples"), readRecords(directory, "node.samples")
	gatewaySamples := readRecords(directory, "gateway.samples")
	var details strings.Builder
	for index := 0; index+1 < len(phases); index++ {
		startTime := phases[index].StartTime
		first, end := int(startTime.Sub(phases[0].StartTime).Seconds()), min(secondCount, int(phases[index+1].StartTime.Sub(phases[0].StartTime).Seconds()))
		if first >= end {
			break
		}
		endTime := startTime.Add(time.Duration(end-first) * time.Second)
		writeLatencies(output, phases[index].Name, load, first, end)
		for _, class := range bench.ListTrafficClasses() {
			if result := resultsByClass[class.Name]; result != nil {
				writeLatencies(output, "  "+class.Name, result, first, end)
			}
		}
		if strings.HasPrefix(phases[index].Name, "slow") {
			writeLatencies(output, "  its seconds 3 to 10", load, first+2, min(end, first+10))
		}
		fmt.Fprintf(&details, "\n== %s, from %s\n", phases[index].Name, startTime.UTC().Format(time.TimeOnly))
		writeEvents(&details, selectRecords(logs, startTime, endTime), startTime)
		writeResources(&details, selectRecords(machineSamples, startTime.Add(time.Second), endTime.Add(time.Second)), selectRecords(nodeSamples, startTime, endTime), selectRecords(gatewaySamples, startTime, endTime))
	}
	writeCompletions(output, logs, machineSamples, phases, resultsByMachine)
	fmt.Fprintln(output, details.String())
	annotateStalls(load, machineSamples)
	load.PrintTimeline(output)
	return nil
}

// annotateStalls names, for each second, the machine with the strongest sign of a stall of its CPU or its network.
func annotateStalls(load *bench.Result, machineSamples []record) {
	for second := range load.Seconds {
		endTime := load.StartTime.Add(time.Duration(second+1) * time.Second)
		for name, highestValue := range map[string]float64{"stall_ms": 30, "steal_cores": 1.5, "retransmissions": 3} {
			text := ""
			for _, sample := range selectRecords(machineSamples, endTime, endTime.Add(time.Second)) {
				if value := sample.Get("values." + name).Num; value > highestValue {
					highestValue, text = value, fmt.Sprintf("%s %s=%g", sample.machineName, name, value)
				}
			}
			if text != "" {
				load.AddAnnotation(float64(second), text)
			}
		}
	}
}

// writeLogSummary writes the operator's log, and the count and first example of each other warning or error.
func writeLogSummary(output io.Writer, logs []record) {
	operatorName, problems := "", map[string][]record{}
	for _, line := range logs {
		message := line.Get("msg").Str
		if message == "nodes joined" {
			operatorName = line.machineName
		}
		if line.Get("level").Str != "INFO" {
			problems[message] = append(problems[message], line)
		} else if line.machineName == operatorName && !line.Get("name").Exists() || strings.HasPrefix(message, "step ") {
			fmt.Fprintf(output, "%.700s\n", line.Raw)
		}
	}
	for _, message := range slices.Sorted(maps.Keys(problems)) {
		fmt.Fprintf(output, "%d times, first on %s: %.400s\n", len(problems[message]), problems[message][0].machineName, problems[message][0].Raw)
	}
}

// writeSteps writes the merged checks of each step, and returns the results of the measured load.
func writeSteps(output io.Writer, directory string) (merged *bench.Result, resultsByMachine, resultsByClass map[string]*bench.Result, err error) {
	fmt.Fprint(output, "\nStep\tgenerators\tseconds\toperations\tabandoned\tread back\tlost\tstale\twrong\terrors\n")
	for _, step := range []string{"calibration", "fill", "load"} {
		resultsByMachine, resultsByClass = map[string]*bench.Result{}, map[string]*bench.Result{}
		for _, path := range listFiles(directory, formatResultName(step, "*")) {
			result, err := bench.ReadResultFile(path)
			if err == nil {
				err = errors.Join(mergeResult(resultsByMachine, filepath.Base(filepath.Dir(path)), result), mergeResult(resultsByClass, strings.Split(filepath.Base(path), ".")[1], result))
			}
			if err != nil {
				return nil, nil, nil, err
			}
		}
		if merged, err = bench.MergeRuns(slices.Collect(maps.Values(resultsByMachine))...); err == nil {
			total, violations := merged.Sum(bench.AllSeries...), merged.Violations
			fmt.Fprintf(output, "%s\t%d\t%.0f\t%d\t%d\t%d\t%d\t%d\t%d\t%v\n", step, len(resultsByMachine), merged.Duration.Seconds(), total.OperationCount, total.AbandonedCount,
				merged.ReadBackCount, violations.Lost, violations.Stale, violations.Wrong, merged.Errors)
		}
	}
	return merged, resultsByMachine, resultsByClass, err
}

func mergeResult(results map[string]*bench.Result, name string, result *bench.Result) (err error) {
	if results[name] != nil {
		result, err = bench.MergeRuns(results[name], result)
	}
	results[name] = result
	return err
}

// writeLatencies writes a row, in milliseconds, for all clients' requests that ended in the seconds from first to before end.
func writeLatencies(output io.Writer, name string, result *bench.Result, first, end int) {
	var p50s, p99s, rates []float64
	for index := first; index < max(end, first+1); index++ {
		second := result.SumRange(index, index+1, bench.AllSeries...)
		p50s, p99s = append(p50s, 1000*second.GetPercentile(50).Seconds()), append(p99s, 1000*second.GetPercentile(99).Seconds())
		rates = append(rates, float64(second.OperationCount))
	}
	total := result.SumRange(first, end, bench.AllSeries...)
	fmt.Fprintf(output, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.0f\t%d\t%d\t%.0f%%\t%d\n", name, first, 1000*total.GetPercentile(50).Seconds(), 1000*total.GetPercentile(99).Seconds(),
		getMedian(p50s), getMedian(p99s), slices.Max(p99s), first+slices.Index(p99s, slices.Max(p99s)), total.LongestWait.Milliseconds(), 100*slices.Min(rates)/getMedian(rates), total.ErrorCount)
}

// writeEvents writes one row for each burst of log lines of one kind. A pause of a second ends a burst.
func writeEvents(output io.Writer, logs []record, startTime time.Time) {
	var bursts [][]record
	burstIndices := map[string]int{}
	var changeTime time.Time
	for _, line := range logs {
		kind := cmp.Or(line.Get("kind").Str, line.Get("msg").Str)
		if line.Get("kind").Exists() {
			changeTime = line.time
		} else if strings.HasSuffix(kind, "applied the state") && line.time.Sub(changeTime) > time.Second {
			continue // A tick of the retention clock.
		}
		if index, exists := burstIndices[kind]; !exists || line.time.Sub(bursts[index][len(bursts[index])-1].time) > time.Second {
			burstIndices[kind], bursts = len(bursts), append(bursts, nil)
		}
		bursts[burstIndices[kind]] = append(bursts[burstIndices[kind]], line)
	}
	fmt.Fprint(output, "Event\tfirst, ms\tlast\tcount\tfirst line\n")
	for _, burst := range bursts {
		var count int64
		for _, line := range burst {
			count += max(1, line.Get("count").Int())
		}
		first := burst[0]
		fmt.Fprintf(output, "%.50s\t%d\t%d\t%d\t%s %.140s\n", cmp.Or(first.Get("kind").Str, first.Get("msg").Str), first.time.Sub(startTime).Milliseconds(),
			burst[len(burst)-1].time.Sub(startTime).Milliseconds(), count, first.machineName, first.Get("[description,cause,evidence,error,after_last_entry]").Raw)
	}
}
