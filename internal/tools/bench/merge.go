package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxMergeOffset bounds the difference between the start times of merged results.
const maxMergeOffset = time.Hour

// Merge combines the results of generators that ran at the same time on one cluster. It aligns them
// by their start times, rounded to whole seconds.
func Merge(results ...*Result) (*Result, error) {
	var seeds []uint64
	for _, result := range results {
		for _, seed := range result.Seeds {
			if slices.Contains(seeds, seed) {
				return nil, fmt.Errorf("two results have seed %d", seed)
			}
			seeds = append(seeds, seed)
		}
	}
	return MergeRuns(results...)
}

// MergeRuns is Merge for distinct runs, of which several can share a generator.
func MergeRuns(results ...*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no result to merge")
	}
	earliest := slices.MinFunc(results, func(a, b *Result) int { return a.StartTime.Compare(b.StartTime) })
	merged := &Result{FormatVersion: resultFormatVersion, StartTime: earliest.StartTime, AreHistoriesChecked: true,
		IsReadBackComplete: true, Errors: map[string]uint64{}, ErrorExamples: map[string]string{}}
	for _, result := range results {
		offset := result.StartTime.Sub(earliest.StartTime)
		if offset > min(earliest.Duration, maxMergeOffset) {
			return nil, fmt.Errorf("the run with seeds %v started %s after the earliest, which lasted %s", result.Seeds, offset, earliest.Duration)
		}
		for _, seed := range result.Seeds {
			if !slices.Contains(merged.Seeds, seed) {
				merged.Seeds = append(merged.Seeds, seed)
			}
		}
		for index, second := range result.Seconds {
			merged.addSecond(index+int(offset.Round(time.Second)/time.Second), second)
		}
		for _, annotation := range result.Annotations {
			merged.AddAnnotation(annotation.Seconds+offset.Seconds(), annotation.Text)
		}
		for class, count := range result.Errors {
			merged.Errors[class] += count
		}
		maps.Copy(merged.ErrorExamples, result.ErrorExamples)
		merged.Duration = max(merged.Duration, offset+result.Duration)
		merged.OfferedRate += result.OfferedRate
		merged.ConnectionCount += result.ConnectionCount
		merged.SendDelays.addHistogram(&result.SendDelays)
		// Each generator that measures CPU time measures the whole cluster.
		merged.ServerCPUSeconds = max(merged.ServerCPUSeconds, result.ServerCPUSeconds)
		merged.Violations.addViolations(result.Violations)
		merged.AreHistoriesChecked = merged.AreHistoriesChecked && result.AreHistoriesChecked
		merged.ReadBackCount += result.ReadBackCount
		merged.IsReadBackComplete = merged.IsReadBackComplete && result.IsReadBackComplete
		merged.Warnings = append(merged.Warnings, result.Warnings...)
	}
	slices.Sort(merged.Warnings)
	merged.Warnings = slices.Compact(merged.Warnings)
	return merged, nil
}
