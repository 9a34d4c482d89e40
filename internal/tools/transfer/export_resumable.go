package transfer

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/klauspost/compress/gzip"
	"github.com/schollz/progressbar/v3"
	"github.com/tidwall/gjson"

	"syncset/internal/datadir"
)

const (
	checkpointInterval = time.Second
	// endOfShard is the position of a shard that is completely exported.
	endOfShard = -1
)

// exportIdentity has the flags that every run with one cursor file must share.
type exportIdentity struct {
	Index  string `json:"index"`
	Slice  string `json:"slice"`
	Query  string `json:"query"`
	Output string `json:"output"`
}

// exportCursor is the content of an export's cursor file.
type exportCursor struct {
	Export exportIdentity `json:"export"`
	// IndexUUIDs has the sourceIndex.history of each index that the export has read, by its name.
	IndexUUIDs map[string]string `json:"index_uuids"`
	// Positions has the next _seq_no by "index uuid/shard number", for the first OutputSize bytes of the partial file.
	Positions  map[string]int64 `json:"positions"`
	OutputSize int64            `json:"output_size"`
	// OutputChecksum is the CRC-32 of those bytes.
	OutputChecksum uint32 `json:"output_checksum"`
	DocumentCount  int    `json:"document_count"`
	IsComplete     bool   `json:"is_complete"`
	// Checksum is the result of computeChecksum. Release 0.5.0 wrote none.
	Checksum uint32 `json:"checksum,omitempty"`
}

// computeChecksum returns the CRC-32 of the other fields.
func (c exportCursor) computeChecksum() uint32 {
	c.Checksum = 0
	content, _ := json.Marshal(c)
	return crc32.ChecksumIEEE(content)
}

// parseExportCursor reports whether content is a cursor as an export wrote it.
func parseExportCursor(content []byte, cursor *exportCursor) (isValid bool) {
	if json.Unmarshal(content, cursor) != nil || cursor.Positions == nil || cursor.IndexUUIDs == nil || cursor.OutputSize < 0 {
		return false
	}
	for _, position := range gjson.GetBytes(content, "positions").ForEach {
		if position.Type != gjson.Number { // json.Unmarshal takes null for zero.
			return false
		}
	}
	return cursor.Checksum == 0 || cursor.Checksum == cursor.computeChecksum()
}

// resumableExport appends to a partial file, which becomes the output once it is complete.
type resumableExport struct {
	cursorPath string
	cursor     exportCursor
	file       *os.File
	// checksum covers the file's content.
	checksum hash.Hash32
	buffer   *bufio.Writer
	// compressor is nil for plain output. Each checkpoint ends a gzip member, so the file can be cut there.
	compressor     *gzip.Writer
	checkpointTime time.Time
}

// ExportResumable is ExportFile for OpenSearch, and continues an interrupted run from cursorPath. The count includes
// the earlier runs. After a complete run it only verifies the output.
func ExportResumable(ctx context.Context, options Options, outputPath, cursorPath string) (documentCount int, err error) {
	if err := validateQuery(options.Query); err != nil {
		return 0, err
	}
	partialPath := outputPath + ".partial"
	if info, err := os.Stat(outputPath); err == nil && !info.Mode().IsRegular() || descriptorPattern.MatchString(outputPath) ||
		isSamePath(cursorPath, outputPath) || isSamePath(cursorPath, partialPath) {
		return 0, fmt.Errorf("--output is %s, expected a regular file other than --cursor-file, with or without .partial", outputPath)
	}
	lock := flock.New(partialPath)
	if isLocked, err := lock.TryLock(); !isLocked {
		return 0, errors.Join(fmt.Errorf("cannot lock %s; another export may be writing it", partialPath), err)
	}
	defer lock.Close()
	defer removeIfEmpty(partialPath)
	x := &resumableExport{cursorPath: cursorPath, checksum: crc32.NewIEEE()}
	if err := x.loadCursor(exportIdentity{options.Index, options.Slice.String(), options.Query, filepath.Base(outputPath)}); err != nil {
		return 0, err
	}
	if x.file, err = os.OpenFile(partialPath, os.O_WRONLY|os.O_APPEND, 0); err != nil {
		return 0, err
	}
	defer x.file.Close()
	if _, size := getRegularFile(x.file); x.cursor.IsComplete && size == 0 && x.cursor.OutputSize > 0 {
		return x.cursor.DocumentCount, x.verifyOutput(outputPath) // An earlier run has renamed the file.
	}
	if err := x.verifyOutput(partialPath); err != nil {
		return 0, err
	}
	if err := errors.Join(x.file.Truncate(x.cursor.OutputSize), datadir.Sync(filepath.Dir(partialPath))); err != nil {
		return 0, err
	}
	if !x.cursor.IsComplete {
		if x.buffer = bufio.NewWriter(io.MultiWriter(x.file, x.checksum)); strings.HasSuffix(outputPath, ".gz") {
			x.compressor, _ = gzip.NewWriterLevel(x.buffer, gzip.BestSpeed)
		}
		if err := x.exportShards(ctx, options); err != nil {
			return 0, fmt.Errorf("the export is incomplete, and the same command continues it once the cause is removed: %w", err)
		}
	}
	if err := os.Rename(partialPath, outputPath); err != nil {
		return 0, err
	}
	return x.cursor.DocumentCount, datadir.Sync(filepath.Dir(outputPath))
}

