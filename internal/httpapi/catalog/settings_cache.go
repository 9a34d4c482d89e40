package catalog

import (
	"runtime"
	"sync"
	"weak"

	"syncset/internal/core/protocol"
)

// settingsCache has one value for each index, which is derived from its settings. An entry is replaced with those, and
// removed once no state has them. A value must not refer to the IndexSettings itself. The zero value is an empty cache.
type settingsCache[Value any] struct {
	// entries has a *settingsEntry[Value] for each index uuid.
	entries sync.Map
}

type settingsEntry[Value any] struct {
	settings weak.Pointer[protocol.IndexSettings]
	value    Value
}

func (c *settingsCache[Value]) getValue(index *protocol.Index, compute func(*protocol.Index) Value) Value {
	stored, _ := c.entries.Load(index.Uuid)
	if entry, isCached := stored.(*settingsEntry[Value]); isCached && entry.settings.Value() == index.Settings {
		return entry.value
	}
	entry := &settingsEntry[Value]{settings: weak.Make(index.Settings), value: compute(index)}
	c.entries.Store(index.Uuid, entry)
	added := weak.Make(entry) // The cleanup must not keep a replaced entry.
	runtime.AddCleanup(index.Settings, func(uuid string) { c.entries.CompareAndDelete(uuid, added.Value()) }, index.Uuid)
	return entry.value
}
