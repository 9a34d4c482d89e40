//go:build linux

package engine

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"syncset/internal/core/protocol"
)

var (
	benchmarkWriteCount      = flag.Int("engine.writes", 2_000_000, "number of writes in BenchmarkParcelWorkload")
	benchmarkCopyCount       = flag.Int("engine.copies", 6, "number of copies in BenchmarkParcelWorkload")
	benchmarkDocumentSize    = flag.Int("engine.document-size", 300, "document size in BenchmarkParcelWorkload")
	benchmarkIsPrimary       = flag.Bool("engine.primary", false, "look up each create first in BenchmarkParcelWorkload, and log the time")
	benchmarkMemoryMiB       = flag.Int64("engine.memory-mib", DefaultMemoryBudget>>20, "Options.MemoryBudget in BenchmarkParcelWorkload")
	benchmarkReopenMemoryMiB = flag.Int64("engine.reopen-memory-mib", 0, "replaces -engine.memory-mib after reopening, to imitate more data")
)

const (
	scansPerParcel = 10
	// stateWriteInterval makes every fifth write replace a parcel's state document.
	stateWriteInterval = 5
	benchmarkBatchSize = 16
	// phaseCount divides the writes for logging the time of their lookups.
	phaseCount = 10
)

// parcelWorkload generates scans and states. Scan n of a parcel comes n tenths into the parcel's
// lifetime, which is a fifth of the run, so that a history spans many flushes.
type parcelWorkload struct {
	random *rand.Rand
	// stride is the number of parcels that start between two scans of one parcel.
	stride, scanCount uint64
	seqNos            []uint64
	hasState          []bool
}

func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func appendPadded(buffer []byte, value uint64) []byte {
	return strconv.AppendUint(buffer, 1e11+value%9e11, 10)
}

// formatParcel gives distinct parcels distinct, scattered ids: the factor is coprime to the modulus.
func formatParcel(parcel uint64) []byte {
	return appendPadded(append(make([]byte, 0, 16), "PK"...), parcel*55_623_058_987)
}

func (w *parcelWorkload) getParcel(scan uint64) uint64 {
	return scan/scansPerParcel + (scansPerParcel-1-scan%scansPerParcel)*w.stride
}

// getCopyID puts scans and states in separate copies, as separate indices do.
func (w *parcelWorkload) getCopyID(parcel uint64, isState bool) protocol.CopyID {
	copyID := 1 + mixBits(^parcel)%uint64(len(w.seqNos)/2)*2
	if isState {
		copyID++
	}
	return copyID
}

func (w *parcelWorkload) getScanKey(scan uint64) protocol.Key {
	return protocol.NewKey(formatParcel(w.getParcel(scan)), appendPadded(append(make([]byte, 0, 20), "scan-"...), scan))
}

func (w *parcelWorkload) appendSource(source []byte, key protocol.Key) []byte {
	start, bits := len(source), w.random.Uint64()
	source = append(append(source, `{"parcel":"`...), key.GetRouting()...)
	source = appendPadded(append(source, `","time":`...), w.scanCount*7)
	source = append(append(source, `,"event":"`...), []string{"arrived", "sorted", "loaded", "departed"}[bits&3]...)
	source = strconv.AppendUint(append(source, `","depot":"depot-`...), bits>>2&255, 10)
	source = strconv.AppendUint(append(source, `","scanner":"handheld-`...), bits>>10&0xffff, 10)
	source = strconv.AppendUint(append(source, `","location":{"lat":52.`...), bits>>26&0xfffff, 10)
	source = strconv.AppendUint(append(source, `,"lon":13.`...), bits>>44, 10)
	source = append(source, `},"service":"standard","signature_required":false,"notes":"`...)
	for len(source)-start < *benchmarkDocumentSize-20 {
		bits = w.random.Uint64()
		source = append(source, []string{"conveyor belt ", "label checked ", "weight in grams ", "loading door "}[bits&3]...)
		source = append(strconv.AppendUint(source, bits>>2&0xfff, 16), ' ')
	}
	return append(source, `"}`...)
}

