package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	aliasClientCount = 8
	// maxAliasIndexCount bounds the shards of one aliasLoad.
	maxAliasIndexCount = 40
)

// aliasLoad moves one alias through numbered indices and blocks the earlier ones, while clients use the alias and the indices.
type aliasLoad struct {
	*Recorder
	alias string
	// current is the number of the index that has the alias after the last committed swap.
	current atomic.Int64
}

func (l *aliasLoad) getIndex(number int64) string { return fmt.Sprintf("%s-%04d", l.alias, number) }

// recordRequest completes o with the result, and with the index that the response names.
func (l *aliasLoad) recordRequest(o *operation, method, path, body string) *operation {
	o.Alias, o.Call = l.alias, l.GetTime()
	l.pendingCounts[o.Node].Add(1)
	status, content := l.client.SendRequest(o.Node, method, path, body)
	l.pendingCounts[o.Node].Add(-1)
	var response apiResponse
	if o.Return = l.GetTime(); status > 0 && json.Unmarshal(content, &response) != nil {
		status = statusMalformed
	}
	o.Status, o.ErrorType, o.Detail = status, response.Error.Type, response.Error.Reason
	if o.Kind == kindAliasSearch && len(response.Hits.Hits) > 0 {
		o.Index = response.Hits.Hits[0].Index
	} else if response.Index != "" {
		o.Index = response.Index
	}
	for i := 0; o.Kind == kindAliasListing && i < len(response.Hits.Hits); i++ {
		o.Hits = append(o.Hits, hit{documentKey: documentKey{ID: response.Hits.Hits[i].ID}})
	}
	// The repetition of a committed swap finds nothing to remove.
	o.IsFenced = response.Acknowledged || o.Kind == kindAliasSwap && status == http.StatusNotFound
	l.addOperations(o)
	return o
}

func (l *aliasLoad) listDocuments(node int, index string, isFinal bool) error {
	o := &operation{Kind: kindAliasListing, documentKey: documentKey{Index: index}, Node: node, IsFinal: isFinal}
	if !l.recordRequest(o, http.MethodGet, "/"+index+"/_search?size=10000&_source=false&timeout=1s", "").isSuccessful() {
		return fmt.Errorf("the listing failed: %v", o)
	}
	return nil
}

// isRemovedBySwap selects the indices that lose the alias by remove_index. No client names them, which would create them again.
func isRemovedBySwap(number int64) bool { return number%4 == 2 }

func (l *aliasLoad) runClient(ctx context.Context, c *workloadClient) {
	for SleepFor(ctx, time.Duration(c.random.IntN(40))*time.Millisecond) {
		o := &operation{Kind: c.selectKind(kindAliasWrite, kindAliasWrite, kindIndexWrite, kindAliasGet, kindAliasSearch), Node: c.selectNode()}
		o.ID = fmt.Sprint(l.lastValue.Add(1))
		timeout := "?timeout=" + c.selectKind("100ms", "1s", "5s")
		switch number := max(0, l.current.Load()-c.random.Int64N(3)); {
		case o.Kind == kindAliasWrite:
			l.recordRequest(o, http.MethodPut, "/"+l.alias+"/_create/"+o.ID+timeout+"&require_alias=true", "{}")
		case o.Kind == kindAliasGet:
			l.recordRequest(o, http.MethodGet, "/"+l.alias+"/_doc/"+o.ID+timeout, "")
		case o.Kind == kindAliasSearch:
			l.recordRequest(o, http.MethodGet, "/"+l.alias+"/_search"+timeout+"&size=1", "")
		case !isRemovedBySwap(number):
			o.Index = l.getIndex(number)
			l.recordRequest(o, http.MethodPut, "/"+o.Index+"/_create/"+o.ID+timeout, "{}")
		}
	}
}

func (l *aliasLoad) createIndex(number int64, aliases string) error {
	body := `{"settings":{"number_of_shards":2},"aliases":{` + aliases + `}}`
	// A repeated request finds the index, and gets a 400. After any other 400, the requests to the index fail their check.
	return l.SendOperatorRequest(http.MethodPut, "/"+l.getIndex(number)+"?timeout=1s&wait_for_active_shards=0", body, http.StatusBadRequest)
}

