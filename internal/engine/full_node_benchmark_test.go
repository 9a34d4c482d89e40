//go:build linux

package engine

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"syncset/internal/core/protocol"
	"syncset/internal/tools/bench"
)

var benchmarkTemplateDirectory = flag.String("engine.template", "", "directory in which BenchmarkFullNode keeps its filled copy for later runs")

// BenchmarkFullNode fills one copy, and gives -engine.copies copies hard links to its tables. Memory, CPU time and the
// number of reads are those of a full node, whose disk would serve the reads that the page cache answers here.
//
//	CGO_ENABLED=0 go test ./internal/engine -run '^$' -bench FullNode -benchtime 1x -timeout 1h -engine.documents 8000000 -engine.copies 375 -engine.memory-mib 2048
func BenchmarkFullNode(b *testing.B) {
	templateDirectory, parcelCount := *benchmarkTemplateDirectory, *benchmarkDocumentCount/documentsPerSlot
	if templateDirectory == "" {
		templateDirectory = b.TempDir()
	}
	stream, err := bench.NewStream(1, int(parcelCount), bench.IDShape(*benchmarkIDShape))
	requireNoError(b, err)
	scanCount := parcelCount * scansPerSlot
	if _, err := os.Stat(filepath.Join(templateDirectory, "copy1.manifest")); errors.Is(err, os.ErrNotExist) {
		p := &benchmarkPrimary{engine: openBenchmarkEngine(b, templateDirectory), copyID: 1, stream: stream}
		p.engine.CreateCopy(1, 1)
		p.applyEntries(protocol.Entry{Operation: protocol.OperationClosePartition})
		p.writeScans(0, scanCount, 2*scanCount/(2**benchmarkPartitionCount+1))
		p.engine.waitUntilIdle()
		requireNoError(b, p.engine.Close())
	}
	directory := linkCopies(b, templateDirectory)

	startTime := time.Now()
	e := openBenchmarkEngine(b, directory)
	b.ReportMetric(time.Since(startTime).Seconds(), "open-s")
	for loadedSize, changeTime := int64(0), time.Now(); time.Since(changeTime) < 2*time.Second; time.Sleep(50 * time.Millisecond) {
		if size := e.GetTableStats().LoadedFilterSize; size != loadedSize {
			loadedSize, changeTime = size, time.Now()
			b.ReportMetric(time.Since(startTime).Seconds(), "filters-loaded-s")
		}
	}
	measureColdReads(e, stream, scanCount)

	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	stats := e.GetTableStats()
	b.ReportMetric(float64(e.GetStoredSize(1)**benchmarkCopyCount)/1e12, "TB")
	b.ReportMetric(float64(stats.TableCount), "tables")
	b.ReportMetric(float64(stats.RoutingFilterSize>>20), "routing-filters-MiB")
	b.ReportMetric(float64(stats.LoadedFilterSize>>20), "loaded-filters-MiB")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "live-heap-MiB")
	b.ReportMetric(readProcessCounter(b, "status", "VmHWM")/1024, "peak-rss-MiB")
}

// linkCopies returns the directory of an engine whose copies all have the contents of the one in templateDirectory.
func linkCopies(b *testing.B, templateDirectory string) string {
	directory := b.TempDir()
	empty := openBenchmarkEngine(b, directory)
	for copyID := range *benchmarkCopyCount {
		empty.CreateCopy(1, copyID+1)
	}
	requireNoError(b, empty.Close())
	paths, err := filepath.Glob(filepath.Join(templateDirectory, "copy1*"))
	requireNoError(b, err)
	for copyID := range *benchmarkCopyCount {
		for _, path := range paths {
			requireNoError(b, os.Link(path, filepath.Join(directory, strings.Replace(filepath.Base(path), "copy1", fmt.Sprint("copy", copyID+1), 1))))
		}
	}
	return directory
}

func measureColdReads(e *benchmarkEngine, stream *bench.Stream, scanCount uint64) {
	var oldKeys, newKeys []protocol.Key
	for range *benchmarkReadCount {
		scanIndex := rand.Uint64N(scanCount * 3 / 4)
		for write := range stream.IterateWrites(scanIndex, scanIndex+1) {
			if write.Version == 0 && !write.IsRepeated {
				oldKeys = append(oldKeys, protocol.NewKey(write.Routing, write.ID))
			}
		}
		routing, _ := stream.GetHistory(2*scanCount+rand.Uint64N(100*scanCount), 0)
		newKeys = append(newKeys, protocol.NewKey(string(routing), fmt.Sprint(rand.Uint64())))
	}
	lookUpKey := func(copyID protocol.CopyID, key protocol.Key) (isCorrect bool, err error) {
		documents, err := e.LookupBounded(copyID, []protocol.Write{{Action: protocol.ActionCreate, Key: key}})
		return err == nil && !documents[0].IsLive, err
	}
	e.measureKeys("late-create", oldKeys, func(copyID protocol.CopyID, key protocol.Key) (bool, error) { return lookUpKey(copyID, key+"-late") })
	e.measureKeys("create", newKeys, lookUpKey)
	e.measureKeys("get", oldKeys, func(copyID protocol.CopyID, key protocol.Key) (bool, error) {
		result, err := e.ReadBounded(copyID, &protocol.Read{Keys: []protocol.Key{key}})
		return err == nil && result.Documents[0].IsLive, err
	})
	e.measureKeys("history", oldKeys, func(copyID protocol.CopyID, key protocol.Key) (bool, error) {
		result, err := e.ReadBounded(copyID, &protocol.Read{Kind: protocol.ReadSearch, Routing: key.GetRouting(), Limit: 100})
		return result.TotalCount > 0, err
	})
}

// measureKeys reads each key in a random copy, in two passes. It reports the second, without the background work of other threads.
func (e *benchmarkEngine) measureKeys(name string, keys []protocol.Key, read func(protocol.CopyID, protocol.Key) (isCorrect bool, err error)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ioFile := fmt.Sprintf("task/%d/io", unix.Gettid())
	for range 2 {
		var start, end unix.Timespec
		readCount, readSize := readProcessCounter(e.b, ioFile, "syscr"), readProcessCounter(e.b, ioFile, "rchar")
		requireNoError(e.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
		for _, key := range keys {
			if isCorrect, err := read(1+rand.Uint64N(*benchmarkCopyCount), key); !isCorrect {
				e.b.Fatalf("%s of key %q has a wrong result, and error %v", name, key, err)
			}
		}
		requireNoError(e.b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
		e.b.ReportMetric(float64(end.Nano()-start.Nano())/1e3/float64(len(keys)), "us/"+name)
		e.b.ReportMetric((readProcessCounter(e.b, ioFile, "syscr")-readCount)/float64(len(keys)), "reads/"+name)
		e.b.ReportMetric((readProcessCounter(e.b, ioFile, "rchar")-readSize)/float64(len(keys)), "read-B/"+name)
	}
}
