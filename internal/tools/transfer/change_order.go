package transfer

import (
	"errors"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"
)

// changeOrder finds the lines of `syncset changes` whose version is below that of an earlier change, as after
// version_type=force or an expiry. The import would count them as superseded, although they are the later writes.
type changeOrder map[xxh3.Uint128]changeMark

// errChangeOvertaken is for a line that either repeats an earlier change, or follows a restore, which uses seq_nos again.
// Only a repetition is followed by a line that has the key's highest version once more.
var errChangeOvertaken = errors.New("an earlier line has a higher _version and _seq_no")

// changeMark describes a key's last line with the highest version.
type changeMark struct {
	version, seqNo uint64
	lineNumber     int
}

// checkLine remembers no key that has only version 1, as most keys do.
func (o changeOrder) checkLine(r *record) error {
	key := xxh3.HashString128(string(r.getKey()))
	switch mark := o[key]; {
	case r.version < mark.version && r.seqNo > mark.seqNo:
		return fmt.Errorf("id %q was changed after line %d, but has a lower _version; to apply all changes in their order, import with --replace-existing", r.id, mark.lineNumber)
	case r.version < mark.version:
		return errChangeOvertaken
	case r.version > 1:
		o[key] = changeMark{r.version, r.seqNo, r.lineNumber}
	}
	return nil
}

// unappliedChange is a line of `syncset changes` whose key has a tombstone or a higher version. That proves no later
// change, because a version starts again after an expiry or a purge. Only a later line of the input does.
type unappliedChange struct {
	id         string
	key        xxh3.Uint128
	version    uint64
	lineNumber int
}

func (m *importer) deferChange(r *record) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unappliedChanges = append(m.unappliedChanges, unappliedChange{strings.Clone(r.id), xxh3.HashString128(string(r.getKey())), r.version, r.lineNumber})
}

// classifyUnappliedChanges requires that the workers have ended.
func (m *importer) classifyUnappliedChanges() {
	for _, change := range m.unappliedChanges {
		if mark := m.changeOrder[change.key]; mark.version > change.version && mark.lineNumber > change.lineNumber {
			m.result.Superseded++
			continue
		}
		m.rejectLine(change.lineNumber, fmt.Errorf("id %q has a higher _version or was deleted, but the input has no later change of it, and versions start again "+
			"after an expiry, a deletion or a restore; if this line is the latest change, import it with --replace-existing", change.id))
	}
}
