package transfer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/klauspost/compress/gzip"

	"syncset/internal/datadir"
)

var descriptorPattern = regexp.MustCompile(`^/(dev/std(out|err)|(dev|proc/[^/]+)/fd/\d+)$`)

// findStandardStream returns os.Stdout or os.Stderr if it is the file of info, and otherwise nil.
func findStandardStream(info fs.FileInfo) *os.File {
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); err == nil && os.SameFile(info, streamInfo) {
			return stream
		}
	}
	return nil
}

// ExportFile is Export to a file, as described by WriteFile.
func ExportFile(ctx context.Context, options Options, path string) (documentCount int, err error) {
	err = WriteFile(path, func(output io.Writer) (err error) {
		documentCount, err = Export(ctx, options, output)
		return err
	})
	return documentCount, err
}

// WriteFile passes path to writeContent, gzip-compressed if it ends in ".gz". A regular file is replaced
// only by complete, synced content.
func WriteFile(path string, writeContent func(io.Writer) error) error {
	return writeOutputFile(path, func(file *os.File) error {
		if !strings.HasSuffix(path, ".gz") {
			return writeContent(file)
		}
		compressor := gzip.NewWriter(file)
		if err := writeContent(compressor); err != nil {
			return err // Without its trailer, the stream does not decompress.
		}
		return compressor.Close()
	})
}

func writeOutputFile(path string, writeContent func(*os.File) error) error {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case descriptorPattern.MatchString(path) && findStandardStream(info) != nil:
		// Opening the path again would leave the stream's offset behind, so its next write would overwrite the content.
		return writeContent(findStandardStream(info))
	case !info.Mode().IsRegular() || descriptorPattern.MatchString(path): // A rename would replace the pipe, device or redirected file.
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(writeContent(file), file.Close())
	default:
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*.partial")
	if err != nil {
		return fmt.Errorf("create %s: %w", path, errors.Unwrap(err))
	}
	defer os.Remove(file.Name())
	if err := writeContent(file); err != nil {
		return errors.Join(err, file.Close())
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return datadir.Sync(filepath.Dir(path))
}
