package table

// Limits are the sizes at which tables and their parts end, in uncompressed bytes. A reader accepts tables
// that were written with any Limits.
type Limits struct {
	// MaxRecordCount and MaxTableSize bound a writer's memory for hashes, and the work of deleting one file.
	MaxRecordCount, MaxTableSize int
	// ChunkSize applies to Fast, and twice that to Compact. A chunk grows to twice its size rather than split a routing value.
	ChunkSize      int
	IndexBlockSize int
	// A chunk above LargeChunkSize is read within the memory budget, and no cursor keeps it. A value of half
	// that size gets its own chunk.
	LargeChunkSize int
	// MaxBoundedChunkSize is the largest chunk that a bounded read decompresses.
	MaxBoundedChunkSize int
}

// DefaultLimits are those of a node.
var DefaultLimits = Limits{
	MaxRecordCount: 512 << 10, MaxTableSize: 256 << 20, ChunkSize: 8 << 10, IndexBlockSize: 4 << 10,
	LargeChunkSize: 128 << 10, MaxBoundedChunkSize: 1 << 20,
}

func (l *Limits) getChunkSize(compression Compression) int {
	if compression == Compact {
		return 2 * l.ChunkSize
	}
	return l.ChunkSize
}
