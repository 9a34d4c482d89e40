package resources

import "sync/atomic"

// IOPurpose classifies the bytes that a node writes or transfers.
type IOPurpose uint8

// The values of IOPurpose. All but the last three are writes to the node's disk.
const (
	IOLog IOPurpose = iota
	IOLogPadding
	IOLogFiller
	IOFlush
	IOMerge
	IOPostings
	IOManifest
	IOReceivedTable
	IORebuildRead
	IORebuildSend
	IOBackup
	IOPurposeCount
)

var (
	ioPurposeNames = [IOPurposeCount]string{
		"log", "log_padding", "log_filler", "flush", "merge", "postings", "manifest", "received_table", "rebuild_read", "rebuild_send", "backup",
	}
	ioSizes [IOPurposeCount]atomic.Uint64
)

func (p IOPurpose) String() string {
	return ioPurposeNames[p]
}

// CountBytes adds size to the process's total for the purpose.
func (p IOPurpose) CountBytes(size int) {
	ioSizes[p].Add(uint64(size))
}

// GetTotalSize returns the sum of the sizes that were passed to CountBytes.
func (p IOPurpose) GetTotalSize() uint64 {
	return ioSizes[p].Load()
}
