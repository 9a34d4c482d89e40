package transfer

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// changeOrder finds the lines of `syncset changes` whose version is below that of an earlier change, as after
// version_type=force or an expiry. The import would count them as superseded, although they are the later writes.
type changeOrder map[xxh3.Uint128]changeMark

// changeMark describes a key's line with the highest version.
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
	case r.version > max(mark.version, 1):
		o[key] = changeMark{r.version, r.seqNo, r.lineNumber}
	}
	return nil
}
