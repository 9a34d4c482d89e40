package service

import (
	"slices"
	"time"

	"syncset/internal/core/protocol"
)

// RepositoryOperation is what a node does in a repository on behalf of any process that serves HTTP.
type RepositoryOperation string

// The operations, and the fields of RepositoryRequest and RepositoryResponse that they use.
const (
	// RepositoryVerify writes a probe, and asks every live node for a RepositoryCheckProbe.
	RepositoryVerify RepositoryOperation = "verify"
	// RepositoryCheckProbe reads the probe Name.
	RepositoryCheckProbe RepositoryOperation = "check_probe"
	// RepositoryList returns the Snapshots with Name, or all if that is empty.
	RepositoryList RepositoryOperation = "list"
	// RepositoryStart records the start of Snapshot, with the indices of Metadata, and returns it in Snapshots.
	RepositoryStart RepositoryOperation = "start"
	// RepositoryCountPending returns the PendingCounts of Snapshot.
	RepositoryCountPending RepositoryOperation = "count_pending"
	// RepositoryDelete deletes Snapshot. A cleanup frees its files.
	RepositoryDelete RepositoryOperation = "delete"
	// RepositoryPrepareRestore checks that the files of Snapshot.Indices exist, and returns Metadata and RetentionClock.
	RepositoryPrepareRestore RepositoryOperation = "prepare_restore"
	// RepositoryReadClock returns WallClock.
	RepositoryReadClock RepositoryOperation = "read_clock"
	// RepositoryCheckSuccessor reads back the files of shard ShardNumber of Snapshot's only index that its ParentID lacks.
	RepositoryCheckSuccessor RepositoryOperation = "check_successor"
	// RepositoryCheckManifest reads the manifest of shard ShardNumber of the index with the uuid Name in Snapshot, and checks
	// that the node has space for copy CopyID of it, or for a new copy if that is zero.
	RepositoryCheckManifest RepositoryOperation = "check_manifest"
)

// RepositoryRequest is the argument of Backend.CallRepository.
type RepositoryRequest struct {
	Operation   RepositoryOperation
	Repository  *protocol.Repository
	Name        string
	Snapshot    *Backup
	Metadata    *protocol.StateDelta
	ShardNumber uint32          `json:",omitempty"`
	CopyID      protocol.CopyID `json:",omitempty"`
}

// RepositoryResponse is the result of Backend.CallRepository.
type RepositoryResponse struct {
	// Failure is an error of the repository or of the node's configuration.
	Failure     string
	IsNameInUse bool
	Snapshots   []*Backup
	Metadata    *protocol.StateDelta
	// PendingCounts holds, by index uuid, the number of shards that are not uploaded yet.
	PendingCounts  map[string]uint32
	RetentionClock time.Duration
	WallClock      time.Time `json:",omitzero"`
}

// Backup describes a backup. Its JSON encoding is stored in repositories.
type Backup struct {
	FormatVersion       int
	ID, Name, ClusterID string
	StartTime           time.Time
	Indices             []SnapshotIndex
	IncludesGlobalState bool
	// UserMetadata is the JSON object that the client attached, or "".
	UserMetadata string
	// PolicyID is the ID in the definition of the policy that took the snapshot.
	PolicyID string `json:",omitempty"`
	// PolicyRevision is the only revision of that policy at which the control plane accepts the snapshot's task. Release 0.4.0 omits it.
	PolicyRevision uint64 `json:",omitempty"`
	// Result is nil while the snapshot runs, and after an interruption.
	Result    *SnapshotResult `json:",omitempty"`
	IsCorrupt bool            `json:",omitempty"`
}

// IsComplete reports whether the snapshot can be restored.
func (s *Backup) IsComplete() bool {
	return s.Result != nil && s.Result.Failure == ""
}

// OmitIndices returns s.Indices without those with these uuids.
func (s *Backup) OmitIndices(uuids []string) []SnapshotIndex {
	uuids = slices.Sorted(slices.Values(uuids))
	return slices.DeleteFunc(slices.Clone(s.Indices), func(index SnapshotIndex) bool {
		_, isOmitted := slices.BinarySearch(uuids, index.UUID)
		return isOmitted
	})
}

// SnapshotIndex is an index in a Snapshot.
type SnapshotIndex struct {
	Name, UUID string
	ShardCount uint32
	// ParentID is the snapshot whose files of this index may be reused, or "".
	ParentID string
}

// SnapshotResult is the outcome of a Snapshot. Its maps are keyed by index uuid, and empty after a Failure.
type SnapshotResult struct {
	EndTime time.Time
	Failure string
	// LastTerms holds the highest primary term of any entry.
	LastTerms map[string]uint64
	Stats     map[string]SnapshotStats
	// HistoryNumbers has the HistoryNumber of each shard's manifest. Snapshots of releases before 0.4.0 lack it.
	HistoryNumbers map[string][]uint64 `json:",omitempty"`
	// OmittedIndexUUIDs are the indices of the start record that were deleted before their upload ended.
	OmittedIndexUUIDs []string `json:",omitempty"`
}

// SnapshotStats counts all files of a snapshot, and those that it uploaded itself.
type SnapshotStats struct {
	Total       FileCount `json:"total"`
	Incremental FileCount `json:"incremental"`
}

// AddStats returns the sum of s and other.
func (s SnapshotStats) AddStats(other SnapshotStats) SnapshotStats {
	return SnapshotStats{
		Total:       FileCount{s.Total.Count + other.Total.Count, s.Total.Size + other.Total.Size},
		Incremental: FileCount{s.Incremental.Count + other.Incremental.Count, s.Incremental.Size + other.Incremental.Size},
	}
}

// FileCount counts files and their bytes.
type FileCount struct {
	Count int   `json:"file_count"`
	Size  int64 `json:"size_in_bytes"`
}

// AddFile counts one file of size bytes.
func (c *FileCount) AddFile(size int64) {
	c.Count, c.Size = c.Count+1, c.Size+size
}
