package protocol

// CatalogProbe asks a witness for its catalog version, or answers that.
type CatalogProbe struct {
	IsReply bool
	// Origin is the asking process's first incarnation, and Round increases with its checks. A reply
	// echoes both.
	Origin uint64
	Round  uint64
	// IndexListVersion is set in a reply.
	IndexListVersion uint64
}

// AppendTo appends the message's encoding to a frame.
func (m *CatalogProbe) AppendTo(frame []byte) []byte {
	return AppendUvarints(append(frame, tagCatalogProbe, encodeBool(m.IsReply)), m.Origin, m.Round, m.IndexListVersion)
}

func (d *Decoder) readCatalogProbe() CatalogProbe {
	return CatalogProbe{IsReply: d.readBool(), Origin: d.ReadUvarint(), Round: d.ReadUvarint(), IndexListVersion: d.ReadUvarint()}
}
