package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"syncset/internal/core/document"
	"syncset/internal/core/protocol"
)

// GetShardSettings returns the settings of an index that document.GetShardNumber needs.
func (c *Client) GetShardSettings(ctx context.Context, index string) (*protocol.IndexSettings, error) {
	var response map[string]struct {
		Settings struct {
			Index struct {
				ShardCount        uint32 `json:"number_of_shards,string"`
				RoutingShardCount uint32 `json:"number_of_routing_shards,string"`
			}
		}
	}
	if err := c.SendJSON(ctx, http.MethodGet, "/"+url.PathEscape(index)+"/_settings", nil, &response); err != nil {
		return nil, err
	}
	settings := response[index].Settings.Index
	if settings.ShardCount == 0 {
		return nil, fmt.Errorf("the settings of index %q have no number_of_shards", index)
	}
	routingShardCount := cmp.Or(settings.RoutingShardCount, document.GetDefaultRoutingShardCount(settings.ShardCount))
	return &protocol.IndexSettings{ShardCount: settings.ShardCount, RoutingShardCount: routingShardCount}, nil
}
