package engine

import (
	"errors"
	"io"

	"syncset/internal/core/protocol"
)

// WriteSnapshot writes the copy's current contents for a target that has nothing staged.
func (e *Engine) WriteSnapshot(copyID protocol.CopyID, output io.Writer) error {
	s, err := e.OpenSnapshot(copyID)
	if err != nil {
		return err
	}
	defer s.Close()
	return s.writeUnstaged(nil, output)
}

// InstallSnapshot is ResumeInstall for the output of WriteSnapshot. It leaves nothing staged after an error.
func (e *Engine) InstallSnapshot(copyID protocol.CopyID, input io.Reader) (protocol.Position, error) {
	applied, err := e.ResumeInstall(copyID, nil, input, nil)
	if err != nil && !errors.Is(err, ErrCopyNotEmpty) {
		e.DiscardStagedTables(copyID)
	}
	return applied, err
}