// generateWrites generates writeCount writes and passes them to consume in per-copy batches.
func (w *parcelWorkload) generateWrites(writeCount int, consume func(protocol.CopyID, []protocol.Entry)) {
	batches, sources := make([][]protocol.Entry, len(w.seqNos)), make([][]byte, len(w.seqNos))
	w.hasState = make([]bool, w.getParcel(0)+uint64(writeCount/scansPerParcel))
	for i := range writeCount {
		parcel, isState := w.getParcel(w.scanCount), i%stateWriteInterval == 0
		entry := protocol.Entry{Operation: protocol.OperationCreate, HasRouting: !isState, Version: 1}
		if isState {
			parcel = w.getParcel(w.scanCount - min(w.scanCount, w.random.Uint64N(scansPerParcel)))
			entry.Key, entry.Operation, entry.Version = protocol.NewKey(nil, formatParcel(parcel)), protocol.OperationReplace, w.scanCount
			if !w.hasState[parcel] {
				entry.Operation, w.hasState[parcel] = protocol.OperationCreate, true
			}
		} else {
			entry.Key = w.getScanKey(w.scanCount)
			w.scanCount++
		}
		index := w.getCopyID(parcel, isState) - 1
		w.seqNos[index]++
		start := len(sources[index])
		sources[index] = w.appendSource(sources[index], entry.Key)
		entry.Position, entry.Source = protocol.Position{Term: 1, SeqNo: w.seqNos[index]}, sources[index][start:]
		if batches[index] = append(batches[index], entry); len(batches[index]) == benchmarkBatchSize {
			consume(index+1, batches[index])
			batches[index], sources[index] = batches[index][:0], sources[index][:0]
		}
	}
	for index, batch := range batches {
		consume(uint64(index+1), batch)
	}
}

// measureCPU returns the process's CPU microseconds per operation during run.
func measureCPU(operationCount int, run func()) float64 {
	var before, after syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
	run()
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e3 / float64(operationCount)
}

func readProcessCounter(b *testing.B, file, name string) float64 {
	text, err := os.ReadFile("/proc/self/" + file)
	requireNoError(b, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(text)[1]), 64)
	requireNoError(b, err)
	return value
}

// BenchmarkParcelWorkload loads a fresh engine on the real file system and then reads from it. It
// reports process CPU per operation, with background work and without the generator's share.
//
//	go test ./internal/engine -run '^$' -bench ParcelWorkload -benchtime 1x -engine.writes 20000000
func BenchmarkParcelWorkload(b *testing.B) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(900 << 20))
	options := Options{
		Directory: b.TempDir(), MemoryBudget: *benchmarkMemoryMiB << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { panic(err) },
	}
	e, _, err := Open(options)
	requireNoError(b, err)
	defer e.Close()
	newWorkload := func() *parcelWorkload {
		return &parcelWorkload{
			random: rand.New(rand.NewPCG(rand.Uint64(), 0)), seqNos: make([]uint64, *benchmarkCopyCount),
			stride: uint64(*benchmarkWriteCount/scansPerParcel/scansPerParcel/5) + 1,
		}
	}
	w := newWorkload()
	for index := range w.seqNos {
		e.CreateCopy(uint64(index+1), uint64(index+1))
	}
	benchmarkWrites(b, e, w, measureCPU(500_000, func() {
		newWorkload().generateWrites(500_000, func(protocol.CopyID, []protocol.Entry) {})
	}))
	benchmarkReads(b, e, w, "")
	b.ReportMetric(readProcessCounter(b, "status", "VmHWM")/1024, "peak-rss-MiB")
	requireNoError(b, e.Close())
	options.MemoryBudget = cmp.Or(*benchmarkReopenMemoryMiB, *benchmarkMemoryMiB) << 20
	start := time.Now()
	reopened, _, err := Open(options)
	requireNoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	benchmarkReads(b, reopened, w, "-reopened")
	requireNoError(b, reopened.Close())
}