// isSamePath also compares files that do not exist yet.
func isSamePath(left, right string) bool {
	leftDirectory, leftError := os.Stat(filepath.Dir(left))
	rightDirectory, rightError := os.Stat(filepath.Dir(right))
	return leftError == nil && rightError == nil && os.SameFile(leftDirectory, rightDirectory) && filepath.Base(left) == filepath.Base(right)
}

// verifyOutput requires that path starts with the bytes that the cursor covers, and adds them to x.checksum.
func (x *resumableExport) verifyOutput(path string) error {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		var size int64
		if size, err = io.CopyN(x.checksum, file, x.cursor.OutputSize); errors.Is(err, io.EOF) {
			err = fmt.Errorf("%s has %d bytes, expected at least %d", path, size, x.cursor.OutputSize)
		} else if err == nil && x.checksum.Sum32() != x.cursor.OutputChecksum {
			err = fmt.Errorf("%s differs from what this export has written, perhaps because another export has the same --output", path)
		}
	}
	if err != nil {
		return fmt.Errorf("%w; delete --cursor-file %s to export the slice again", err, x.cursorPath)
	}
	return nil
}

func removeIfEmpty(path string) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		_ = os.Remove(path) // An empty file does no harm.
	}
}

// loadCursor takes a missing or empty file for the start of the export.
func (x *resumableExport) loadCursor(identity exportIdentity) error {
	content, err := os.ReadFile(x.cursorPath)
	switch {
	case errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0:
		x.cursor = exportCursor{Export: identity, IndexUUIDs: map[string]string{}, Positions: map[string]int64{}}
	case err != nil || !parseExportCursor(content, &x.cursor):
		return errors.Join(fmt.Errorf("--cursor-file %s is not a readable and unchanged cursor of an export", x.cursorPath), err)
	case x.cursor.Export != identity:
		return fmt.Errorf("--cursor-file %s belongs to the export %+v, expected %+v; give each export its own file", x.cursorPath, x.cursor.Export, identity)
	}
	return nil
}

func (x *resumableExport) exportShards(ctx context.Context, options Options) error {
	opened, err := openSession(ctx, options)
	if err != nil {
		return err
	}
	defer opened.client.Close()
	reader, err := newSliceReader(ctx, opened, options)
	if err != nil {
		return err
	}
	for _, index := range reader.indices {
		if cmp.Or(x.cursor.IndexUUIDs[index.name], index.history) != index.history {
			return newRecreationError(index.name)
		}
		x.cursor.IndexUUIDs[index.name] = index.history
	}
	bar := newProgressBar(options.Progress, 0, progressbar.OptionSetDescription("documents"))
	defer bar.Close()
	for i, index := range reader.indices {
		for _, shard := range index.shards {
			key := index.uuid + "/" + strconv.Itoa(shard)
			if x.cursor.Positions[key] == endOfShard {
				continue
			}
			err := reader.readShard(ctx, &reader.indices[i], shard, x.cursor.Positions[key], func(hits []gjson.Result, nextSeqNo int64) error {
				_ = bar.Add(len(hits)) // It has no total to exceed.
				x.cursor.Positions[key] = nextSeqNo
				return x.writeHits(hits)
			})
			if err != nil {
				return err
			}
			x.cursor.Positions[key] = endOfShard
		}
	}
	if err := reader.verifyIndices(ctx); err != nil {
		return err
	}
	x.cursor.IsComplete = true
	return x.saveCheckpoint()
}

// writeHits requires that x.cursor.Positions already follow hits.
func (x *resumableExport) writeHits(hits []gjson.Result) error {
	lines, err := formatHits(hits)
	if err != nil {
		return err
	}
	var output io.Writer = x.buffer
	if x.compressor != nil {
		output = x.compressor
	}
	if _, err := output.Write(lines); err != nil {
		return err
	}
	if x.cursor.DocumentCount += len(hits); time.Since(x.checkpointTime) < checkpointInterval {
		return nil
	}
	return x.saveCheckpoint()
}

// saveCheckpoint first syncs the output, so that a power loss cannot keep a position without its documents.
func (x *resumableExport) saveCheckpoint() error {
	if x.compressor != nil {
		if err := x.compressor.Close(); err != nil {
			return err
		}
		x.compressor.Reset(x.buffer)
	}
	if err := errors.Join(x.buffer.Flush(), x.file.Sync()); err != nil {
		return err
	}
	info, err := x.file.Stat()
	if err != nil {
		return err
	}
	x.cursor.OutputSize, x.cursor.OutputChecksum, x.checkpointTime = info.Size(), x.checksum.Sum32(), time.Now()
	x.cursor.Checksum = x.cursor.computeChecksum()
	return writeOutputFile(x.cursorPath, func(file *os.File) error { return json.NewEncoder(file).Encode(x.cursor) })
}
