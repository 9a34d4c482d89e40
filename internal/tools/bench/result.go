package bench

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	resultFormatVersion = 1
	maxResultSize       = 1 << 30
)

// Annotation is an event on the timeline.
type Annotation struct {
	Seconds float64 `json:"seconds"`
	Text    string  `json:"text"`
}

// Result holds the measurements of one run, or of several merged ones.
type Result struct {
	FormatVersion int `json:"format_version"`
	// Seeds has one element per generator.
	Seeds     []uint64  `json:"seeds"`
	StartTime time.Time `json:"start_time"`
	// Duration extends to the end of the last request.
	Duration        time.Duration `json:"duration_ns"`
	OfferedRate     float64       `json:"offered_rate"`
	ConnectionCount int           `json:"connections"`
	Seconds         []Second      `json:"seconds"`
	Annotations     []Annotation  `json:"annotations"`
	// SendDelays is the part of each latency that passed before the request had a connection.
	SendDelays histogram `json:"send_delays"`
	// Errors counts the failed attempts of surviving nodes' clients by class: connection, timeout,
	// overloaded, unavailable or unknown. ErrorExamples has one message per class.
	Errors        map[string]uint64 `json:"errors"`
	ErrorExamples map[string]string `json:"error_examples"`
	// ServerCPUSeconds is zero if it was not measured.
	ServerCPUSeconds    float64    `json:"server_cpu_seconds"`
	Violations          Violations `json:"violations"`
	AreHistoriesChecked bool       `json:"histories_checked"`
	ReadBackCount       uint64     `json:"read_back"`
	IsReadBackComplete  bool       `json:"read_back_complete"`
	Warnings            []string   `json:"warnings"`
}

// AddAnnotation marks an event at an offset from StartTime.
func (r *Result) AddAnnotation(seconds float64, text string) {
	r.Annotations = append(r.Annotations, Annotation{Seconds: seconds, Text: text})
	slices.SortStableFunc(r.Annotations, func(a, b Annotation) int { return cmp.Compare(a.Seconds, b.Seconds) })
}

func (r *Result) getSecond(index int) Second {
	for len(r.Seconds) <= index {
		r.Seconds = append(r.Seconds, Second{})
	}
	return r.Seconds[index]
}

func (r *Result) addSecond(index int, other Second) {
	second := r.getSecond(index)
	for name, statistics := range other {
		second.getSeries(name).addStatistics(statistics)
	}
	second.compressHistograms()
}

// foldLastSecond adds a final fraction of under 250 ms to the second before it. Alone it would hold
// only the slowest of the last requests, and its p99 would not be comparable.
func (r *Result) foldLastSecond() {
	if last := len(r.Seconds) - 1; last > 0 && r.Duration-time.Duration(last)*time.Second < time.Second/4 {
		r.addSecond(last-1, r.Seconds[last])
		r.Seconds = r.Seconds[:last]
	}
}

// Sum aggregates the named series over the whole run.
func (r *Result) Sum(seriesNames ...string) *Statistics {
	return r.SumRange(0, len(r.Seconds), seriesNames...)
}

// SumRange aggregates the named series over the seconds from first up to but excluding end.
func (r *Result) SumRange(first, end int, seriesNames ...string) *Statistics {
	total := new(Statistics)
	for index := max(0, first); index < min(end, len(r.Seconds)); index++ {
		total.addStatistics(r.Seconds[index].Sum(seriesNames...))
	}
	return total
}

// FindWorstP99 returns the highest p99 of the named series in any one second.
func (r *Result) FindWorstP99(seriesNames ...string) (worst time.Duration) {
	for _, second := range r.Seconds {
		worst = max(worst, second.Sum(seriesNames...).GetPercentile(99))
	}
	return worst
}

// CheckCorrectness returns an error if an answer was incorrect or no operation succeeded.
func (r *Result) CheckCorrectness() error {
	if v := r.Violations; v.Lost+v.Stale+v.Wrong > 0 {
		return fmt.Errorf("%d lost writes, %d stale reads and %d wrong answers, for example:\n%s", v.Lost, v.Stale, v.Wrong, strings.Join(v.Examples, "\n"))
	}
	if r.Sum(AllSeries...).OperationCount == 0 {
		return fmt.Errorf("no operation completed; errors: %q", r.ErrorExamples)
	}
	return nil
}

// WriteFile stores the result as gzip-compressed JSON. The gzip trailer is its checksum.
func (r *Result) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(r), compressor.Close(), file.Close())
}

// ReadResultFile reads a file that Result.WriteFile wrote.
func ReadResultFile(path string) (*Result, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var content []byte
	var result *Result
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(decompressor, maxResultSize))
	}
	if err == nil {
		result, err = parseResult(content)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid bench result file: %w", path, err)
	}
	return result, nil
}

func parseResult(content []byte) (*Result, error) {
	result := new(Result)
	if err := json.Unmarshal(content, result); err != nil {
		return nil, err
	}
	if result.FormatVersion != resultFormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", result.FormatVersion, resultFormatVersion)
	}
	if result.Duration < 0 {
		return nil, fmt.Errorf("duration_ns is %d, expected at least 0", result.Duration)
	}
	for index, second := range result.Seconds {
		if slices.Contains(slices.Collect(maps.Values(second)), nil) {
			return nil, fmt.Errorf("second %d has a null series", index)
		}
	}
	return result, nil
}
