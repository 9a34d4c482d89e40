package node

import (
	"syncset/internal/core/protocol"
	"syncset/internal/service"
)

// The event loop implements witness.Effects.

func (l *eventLoop) SendCatalogProbe(to protocol.NodeID, probe protocol.CatalogProbe) {
	link := l.links.prepareLink(to, !probe.IsReply, !probe.IsReply)
	link.frame = probe.AppendTo(link.frame)
}

func (l *eventLoop) CompleteCheck(owner any, isConfirmed bool) {
	group := owner.(*callGroup)
	if !isConfirmed {
		group.err = service.ErrCatalogUnconfirmed
	}
	l.completeGroupMember(group)
}
