//go:build linux

package engine

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
	"syncset/internal/tools/bench"
)

var (
	benchmarkDocumentCount  = flag.Uint64("engine.documents", 2_000_000, "number of documents in the benchmarks")
	benchmarkCopyCount      = flag.Uint64("engine.copies", 7, "number of copies in BenchmarkLifecycle")
	benchmarkPartitionCount = flag.Uint64("engine.partitions", 16, "partitions per copy in BenchmarkLifecycle; 0 is an index without retention")
	benchmarkIDShape        = flag.String("engine.id-shape", string(bench.IDShapeUUID), "as the flag of syncset bench")
	benchmarkMemoryMiB      = flag.Int64("engine.memory-mib", 512, "the node's memory budget, of which the engine gets 55%")
	benchmarkDocumentSize   = flag.Int("engine.document-size", 2000, "bytes per document in BenchmarkDeletes")
	benchmarkReadCount      = flag.Int("engine.reads", 100_000, "operations per measurement of reads")
)

const (
	benchmarkBatchSize = 256
	// The fill lasts 90 days, in which each slot has 18 parcels of 20 scans and one state.
	scansPerSlot, documentsPerSlot = 18 * 20, 18 * 21
	tenthCount                     = 10
)

// countingFS counts the reads that reach the disk, while isCounting is set and one goroutine reads.
type countingFS struct {
	vfs.FS
	isCounting    atomic.Bool
	diskReadCount atomic.Int64
}

type countingFile struct {
	vfs.File
	owner *countingFS
}

func (c *countingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return countingFile{file, c}, nil
}

func (f countingFile) ReadAt(data []byte, offset int64) (int, error) {
	if f.owner.isCounting.Load() {
		defer func(blockCount int64) { f.owner.diskReadCount.Add(min(getUsage().Inblock-blockCount, 1)) }(getUsage().Inblock)
	}
	return f.File.ReadAt(data, offset)
}

func getUsage() (usage syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return usage
}

// measureCPU returns the process's CPU microseconds during run.
func measureCPU(run func()) float64 {
	before := getUsage()
	run()
	after := getUsage()
	return float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano()) / 1e3
}

func readProcessCounter(b *testing.B, file, name string) float64 {
	text, err := os.ReadFile("/proc/self/" + file)
	requireNoError(b, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(text)[1]), 64)
	requireNoError(b, err)
	return value
}

// benchmarkEngine is an engine on the real file system, with a node's memory limits.
type benchmarkEngine struct {
	*Engine
	b          *testing.B
	fileSystem *countingFS
	// longestStall is the longest wait for PressureNone, in nanoseconds.
	longestStall atomic.Int64
}

func openBenchmarkEngine(b *testing.B, directory string) *benchmarkEngine {
	previousLimit := debug.SetMemoryLimit(max(*benchmarkMemoryMiB-48, min(*benchmarkMemoryMiB, 128)) << 20)
	e := &benchmarkEngine{b: b, fileSystem: &countingFS{FS: vfs.Default}}
	var err error
	e.Engine, _, err = Open(Options{
		FS: e.fileSystem, Directory: directory, MemoryBudget: *benchmarkMemoryMiB << 20 * 55 / 100,
		Logger: slog.Default(), OnFailure: func(err error) { panic(err) },
	})
	requireNoError(b, err)
	b.Cleanup(func() { debug.SetMemoryLimit(previousLimit); _ = e.Close() })
	return e
}

// waitUntilIdle flushes the buffers, and waits for the merges that are due.
func (e *benchmarkEngine) waitUntilIdle() {
	e.RequestFlush()
	for idleCount := 0; idleCount < 20; time.Sleep(50 * time.Millisecond) {
		if idleCount++; e.GetBackgroundCount() > 0 {
			idleCount = 0
		}
	}
}

func (e *benchmarkEngine) measureDirectory() (size float64, fileCount int) {
	files, err := os.ReadDir(e.options.Directory)
	requireNoError(e.b, err)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += float64(info.Size())
		}
	}
	return size, len(files)
}

// benchmarkPrimary looks up, evaluates and applies the writes of one copy.
type benchmarkPrimary struct {
	engine            *benchmarkEngine
	copyID            protocol.CopyID
	stream            *bench.Stream
	seqNo, closeSeqNo uint64
	entries           []protocol.Entry
}

