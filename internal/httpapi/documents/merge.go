package documents

import (
	"bytes"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	mergeVersionType = "merge"
	// SupersededErrorType answers a merge if the shard has or had its record, or a later one of the same history.
	SupersededErrorType = "superseded_record_exception"
)

// mergeOptions are the parameters of version_type=merge.
type mergeOptions struct {
	origin        protocol.Origin
	storesMissing bool
}

func (o *mergeOptions) parseOrigin(text string) (err error) {
	if o.origin, err = recordmerge.ParseOriginText(text); err != nil {
		return rest.NewArgumentError("%v", err)
	}
	return nil
}

func (o *mergeOptions) applyTo(write *protocol.Write, version uint64) {
	if write.SetMerge(version, o.origin); o.storesMissing {
		write.Flags |= protocol.FlagStoresMissing
	}
}

// AppendSalvagedLine encodes a document or a tombstone for import. origin is empty if its entry may never have committed.
func AppendSalvagedLine(output []byte, stored *protocol.Document, origin protocol.Origin) []byte {
	if stored.IsLive {
		output = reopenLine(AppendExportLine(output, stored))
	} else {
		output = append(jsonvalue.AppendUint(appendKey(output, stored), `,"_version":`, stored.Version), `,"_deleted":true`...)
	}
	if origin == "" {
		return append(output, `,"_unconfirmed":true}`+"\n"...)
	}
	return append(recordmerge.AppendOriginText(append(output, `,"_origin":"`...), origin), "\"}\n"...)
}

func reopenLine(output []byte) []byte {
	return bytes.TrimSuffix(output, []byte("}\n"))
}

// decodeRestoredLineage returns the part of a ReadResult.Lineage that the shard got from its snapshot, because an origin
// has only the last few terms. The result is the unknown lineage if encoded is empty.
func decodeRestoredLineage(encoded []byte, restoredTerm uint64) (history lineage.Lineage) {
	if history.UnmarshalBinary(encoded) != nil {
		return lineage.Lineage{}
	}
	if index := slices.IndexFunc(history.Terms, func(term protocol.LineageElement) bool { return term.Term > restoredTerm }); index >= 0 {
		return history.TruncateAfter(history.Terms[index].SeqNo - 1)
	}
	return history
}

// addRestoredOrigin adds the origin of a restored document to the last line of output. Other programs that read
// search hits ignore these members.
func addRestoredOrigin(output []byte, history lineage.Lineage, position protocol.Position) []byte {
	output = recordmerge.AppendOriginText(append(reopenLine(output), `,"fields":{"_origin":"`...), recordmerge.NewOrigin(history, position.SeqNo))
	return append(appendPosition(output, `"},"_seq_no":`, position), "}\n"...)
}
