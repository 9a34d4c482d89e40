package protocol

// LineageCheck asks a primary whether its log has the committed writes of an unlisted copy, or answers that.
// A reply echoes the request's fields.
type LineageCheck struct {
	IsReply bool
	// HasMissingWrites is the answer in a reply.
	HasMissingWrites bool
	Shard            ShardID
	Copy             CopyID
	// Term is the highest that the copy knows. Only its primary answers.
	Term uint64
	// LastWrite is the copy's last committed write, and LastWriteTerm the term of that entry.
	LastWrite     Position
	LastWriteTerm LineageElement
}

// AppendTo appends the message's encoding to a frame.
func (m *LineageCheck) AppendTo(frame []byte) []byte {
	frame = append(frame, tagLineageCheck, encodeBool(m.IsReply), encodeBool(m.HasMissingWrites))
	return AppendLineageElement(AppendUvarints(frame, m.Shard, m.Copy, m.Term, m.LastWrite.Term, m.LastWrite.SeqNo), m.LastWriteTerm)
}

func (d *Decoder) readLineageCheck() LineageCheck {
	return LineageCheck{
		IsReply: d.readBool(), HasMissingWrites: d.readBool(), Shard: d.ReadUvarint(), Copy: d.ReadUvarint(), Term: d.ReadUvarint(),
		LastWrite: d.ReadPosition(), LastWriteTerm: d.ReadLineageElement(),
	}
}
