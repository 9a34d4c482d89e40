package protocol

// UnloggedResult is the result of a write that has no entry, such as a conflict. Another entry of its request carries
// it, so that a retry gets that result even if the state that gave it has been replaced.
type UnloggedResult struct {
	// Item is the index of the write within its request.
	Item    uint32
	Outcome Outcome
	// Position and Version describe the stored document.
	Position
	Version uint64
}

const (
	minEncodedUnloggedResultSize = 5
	// unloggedResultSize is the memory of an UnloggedResult.
	unloggedResultSize = 32
)

func appendUnloggedResults(buffer []byte, results []UnloggedResult) []byte {
	buffer = AppendUvarints(buffer, uint64(len(results)))
	for _, result := range results {
		buffer = AppendUvarints(append(buffer, byte(result.Outcome)), uint64(result.Item), result.Term, result.SeqNo, result.Version)
	}
	return buffer
}

func (d *Decoder) readUnloggedResult() UnloggedResult {
	return UnloggedResult{Outcome: Outcome(d.readByte(int(outcomeCount))), Item: uint32(d.ReadUvarint()), Position: d.ReadPosition(), Version: d.ReadUvarint()}
}