func newEmptyHistoryRead(parcel uint64) *protocol.Read {
	routing := formatParcel(parcel)
	routing[len(routing)-1] = 'x'
	return &protocol.Read{Kind: protocol.ReadSearch, Routing: string(routing), Limit: 100}
}

// lookupTimer does a primary's reads during the writes. Its fields cover the current phase.
type lookupTimer struct {
	writeCount, createCount int
	duration                time.Duration
}

// lookUpCreates looks up a batch of scans, and reads one absent parcel's history.
func (t *lookupTimer) lookUpCreates(b *testing.B, e *Engine, copyID protocol.CopyID, entries []protocol.Entry) {
	if len(entries) > 0 && entries[0].HasRouting {
		writes := make([]protocol.Write, len(entries))
		for i := range entries {
			writes[i] = protocol.Write{Action: protocol.ActionCreate, Key: entries[i].Key}
		}
		start := time.Now()
		_, lookupError := e.Lookup(copyID, writes)
		t.createCount, t.duration = t.createCount+len(writes), t.duration+time.Since(start)
		_, readError := e.Read(copyID, newEmptyHistoryRead(entries[0].SeqNo))
		if err := errors.Join(lookupError, readError); err != nil {
			b.Fatal(err)
		}
	}
	if t.writeCount += len(entries); t.writeCount > *benchmarkWriteCount/phaseCount-benchmarkBatchSize {
		fmt.Fprintf(os.Stderr, "%.1f us per lookup in the latest %d writes\n", t.duration.Seconds()*1e6/float64(t.createCount), t.writeCount)
		*t = lookupTimer{}
	}
}

func benchmarkWrites(b *testing.B, e *Engine, w *parcelWorkload, generatorCost float64) {
	var longestStall, longestApply time.Duration
	var primary lookupTimer
	writtenBefore := readProcessCounter(b, "io", "wchar")
	applyBatch := func(copyID protocol.CopyID, entries []protocol.Entry) {
		for start := time.Now(); e.GetPressure() != PressureNone; longestStall = max(longestStall, time.Since(start)) {
			time.Sleep(time.Millisecond)
		}
		if *benchmarkIsPrimary {
			primary.lookUpCreates(b, e, copyID, entries)
		}
		start := time.Now()
		e.Apply(copyID, entries)
		longestApply = max(longestApply, time.Since(start))
	}
	start := time.Now()
	cost := measureCPU(*benchmarkWriteCount, func() {
		w.generateWrites(*benchmarkWriteCount, applyBatch)
		b.ReportMetric(float64(*benchmarkWriteCount)/time.Since(start).Seconds(), "writes/s")
		e.RequestFlush()
		for previous, written := -1.0, 0.0; previous != written; time.Sleep(time.Second) {
			previous, written = written, readProcessCounter(b, "io", "wchar")
		}
	})
	var diskSize float64
	for index := range w.seqNos {
		_, size := e.GetCopyStats(uint64(index + 1))
		diskSize += float64(size)
	}
	b.ReportMetric(cost-generatorCost, "us/write")
	b.ReportMetric(diskSize/float64(*benchmarkWriteCount), "disk-B/write")
	b.ReportMetric((readProcessCounter(b, "io", "wchar")-writtenBefore)/float64(*benchmarkWriteCount), "written-B/write")
	b.ReportMetric(longestStall.Seconds()*1e3, "max-stall-ms")
	b.ReportMetric(longestApply.Seconds()*1e3, "max-apply-ms")
}

