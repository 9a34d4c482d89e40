package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/transform"
)

const (
	readBufferSize = 64 << 10
	// maxLineSize allows for the largest document both as _source and, escaped, as _source_text.
	maxLineSize = 64 << 20
)

var (
	gzipMagic      = []byte{0x1f, 0x8b}
	byteOrderMark  = []byte("\uFEFF")
	errLineTooLong = fmt.Errorf("the line exceeds %d bytes", maxLineSize)
)

// lineReader reads the non-blank lines of a text that may be gzip-compressed.
type lineReader struct {
	input *bufio.Reader
	// lineNumber is that of the last line read. Blank lines count.
	lineNumber int
}

func newLineReader(input io.Reader) (*lineReader, error) {
	buffered := bufio.NewReaderSize(input, readBufferSize)
	prefix, err := buffered.Peek(len(gzipMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.Equal(prefix, gzipMagic) {
		if input, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
		buffered = bufio.NewReaderSize(input, readBufferSize)
		prefix, _ = buffered.Peek(len(prefix)) // The gzip reader repeats its error.
	}
	if order := utf16ByteOrders[string(prefix)]; order != nil {
		buffered = bufio.NewReaderSize(transform.NewReader(buffered, utf16Decoder{order: order}), readBufferSize)
	}
	return &lineReader{input: buffered}, nil
}

// peekLines returns up to lineCount following non-blank lines without consuming them. The last may be incomplete.
func (r *lineReader) peekLines(lineCount int) (lines []byte, err error) {
	following, err := r.input.Peek(readBufferSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	for line := range bytes.Lines(following) {
		if lineCount > 0 && len(bytes.TrimSpace(line)) > 0 {
			lines = append(lines, line...)
			lineCount--
		}
	}
	return lines, nil
}

// readLine returns a new slice without surrounding whitespace, or io.EOF after the last line.
// Reading can continue after errLineTooLong.
func (r *lineReader) readLine() ([]byte, error) {
	for {
		r.lineNumber++
		var line []byte
		size, err := 0, bufio.ErrBufferFull
		for errors.Is(err, bufio.ErrBufferFull) {
			var fragment []byte
			fragment, err = r.input.ReadSlice('\n')
			if size += len(fragment); size <= maxLineSize {
				line = append(line, fragment...)
			}
		}
		if err != nil && (size == 0 || !errors.Is(err, io.EOF)) {
			return nil, err
		}
		if size > maxLineSize {
			return nil, errLineTooLong
		}
		// Concatenated files have a byte-order mark after the first line.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, byteOrderMark)); len(line) > 0 {
			return line, nil
		}
	}
}
