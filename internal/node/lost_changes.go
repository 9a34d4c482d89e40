package node

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"syncset/internal/core/cluster"
	"syncset/internal/datadir"
)

// lostStateFileName identifies a saved state that the control plane's history lacks. A leader can tell that only
// while it retains the changes since that version. The file has no effect once another state is saved.
const lostStateFileName = "lost-state"

func encodeStateID(state *cluster.State) []byte {
	return fmt.Appendf(nil, "%d %d\n", state.Version, state.CommandID)
}

// recordLostState implements client.Options.OnLostChanges.
func (s *storage) recordLostState() error {
	err := s.savedStates.saveState(s.acceptedState.Load)
	if saved := s.savedStates.saved.Load(); saved != nil {
		err = errors.Join(err, datadir.ReplaceFile(s.options.DataDirectory, lostStateFileName, encodeStateID(saved)))
	}
	return err
}

// checkLostState compares the first state of the process with saved, which may be nil, if the control plane has lost that.
func (s *storage) checkLostState(state, saved *cluster.State) error {
	if saved != nil && state.LacksAncestor(saved) {
		return state.CheckDivergedState(saved, s.directory.identity.NodeID)
	}
	content, err := os.ReadFile(filepath.Join(s.options.DataDirectory, lostStateFileName))
	if saved == nil || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !bytes.Equal(content, encodeStateID(saved)) {
		return err
	}
	return state.CheckDivergedState(saved, s.directory.identity.NodeID)
}