// swapAlias returns once the alias has left the current index. It leaves half of the unacknowledged swaps at that, so
// that the next one must fence both. A delayed request cannot move the alias back, because its removal would fail.
func (l *aliasLoad) swapAlias(c *workloadClient) error {
	number := l.current.Load()
	removal := fmt.Sprintf(`{"remove":{"index":%q,"alias":%q,"must_exist":true}}`, l.getIndex(number), l.alias)
	if isRemovedBySwap(number) {
		removal = fmt.Sprintf(`{"remove_index":{"index":%q}}`, l.getIndex(number))
	}
	body := fmt.Sprintf(`{"actions":[%s,{"add":{"index":%q,"alias":%q}}]}`, removal, l.getIndex(number+1), l.alias)
	defer l.current.Add(1)
	return l.RetryUntilSettled(func(node int) error {
		o := &operation{Kind: kindAliasSwap, documentKey: documentKey{Index: l.getIndex(number + 1)}, Node: node}
		l.recordRequest(o, http.MethodPost, "/_aliases?timeout="+c.selectKind("30ms", "300ms", "2s"), body)
		if !o.IsFenced && (!o.isSuccessful() || c.random.IntN(2) == 0) {
			return fmt.Errorf("the swap is not acknowledged: %v", o)
		}
		return nil
	})
}

// runOperator lists the documents of the earlier indices right after each change, for the comparison with their final ones.
func (l *aliasLoad) runOperator(ctx context.Context, c *workloadClient) error {
	var listings sync.WaitGroup
	defer listings.Wait()
	startListing := func(number int64) {
		if node := c.selectNode(); number >= 0 && !isRemovedBySwap(number) {
			listings.Go(func() { _ = l.listDocuments(node, l.getIndex(number), false) }) // The record has the failure.
		}
	}
	for number := int64(0); number < maxAliasIndexCount; number++ {
		if err := l.createIndex(number+1, ""); err != nil || !SleepFor(ctx, time.Duration(c.random.IntN(600))*time.Millisecond) {
			return err
		}
		if err := l.swapAlias(c); err != nil {
			return err
		}
		startListing(number)
		startListing(number - 1)
		if !isRemovedBySwap(number) && SleepFor(ctx, time.Duration(c.random.IntN(200))*time.Millisecond) {
			o := &operation{Kind: kindWriteBlock, documentKey: documentKey{Index: l.getIndex(number)}, Node: c.selectNode()}
			l.recordRequest(o, http.MethodPut, "/"+o.Index+"/_block/write?timeout=2s", "")
			startListing(number)
		}
	}
	return nil
}

// RunAliasLoad runs an aliasLoad beside injectFaults, which must return with all faults removed.
func (r *Recorder) RunAliasLoad(injectFaults func() error) error {
	number := r.lastValue.Add(1)
	l := &aliasLoad{Recorder: r, alias: fmt.Sprint(r.prefix, "-alias-", number)}
	if err := l.createIndex(0, fmt.Sprintf("%q:{}", l.alias)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	var operatorError error
	group.Go(func() { operatorError = l.runOperator(ctx, r.newWorkloadClient(int(number))) })
	for i := range aliasClientCount {
		group.Go(func() { l.runClient(ctx, r.newWorkloadClient(int(number)+1+i)) })
	}
	err := injectFaults()
	cancel()
	group.Wait()
	err = errors.Join(err, operatorError)
	for number := int64(0); err == nil && number <= l.current.Load(); number++ {
		if !isRemovedBySwap(number) || number == l.current.Load() {
			err = l.RetryUntilSettled(func(node int) error { return l.listDocuments(node, l.getIndex(number), true) })
		}
	}
	for number := int64(0); err == nil && number <= l.current.Load()+1; number++ {
		err = l.SendOperatorRequest(http.MethodDelete, "/"+l.getIndex(number), "", http.StatusNotFound)
	}
	return err
}
