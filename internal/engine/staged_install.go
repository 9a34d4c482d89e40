package engine

import (
	"errors"
	"fmt"
	"io"

	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

// ListUnstagedTables returns the tables of manifest that InstallStaged would lack.
func (e *Engine) ListUnstagedTables(copyID protocol.CopyID, manifest *Manifest) ([]TableInfo, error) {
	var infos []TableInfo
	for _, run := range manifest.Runs {
		infos = append(infos, run.Tables...)
	}
	if len(infos) == 0 {
		return nil, nil
	}
	c, _, err := e.beginInstall(copyID)
	if err != nil {
		return nil, err
	}
	defer e.endInstall(c)
	unstaged, err := e.store.ListUnstagedTables(copyID, infos)
	if errors.Is(err, storage.ErrNotStored) {
		return infos, e.commitUpdates(nil) // Only a copy in the catalog keeps its files over a restart.
	}
	return unstaged, err
}

// StageTable stores one table file for InstallStaged, which it keeps over a restart. It is safe for concurrent
// use, and must return before Close is called.
func (e *Engine) StageTable(copyID protocol.CopyID, info TableInfo, input io.Reader) error {
	return e.store.StageTable(copyID, info, input)
}

// InstallStaged is InstallSnapshot for a Snapshot of any shard, whose tables have been staged. The caller may have
// changed the manifest's stamps.
func (e *Engine) InstallStaged(copyID protocol.CopyID, manifest *Manifest, records io.Reader) (protocol.Position, error) {
	return e.installCopy(copyID, func(update *storage.Update) error {
		if err := manifest.Validate(); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalidSnapshot, err)
		}
		update.State.Summary = manifest.Summary.Clone()
		return e.writeTable(update, func(output *storage.TableWriter) error {
			// The tables stay staged until the download of records has succeeded.
			if err := e.receiveExternalRuns(output, manifest, records); err != nil {
				return err
			}
			return e.addTableRuns(manifest, output.AdoptRun)
		})
	})
}
