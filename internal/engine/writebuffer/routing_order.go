package writebuffer

import (
	"slices"
	"strings"
	"sync"

	"github.com/tidwall/btree"

	"syncset/internal/core/protocol"
)

// Page selects consecutive records of one routing value.
type Page struct {
	Prefix protocol.Key
	// After, if not empty, has Prefix and precedes the first key in the page's direction.
	After        protocol.Key
	IsDescending bool
	// MaxCount must be positive. It does not limit a routing value with few keys.
	MaxCount int
	// MaxIndexedCount bounds the keys that one call of SelectPage adds to an index.
	MaxIndexedCount int
}

// routingOrders has an index for each routing hash that has many keys and has been read. Readers build them,
// so Put costs the same for every routing value.
type routingOrders struct {
	mutex  sync.Mutex
	byHash map[uint32]*routingOrder
}

// routingOrder sorts key numbers by their keys. The key number zero stands for pivot.
type routingOrder struct {
	tree  *btree.BTreeG[uint32]
	pivot protocol.Key
	// The key numbers through lastKeyNumber are in tree or in unindexed.
	lastKeyNumber uint32
	unindexed     []uint32
}

// SelectPage returns the latest records of the page's keys in its direction, and whether more follow. isIndexed is false, and
// the result empty, if page.MaxIndexedCount did not suffice. The next call continues the indexing.
func (b *Buffer) SelectPage(page *Page) (records Records, hasMore, isIndexed bool) {
	records, isComplete := b.selectRouting(page.Prefix, maxComparisonSortCount)
	if !isComplete {
		return b.selectIndexed(page)
	}
	if page.After != "" {
		records.addresses = slices.DeleteFunc(records.addresses, func(at address) bool {
			key := records.getKey(at)
			return key == page.After || key < page.After != page.IsDescending
		})
	}
	if records.sortByComparison(records.addresses); page.IsDescending {
		slices.Reverse(records.addresses)
	}
	return records, false, true
}

func (b *Buffer) selectIndexed(page *Page) (records Records, hasMore, isIndexed bool) {
	b.routingOrders.mutex.Lock()
	defer b.routingOrders.mutex.Unlock()
	order := b.extendOrder(computeHash(page.Prefix), page.MaxIndexedCount)
	if len(order.unindexed) > 0 {
		return Records{}, false, false
	}
	records = Records{chunks: b.chunks, addresses: make([]address, 0, min(page.MaxCount, order.tree.Len()))}
	addRecord := func(keyNumber uint32) bool {
		key := b.getKey(keyNumber)
		if key == order.pivot && (page.After != "" || page.IsDescending) {
			return true
		} else if !strings.HasPrefix(string(key), string(page.Prefix)) {
			return false
		}
		if hasMore = len(records.addresses) == page.MaxCount; !hasMore {
			records.addresses = append(records.addresses, b.addresses[keyNumber-1])
		}
		return !hasMore
	}
	if order.pivot = page.After; !page.IsDescending {
		order.pivot = max(order.pivot, page.Prefix)
		order.tree.Ascend(0, addRecord)
	} else {
		if page.After == "" {
			order.pivot = page.Prefix.GetPrefixEnd()
		}
		order.tree.Descend(0, addRecord)
	}
	order.pivot = ""
	return records, hasMore, true
}

// extendOrder returns the index of routingHash, after adding up to maxCount of its missing keys.
func (b *Buffer) extendOrder(routingHash uint32, maxCount int) *routingOrder {
	order := b.routingOrders.byHash[routingHash]
	if order == nil {
		order = b.newOrder()
		if b.routingOrders.byHash == nil {
			b.routingOrders.byHash = map[uint32]*routingOrder{}
		}
		b.routingOrders.byHash[routingHash] = order
	}
	newest := b.findRoutingSlot(routingHash).keyNumber
	for keyNumber := newest; keyNumber > order.lastKeyNumber; keyNumber = b.previousInRouting[keyNumber-1] {
		order.unindexed = append(order.unindexed, keyNumber)
	}
	remainingCount := max(len(order.unindexed)-maxCount, 0)
	for _, keyNumber := range slices.Backward(order.unindexed[remainingCount:]) {
		order.tree.Set(keyNumber)
	}
	if order.lastKeyNumber, order.unindexed = newest, order.unindexed[:remainingCount]; remainingCount == 0 {
		order.unindexed = nil
	}
	return order
}

func (b *Buffer) newOrder() *routingOrder {
	order := &routingOrder{}
	getKey := func(keyNumber uint32) protocol.Key {
		if keyNumber == 0 {
			return order.pivot
		}
		return b.getKey(keyNumber)
	}
	order.tree = btree.NewBTreeGOptions(func(left, right uint32) bool { return getKey(left) < getKey(right) }, btree.Options{NoLocks: true})
	return order
}
