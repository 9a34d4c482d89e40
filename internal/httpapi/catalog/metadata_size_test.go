package catalog

import (
	"testing"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

func TestSmallGrowthCountsTowardMetadataLimit(t *testing.T) {
	state := &cluster.State{Templates: map[string]*protocol.Template{
		"large": {Name: "large", Body: make([]byte, maxMetadataSize)}, "small": {Name: "small", Body: make([]byte, 900)},
	}}
	request := &protocol.AdminRequest{Operation: &protocol.AdminRequest_PutTemplate{PutTemplate: &protocol.Template{Name: "small", Body: make([]byte, 1800)}}}
	if CheckMetadataGrowth(state, request) == nil {
		t.Fatal("a template grew by 900 bytes beyond maxMetadataSize")
	}
}
