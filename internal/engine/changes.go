package engine

import (
	"slices"

	"syncset/internal/core/feed"
	"syncset/internal/core/partition"
	"syncset/internal/core/protocol"
	"syncset/internal/engine/storage"
)

func (e *Engine) newScanner(copyID protocol.CopyID, omitsSource bool) feed.Scanner {
	return func(afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, visit func(*protocol.Document) bool) (partition.Summary, error) {
		return e.scanChanges(copyID, afterSeqNo, throughSeqNo, afterKey, omitsSource, visit)
	}
}

// scanChanges visits, in key order from behind afterKey, the documents and unpurged tombstones whose
// seq_no is above afterSeqNo and at most throughSeqNo, until visit returns false. A key that has been
// written again since is omitted. The document is valid only during the call. The result describes the
// copy at the position that was read.
//
// It reads no run, table or chunk that has only records through afterSeqNo. With omitsSource, large documents lack their Source.
func (e *Engine) scanChanges(copyID protocol.CopyID, afterSeqNo, throughSeqNo uint64, afterKey protocol.Key, omitsSource bool, visit func(*protocol.Document) bool) (partition.Summary, error) {
	v, err := e.openView(copyID, "")
	if err != nil {
		return partition.Summary{}, err
	}
	defer v.closeView()
	v.buffers = slices.DeleteFunc(v.buffers, func(buffer bufferedRun) bool { return buffer.lastSeqNo <= afterSeqNo })
	for i := range v.buffers {
		v.buffers[i].Records = v.buffers[i].SortAll()
	}
	isSelected := func(document *protocol.Document) bool {
		return document.SeqNo > afterSeqNo && document.SeqNo <= throughSeqNo
	}
	needsSource := func(document *protocol.Document, _ int) bool { return !omitsSource && isSelected(document) }
	return v.state.Summary, v.mergeRecords(v.tables, storage.Range{After: afterKey, AfterSeqNo: afterSeqNo}, needsSource, func(document *protocol.Document, _ []byte) bool {
		return !isSelected(document) || visit(document)
	})
}