func (p *benchmarkPrimary) applyEntries(entries ...protocol.Entry) {
	for i := range entries {
		p.seqNo++
		if entries[i].Position = (protocol.Position{Term: 1, SeqNo: p.seqNo}); entries[i].Operation == protocol.OperationClosePartition {
			p.closeSeqNo = p.seqNo
		}
	}
	p.engine.Apply(p.copyID, entries)
}

// executeWrites needs distinct keys.
func (p *benchmarkPrimary) executeWrites(writes []protocol.Write) {
	e := p.engine
	for start := time.Now(); e.GetPressure() != PressureNone; e.longestStall.Store(max(e.longestStall.Load(), int64(time.Since(start)))) {
		time.Sleep(time.Millisecond)
	}
	stored, err := e.Lookup(p.copyID, writes)
	if err != nil {
		panic(err)
	}
	p.entries = p.entries[:0]
	for i := range writes {
		if _, entry, hasEntry := document.Evaluate(&writes[i], &stored[i], nil); hasEntry {
			if stored[i].IsLive && stored[i].SeqNo <= p.closeSeqNo {
				entry.TargetSeqNo = stored[i].SeqNo
			}
			p.entries = append(p.entries, entry)
		}
	}
	p.applyEntries(p.entries...)
}

// generateBatches passes the writes of a range of scans to consume, which must not retain them.
func (p *benchmarkPrimary) generateBatches(firstScan, endScan uint64, consume func([]protocol.Write)) (writeCount int) {
	var writes []protocol.Write
	var memory []byte
	for next := range p.stream.IterateWrites(firstScan, endScan) {
		if len(writes) == benchmarkBatchSize || next.IsRepeated { // The original can be in the batch.
			consume(writes)
			writes, memory = writes[:0], memory[:0]
		}
		keyStart := len(memory)
		memory = append(protocol.AppendKey(memory, next.Routing, next.ID), next.Source...)
		sourceStart := len(memory) - len(next.Source)
		write := protocol.Write{
			Action: protocol.ActionCreate, Flags: protocol.FlagHasRouting, Key: protocol.ViewKey(memory[keyStart:sourceStart]), Source: memory[sourceStart:],
		}
		if next.Version > 0 {
			write.Action, write.Condition, write.Version = protocol.ActionIndex, protocol.ConditionExternal, next.Version
		}
		writes, writeCount = append(writes, write), writeCount+1
	}
	consume(writes)
	return writeCount
}

// writeScans closes a partition after every partitionLength scans.
func (p *benchmarkPrimary) writeScans(firstScan, endScan, partitionLength uint64) (writeCount int) {
	for firstScan < endScan {
		end := min(endScan, (firstScan/partitionLength+1)*partitionLength)
		if writeCount += p.generateBatches(firstScan, end, p.executeWrites); end%partitionLength == 0 {
			p.applyEntries(protocol.Entry{Operation: protocol.OperationClosePartition})
		}
		firstScan = end
	}
	return writeCount
}