// benchmarkReads reports the CPU time and the bytes read from files, under names that end with nameSuffix.
func benchmarkReads(b *testing.B, e *Engine, w *parcelWorkload, nameSuffix string) {
	readCount := 60_000 * 300 / max(*benchmarkDocumentSize/4, 300)
	firstComplete, completeCount := scansPerParcel*w.stride, w.scanCount/scansPerParcel-scansPerParcel*w.stride
	zipf := rand.NewZipf(w.random, 1.01, 1, completeCount-1)
	measureReads := func(name string, batchSize int, prepareRead func(index uint64) func()) {
		reads := make([]func(), readCount/batchSize)
		for i := range reads {
			reads[i] = prepareRead(uint64(i))
		}
		runAll := func(reads []func()) {
			for _, read := range reads {
				read()
			}
		}
		runAll(reads[:len(reads)/2]) // Warms the caches.
		readBefore := readProcessCounter(b, "io", "rchar")
		b.ReportMetric(measureCPU(readCount/2, func() { runAll(reads[len(reads)/2:]) }), "us/"+name+nameSuffix)
		b.ReportMetric((readProcessCounter(b, "io", "rchar")-readBefore)/float64(readCount/2), "read-B/"+name+nameSuffix)
	}
	prepareRead := func(copyID protocol.CopyID, read *protocol.Read, expectedCount int) func() {
		return func() {
			result, err := e.Read(copyID, read)
			if err != nil || len(result.Documents) != expectedCount || expectedCount > 0 && !result.Documents[0].IsLive {
				b.Fatalf("read %+v returned %d documents and error %v, expected %d", read, len(result.Documents), err, expectedCount)
			}
		}
	}
	prepareHistory := func(parcel uint64, expectedCount int) func() {
		read := &protocol.Read{Kind: protocol.ReadSearch, Routing: string(formatParcel(parcel)), Limit: 100}
		return prepareRead(w.getCopyID(parcel, false), read, expectedCount)
	}
	for _, batchSize := range []int{1, benchmarkBatchSize} {
		measureReads(fmt.Sprintf("absent-lookup-%d", batchSize), batchSize, func(uint64) func() {
			// The new scans belong to parcels that the copy already has.
			var writes []protocol.Write
			copyID := w.getCopyID(w.random.Uint64(), false)
			for len(writes) < batchSize {
				if scan := w.scanCount + w.random.Uint64N(scansPerParcel*w.stride); w.getCopyID(w.getParcel(scan), false) == copyID {
					writes = append(writes, protocol.Write{Action: protocol.ActionCreate, Key: w.getScanKey(scan)})
				}
			}
			return func() {
				documents, err := e.Lookup(copyID, writes)
				if err != nil || slices.ContainsFunc(documents, func(document protocol.Document) bool { return document.IsStored() }) {
					b.Fatalf("Lookup of absent keys returned %+v and error %v", documents, err)
				}
			}
		})
	}
	measureReads("get", 1, func(uint64) func() {
		scan := w.random.Uint64N(w.scanCount)
		return prepareRead(w.getCopyID(w.getParcel(scan), false), &protocol.Read{Keys: []protocol.Key{w.getScanKey(scan)}}, 1)
	})
	measureReads("state-get", 1, func(uint64) func() {
		parcel := firstComplete + w.random.Uint64N(completeCount)
		for !w.hasState[parcel] {
			parcel++
		}
		return prepareRead(w.getCopyID(parcel, true), &protocol.Read{Keys: []protocol.Key{protocol.NewKey(nil, formatParcel(parcel))}}, 1)
	})
	measureReads("history", 1, func(uint64) func() {
		return prepareHistory(firstComplete+w.random.Uint64N(completeCount), scansPerParcel)
	})
	measureReads("history-zipf", 1, func(uint64) func() {
		return prepareHistory(firstComplete+completeCount-1-zipf.Uint64(), scansPerParcel)
	})
	measureReads("history-empty", 1, func(index uint64) func() {
		return prepareRead(w.getCopyID(index, false), newEmptyHistoryRead(index), 0)
	})
}
