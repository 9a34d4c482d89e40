package salvage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/core/suffix"
	"syncset/internal/quarantine"
)

// addQuarantine adds each of the shard's quarantined suffixes as a copy that has committed nothing. It omits the routine
// ones unless s.includesRoutine is set.
func (s *sorter) addQuarantine(dataDirectory string, shardID protocol.ShardID) {
	suffixes, err := quarantine.ReadShard(vfs.Default, dataDirectory, shardID)
	s.skipped = errors.Join(s.skipped, err)
	for _, saved := range suffixes {
		if saved.Class == suffix.Routine && !s.includesRoutine {
			s.omittedRoutineCount += int(saved.WriteCount)
			continue
		}
		for i := range saved.Entries {
			if entry := &saved.Entries[i]; entry.Operation.HasKey() {
				s.addRecord(new(entry.ToDocument()))
			}
		}
		s.copies = append(s.copies, recordmerge.Copy{History: saved.Lineage, IsQuarantined: true})
		s.suffixCount++
	}
}
