package wire

import (
	"syncset/internal/core/protocol"
	"syncset/internal/core/rejoin"
)

// DecodeFloor returns the zero value if floor is nil.
func DecodeFloor(floor *Floor) rejoin.Floor {
	return rejoin.Floor{Position: protocol.Position{Term: floor.GetTerm(), SeqNo: floor.GetIndex()}, MemberIDs: floor.GetMemberIds()}
}
