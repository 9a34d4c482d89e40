package bench

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"syncset/internal/core/document"
	"syncset/internal/timeutil"
)

// routeRefreshInterval also bounds each request of a refresh. Until a refresh, a moved shard's
// requests are forwarded by the node that gets them.
const routeRefreshInterval = 5 * time.Second

// StartRouter returns a value for Load.FindEndpoint that selects the node of a routing key's primary.
// It follows changes of the primaries until ctx ends.
func (d *HTTPDriver) StartRouter(ctx context.Context) (func(routingKey []byte) (endpointIndex int, isFound bool), error) {
	settings, err := d.client.GetShardSettings(ctx, d.indexName)
	if err != nil {
		return nil, err
	}
	nodeNames := make([]string, len(d.endpoints))
	endpointIndices := make([]atomic.Int32, settings.ShardCount) // By shard number, plus one.
	refreshRoutes := func() error {
		d.resolveNodeNames(ctx, nodeNames)
		copies, err := d.client.ListShards(ctx)
		for _, shardCopy := range copies {
			if shardCopy.Index == d.indexName && shardCopy.IsPrimary() && shardCopy.IsStarted() && shardCopy.Shard < len(endpointIndices) {
				endpointIndices[shardCopy.Shard].Store(int32(1 + slices.Index(nodeNames, shardCopy.Node)))
			}
		}
		return err
	}
	if err := refreshRoutes(); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(nodeNames, func(name string) bool { return name != "" }) {
		return nil, errors.New("no node gave its name in response to GET /")
	}
	go func() {
		for timeutil.SleepFor(ctx, routeRefreshInterval) {
			_ = refreshRoutes() // The previous routes remain usable.
		}
	}()
	return func(routingKey []byte) (int, bool) {
		index := int(endpointIndices[document.GetShardNumber(settings, string(routingKey))].Load()) - 1
		return index, index >= 0
	}, nil
}

// resolveNodeNames asks each endpoint whose element of names is empty for its name.
func (d *HTTPDriver) resolveNodeNames(ctx context.Context, names []string) {
	ctx, cancel := context.WithTimeout(ctx, routeRefreshInterval)
	defer cancel()
	var group sync.WaitGroup
	for index, name := range names {
		if name == "" {
			group.Go(func() {
				var information struct{ Name string }
				_ = d.client.SelectEndpoint(index).SendJSON(ctx, http.MethodGet, "/", nil, &information) // The next refresh asks again.
				names[index] = information.Name
			})
		}
	}
	group.Wait()
}
