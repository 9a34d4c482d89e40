package devcluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"syncset/internal/timeutil"
)

const evictionInterval = time.Second

// ColdTables are the paths of tables that a benchmark keeps out of the page cache. They stand for the old data of
// a node whose disk is far larger than its memory. Later tables stay cached, like its recent data.
type ColdTables []string

// AddNode adds the present tables of the node in dataDirectory.
func (c *ColdTables) AddNode(dataDirectory string) error {
	tables, err := fs.Glob(os.DirFS(dataDirectory), "engine/*.sst")
	for _, table := range tables {
		*c = append(*c, filepath.Join(dataDirectory, table))
	}
	return err
}

// EvictOnce removes the tables from the page cache.
func (c *ColdTables) EvictOnce() error {
	for _, path := range *c {
		if err := evictFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // A merge has replaced the table.
			return err
		}
	}
	return nil
}

// EvictPeriodically calls EvictOnce after every evictionInterval, until that fails or ctx ends.
func (c *ColdTables) EvictPeriodically(ctx context.Context) (err error) {
	for err == nil && timeutil.SleepFor(ctx, evictionInterval) {
		err = c.EvictOnce()
	}
	return err
}