// BenchmarkLifecycle fills an engine with 90 days of the workload "lifecycle", as the primary of all its
// copies, and then reads from it. Times are process CPU. Limit the page cache with a memory cgroup.
//
//	CGO_ENABLED=0 go test ./internal/engine -run '^$' -bench Lifecycle -benchtime 1x -timeout 1h -engine.documents 300000000
func BenchmarkLifecycle(b *testing.B) {
	directory, parcelCount := b.TempDir(), *benchmarkDocumentCount / *benchmarkCopyCount / documentsPerSlot
	e, scanCount := openBenchmarkEngine(b, directory), parcelCount*scansPerSlot
	var primaries []*benchmarkPrimary
	// The copies share a stream, whose memory would otherwise count against the budget many times.
	stream, err := bench.NewStream(rand.Uint64(), int(parcelCount), bench.IDShape(*benchmarkIDShape))
	requireNoError(b, err)
	for copyID := range *benchmarkCopyCount {
		primaries = append(primaries, &benchmarkPrimary{engine: e, copyID: copyID + 1, stream: stream})
		e.CreateCopy(copyID+1, copyID+1)
	}
	partitionLength := scanCount + 1
	if *benchmarkPartitionCount > 0 {
		partitionLength = 2 * scanCount / (2**benchmarkPartitionCount + 1) // The open partition ends half full.
		for _, p := range primaries {
			p.applyEntries(protocol.Entry{Operation: protocol.OperationClosePartition})
		}
	}
	benchmarkFill(e, primaries, scanCount, partitionLength)
	benchmarkReads(e, primaries, scanCount)
	b.ReportMetric(readProcessCounter(b, "status", "VmHWM")/1024, "peak-rss-MiB")
	openFiles, _ := os.ReadDir("/proc/self/fd")
	b.ReportMetric(float64(len(openFiles)), "open-files")

	requireNoError(b, e.Close())
	start := time.Now()
	reopened := openBenchmarkEngine(b, directory)
	b.ReportMetric(time.Since(start).Seconds()*1e3, "open-ms")
	if summary := reopened.GetSummary(1); len(summary.Closed) > 1 {
		_, fileCount := reopened.measureDirectory()
		for _, p := range primaries {
			p.engine, summary = reopened, reopened.GetSummary(p.copyID)
			p.applyEntries(protocol.Entry{Operation: protocol.OperationExpirePartitions, TargetSeqNo: summary.Closed[1].CloseSeqNo})
		}
		start = time.Now()
		for previous, lastChange := fileCount, start; time.Since(lastChange) < 3*time.Second; time.Sleep(10 * time.Millisecond) {
			if _, fileCount = reopened.measureDirectory(); fileCount != previous {
				previous, lastChange = fileCount, time.Now()
				b.ReportMetric(lastChange.Sub(start).Seconds(), "expiry-s")
			}
		}
	}
}

func benchmarkFill(e *benchmarkEngine, primaries []*benchmarkPrimary, scanCount, partitionLength uint64) {
	b, writtenSize := e.b, readProcessCounter(e.b, "io", "wchar")
	var totalCount, totalCPU float64
	for tenth := range uint64(tenthCount) {
		var writeCount atomic.Int64
		start := time.Now()
		cpu := measureCPU(func() {
			var writers sync.WaitGroup
			for _, p := range primaries {
				writers.Go(func() {
					writeCount.Add(int64(p.writeScans(scanCount*tenth/tenthCount, scanCount*(tenth+1)/tenthCount, partitionLength)))
				})
			}
			writers.Wait()
		})
		count := float64(writeCount.Load())
		totalCount, totalCPU = totalCount+count, totalCPU+cpu
		fmt.Fprintf(os.Stderr, "tenth %d: %.0f writes/s, %.1f us per write\n", tenth+1, count/time.Since(start).Seconds(), cpu/count)
	}
	totalCPU += measureCPU(e.waitUntilIdle)
	var documentCount uint64
	for _, p := range primaries {
		documentCount += e.GetSummary(p.copyID).DocumentCount
	}
	// The first parcel of each slot is incomplete, and adds a state.
	if expected := uint64(len(primaries)) * scanCount / scansPerSlot * documentsPerSlot; documentCount < expected || documentCount > expected+expected/300 {
		b.Fatalf("documentCount=%d, expected slightly more than %d", documentCount, expected)
	}
	storedSize, fileCount := e.measureDirectory()
	b.ReportMetric(totalCPU/totalCount, "us/write")
	b.ReportMetric((readProcessCounter(b, "io", "wchar")-writtenSize)/totalCount, "written-B/write")
	b.ReportMetric(storedSize/totalCount, "stored-B/write")
	b.ReportMetric(storedSize/float64(documentCount), "stored-B/document")
	b.ReportMetric(float64(fileCount), "files")
	b.ReportMetric(float64(e.longestStall.Load())/1e6, "max-stall-ms")
}

// measureReads runs three passes: to warm the caches, to time, and to count disk reads. A pass gets
// new operations from preparePass, which also returns their number.
func (e *benchmarkEngine) measureReads(name string, preparePass func() (run func(), count int)) {
	for pass := range 3 {
		run, count := preparePass()
		e.fileSystem.isCounting.Store(pass == 2)
		var cpu float64
		pprof.Do(e.lifetime, pprof.Labels("read", name), func(context.Context) { cpu = measureCPU(run) })
		if pass == 1 {
			e.b.ReportMetric(cpu/float64(count), "us/"+name)
		}
		e.b.ReportMetric(float64(e.fileSystem.diskReadCount.Swap(0))/float64(count), "disk-reads/"+name)
	}
	e.fileSystem.isCounting.Store(false)
}

