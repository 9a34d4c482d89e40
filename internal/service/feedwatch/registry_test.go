package feedwatch

import (
	"testing"
	"time"
)

func loadStatus(watch *Watch) (loaded Status) {
	watch.LoadStatuses(func(_ int, status *Status) { loaded = *status })
	return loaded
}

func TestStatusIsWatchedUntilANoticeMayHaveBeenSent(t *testing.T) {
	for name, test := range map[string]struct {
		beforeStore, afterStore func(*Registry)
		isWatched               bool
	}{
		"no notice":             {isWatched: true},
		"notice of other shard": {afterStore: func(r *Registry) { r.ReportChange(6) }, isWatched: true},
		"other peer down":       {afterStore: func(r *Registry) { r.ReportPeerDown(2) }, isWatched: true},
		"notice":                {afterStore: func(r *Registry) { r.ReportChange(5) }},
		"notice before reply":   {beforeStore: func(r *Registry) { r.ReportChange(5) }},
		"primary down":          {afterStore: func(r *Registry) { r.ReportPeerDown(1) }},
	} {
		var registry Registry
		watch := registry.WatchShards(5, 1)
		status := loadStatus(watch)
		if test.beforeStore != nil {
			test.beforeStore(&registry)
		}
		status.Primary, status.IsWatched, status.ConfirmTime = 1, true, time.Now()
		watch.StoreStatus(0, status)
		if test.afterStore != nil {
			test.afterStore(&registry)
		}
		isWoken := len(watch.GetChanged()) > 0
		watch.Close()
		if isWatched := loadStatus(registry.WatchShards(5, 1)).IsWatched; isWatched != test.isWatched || isWoken == test.isWatched {
			t.Errorf("%s: IsWatched=%t and isWoken=%t, expected IsWatched=%t", name, isWatched, isWoken, test.isWatched)
		}
	}
}