func benchmarkReads(e *benchmarkEngine, primaries []*benchmarkPrimary, scanCount uint64) {
	e.measureReads("history", func() (func(), int) {
		return func() {
			for range *benchmarkReadCount {
				p := primaries[rand.IntN(len(primaries))]
				routing, expectedCount := p.stream.GetHistory(rand.Uint64N(scanCount), scanCount)
				result, err := e.Read(p.copyID, &protocol.Read{Kind: protocol.ReadSearch, Routing: string(routing), Limit: 100})
				if count := len(result.Documents); err != nil || count != expectedCount && count != expectedCount+1 {
					e.b.Fatalf("history %s has %d documents and error %v, expected %d scans and at most a state", routing, count, err, expectedCount)
				}
			}
		}, *benchmarkReadCount
	})
	// The histories have evicted the recent tables from the page cache. The next scans include the repeated ones.
	nextScan, passLength := scanCount, uint64(*benchmarkReadCount/len(primaries))
	e.measureReads("create-lookup", func() (func(), int) {
		creates, count := make([][]protocol.Write, len(primaries)), 0
		for i, p := range primaries {
			for next := range p.stream.IterateWrites(nextScan, nextScan+passLength) {
				if next.Version == 0 {
					creates[i], count = append(creates[i], protocol.Write{Action: protocol.ActionCreate, Key: protocol.NewKey(next.Routing, next.ID)}), count+1
				}
			}
		}
		nextScan += passLength
		return func() {
			for index := range int(passLength) {
				for i, p := range primaries {
					if _, err := e.Lookup(p.copyID, creates[i][index:index+1]); err != nil {
						e.b.Fatal(err)
					}
				}
			}
		}, int(passLength) * len(primaries)
	})
}

// BenchmarkDeletes writes documents, 100,000 to a routing value, and deletes them all.
//
//	CGO_ENABLED=0 go test ./internal/engine -run '^$' -bench Deletes -benchtime 1x -timeout 1h -engine.documents 100000
func BenchmarkDeletes(b *testing.B) {
	const historyLength = 100_000
	e, random := openBenchmarkEngine(b, b.TempDir()), rand.New(rand.NewPCG(1, 0))
	e.CreateCopy(1, 1)
	p, sources := &benchmarkPrimary{engine: e, copyID: 1}, generateSource(random, 4<<20)
	reportState := func(name string) {
		e.waitUntilIdle()
		size, fileCount := e.measureDirectory()
		b.ReportMetric(size/1e6, name+"-MB")
		b.ReportMetric(float64(fileCount), name+"-files")
		b.ReportMetric(measureCPU(func() {
			_, err := e.Read(1, &protocol.Read{Kind: protocol.ReadSearch, Routing: "0", Limit: 10})
			requireNoError(b, err)
		})/1e3, name+"-history-ms")
	}
	for _, action := range []protocol.Action{protocol.ActionCreate, protocol.ActionDelete} {
		start := time.Now()
		var writes []protocol.Write
		for number := range *benchmarkDocumentCount {
			writes = append(writes, protocol.Write{
				Action: action, Flags: protocol.FlagHasRouting, Source: sources[random.IntN(len(sources)-*benchmarkDocumentSize):][:*benchmarkDocumentSize],
				Key: protocol.NewKey(strconv.FormatUint(number/historyLength, 10), strconv.FormatUint(number, 10)),
			})
			if len(writes) == benchmarkBatchSize || number+1 == *benchmarkDocumentCount {
				p.executeWrites(writes)
				writes = writes[:0]
			}
		}
		name := map[protocol.Action]string{protocol.ActionCreate: "created", protocol.ActionDelete: "deleted"}[action]
		b.ReportMetric(float64(*benchmarkDocumentCount)/time.Since(start).Seconds(), name+"/s")
		reportState(name)
	}
	p.applyEntries(protocol.Entry{Operation: protocol.OperationPurge, Version: p.seqNo})
	reportState("purged")
}
