package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
)

const (
	// groupPrefix starts the routing values of atomic groups.
	groupPrefix   = "group-"
	statePrefix   = "state-"
	statesByGroup = 3
	// pairPrefix starts the ids of two documents that one group writes and another deletes.
	pairPrefix = "pair-"

	// expiringIndexSuffix ends the name of the index whose index.retention is shortRetention.
	expiringIndexSuffix = "-expiring"
	shortRetention      = 10 * time.Second
)

func (r *Recorder) getGroupIndex() string { return r.getIndexName("-groups") }

func (r *Recorder) getExpiringIndex() string { return r.prefix + expiringIndexSuffix }

// enableFeatures sets the retentions, and creates the scanner's user. The long retention expires
// nothing, but closes partitions, whose documents the clients then replace and delete.
func (r *Recorder) enableFeatures() error {
	longRetention := r.options.Duration + 15*time.Minute
	for index, retention := range map[string]time.Duration{
		r.getExpiringIndex(): shortRetention, r.GetRegisterIndex(): longRetention, r.getGroupIndex(): longRetention,
	} {
		if err := r.SendOperatorRequest(http.MethodPut, "/"+index+"/_settings", fmt.Sprintf(`{"index.retention":"%ds"}`, retention/time.Second)); err != nil {
			return err
		}
	}
	if r.client.user != "" {
		scanner := *r.client
		scanner.user, scanner.password = r.prefix, rand.Text()
		body := fmt.Sprintf(`{"password":%q,"grants":["create:%s:%s"]}`, scanner.password, r.getGroupIndex(), statePrefix)
		if err := r.SendOperatorRequest(http.MethodPut, "/_syncset/users/"+scanner.user, body); err != nil {
			return err
		}
		r.scannerClient = &scanner
	}
	return nil
}

// setVersionTimeUnit makes the versions of the parcel index times. It returns once every node and gateway has that setting.
func (r *Recorder) setVersionTimeUnit() error {
	path := "/" + r.getParcelIndex() + "/_settings"
	if err := r.SendOperatorRequest(http.MethodPut, path, `{"index.version_time_unit":"1s"}`); err != nil {
		return err
	}
	return r.RetryUntilSettled(func(int) error {
		for node := range r.client.URLs {
			if status, content := r.client.SendRequest(node, http.MethodGet, path+"?local=true", ""); !bytes.Contains(content, []byte("version_time_unit")) {
				return fmt.Errorf("GET %s lacks version_time_unit: status %d: %s", path, status, content)
			}
		}
		return nil
	})
}

func (c *workloadClient) newRevokedRequest() *operation {
	return &operation{Kind: c.selectKind(kindGet, kindIndex, kindDelete), documentKey: c.newRegisterWrite().documentKey, RefusalStatus: http.StatusUnauthorized}
}

// RevokeUser creates a user with open connections, calls injectFault, and deletes the user, who then uses every node.
// All clients send some of their requests as that user until the next revocation.
func (r *Recorder) RevokeUser(injectFault func() error) error {
	revoked := *r.client
	revoked.user, revoked.password = fmt.Sprint(r.prefix, "-revoked-", r.lastValue.Add(1)), rand.Text()
	path := "/_syncset/users/" + revoked.user
	if err := r.SendOperatorRequest(http.MethodPut, path, fmt.Sprintf(`{"password":%q,"grants":["write:*"]}`, revoked.password)); err != nil {
		return err
	}
	for node := range r.client.URLs {
		if err := r.RetryUntilSettled(func(int) error { return revoked.GetJSON(node, "/", &struct{}{}) }); err != nil {
			return err
		}
	}
	if err := errors.Join(injectFault(), r.DeleteResource(path)); err != nil {
		return err
	}
	r.revokedClient.Store(&revoked)
	var group sync.WaitGroup
	for node := range r.client.URLs {
		group.Go(func() { r.executeRequest(node, "1s", r.newAdditionalClient().newRevokedRequest()) })
	}
	group.Wait()
	return nil
}

// runProtectionLoad protects a new index, and at once tries to delete it and to give it a retention. It then deletes the
// index, creates it again, and sends a feed cursor of the deleted one.
func (c *workloadClient) runProtectionLoad(ctx context.Context) {
	for cycle := 0; SleepFor(ctx, time.Second); cycle++ {
		index := documentKey{Index: fmt.Sprint(c.prefix, lifecycleIndexPart, "protected-", cycle)}
		key := documentKey{Index: index.Index, ID: "document"}
		sendRequest := func(kind string, key documentKey, refusalStatus int) *operation {
			o := &operation{Kind: kind, documentKey: key, RefusalStatus: refusalStatus}
			c.executeRequest(c.selectNode(), "5s", o)
			return o
		}
		if !sendRequest(kindIndex, key, 0).isAcknowledged() || !sendRequest(kindProtect, index, 0).isSuccessful() {
			continue
		}
		// A request without an outcome could apply once the protection is off, so the index then keeps it.
		isRefused := sendRequest(kindDeleteIndex, index, http.StatusBadRequest).isRefused() && sendRequest(kindShortenRetention, index, http.StatusBadRequest).isRefused()
		sendRequest(kindGet, key, 0)
		consumer := &feedConsumer{Recorder: c.Recorder, index: index.Index}
		_, page := consumer.requestPage(c.selectNode(), "size=1")
		if !isRefused || c.client.RequestJSON(c.selectNode(), http.MethodPut, "/"+index.Index+"/_settings", `{"index.deletion_protection":false}`, &struct{}{}) != nil {
			continue
		}
		if sendRequest(kindDeleteIndex, index, 0).isSuccessful() && page.Cursor != "" && sendRequest(kindIndex, key, 0).isAcknowledged() {
			o, _ := consumer.requestPage(c.selectNode(), "cursor="+page.Cursor)
			o.Kind, o.RefusalStatus, o.Hits = kindStaleCursor, http.StatusGone, nil
			c.addOperations(o)
			sendRequest(kindDeleteIndex, index, 0)
		}
	}
}

// newGroupRequest returns an atomic group, a read of a group's routing value, or a request that a scanner must not make.
// A group has two new scans around one or more states, whose external versions often conflict.
func (c *workloadClient) newGroupRequest() []*operation {
	routing := groupPrefix + c.selectName(16)
	getKey := func(prefix string, number int64) documentKey {
		return documentKey{c.getGroupIndex(), routing, fmt.Sprint(prefix, number)}
	}
	var operations []*operation
	switch choice := c.random.IntN(20); {
	case choice >= 18:
		return c.newPairWrite(routing)
	case choice >= 16 && c.latestGroup.Load() != nil:
		for _, key := range *c.latestGroup.Load() {
			operations = append(operations, &operation{Kind: kindGet, Via: viaGroup, documentKey: key})
		}
		return operations
	case choice < 5:
		return []*operation{c.newHistoryRead(routing)}
	case choice < 9:
		for i := range int64(statesByGroup) {
			operations = append(operations, &operation{Kind: kindGet, Via: viaGroup, documentKey: getKey(statePrefix, i)})
		}
		return operations
	case choice == 9 && c.scannerClient != nil:
		o := &operation{Kind: c.selectKind(kindGet, kindHistory, kindIndex, kindUpdate, kindDelete), documentKey: getKey(statePrefix, 0), IsScanner: true}
		if o.Kind == kindIndex && c.random.IntN(2) == 0 {
			o.documentKey, o.VersionType, o.ExternalVersion = getKey("scan-", 0), "external", 1
		}
		return []*operation{o}
	}
	operations = append(operations, &operation{Kind: kindCreate, documentKey: getKey("scan-", c.lastValue.Add(1))})
	for _, i := range c.random.Perm(statesByGroup)[:1+c.random.IntN(statesByGroup)] {
		operations = append(operations, &operation{Kind: kindIndex, documentKey: getKey(statePrefix, int64(i)),
			VersionType: "external", ExternalVersion: 1 + c.operationCount.Load()/10 + c.random.Int64N(8)})
	}
	operations = append(operations, &operation{Kind: kindCreate, documentKey: getKey("trailer-", c.lastValue.Add(1))})
	isScanner := c.scannerClient != nil && c.random.IntN(2) == 0
	for _, o := range operations {
		o.Via, o.IsScanner = viaGroup, isScanner
	}
	if c.random.IntN(10) == 0 {
		refused, status := operations[c.random.IntN(len(operations))], http.StatusBadRequest
		if isScanner {
			refused.Kind, status = kindDelete, http.StatusForbidden
		}
		refused.IsInvalid = !isScanner
		for _, o := range operations {
			o.RefusalStatus = status
		}
	}
	return operations
}

// newPairWrite returns an atomic group that writes or deletes a pair. The versions keep a late write from undoing the deletion.
func (c *workloadClient) newPairWrite(routing string) (operations []*operation) {
	kind, version, number := kindIndex, int64(1), c.random.IntN(2)
	if c.random.IntN(3) == 0 {
		kind, version = kindDelete, 2
	}
	for _, suffix := range pairSuffixes {
		operations = append(operations, &operation{Kind: kind, Via: viaGroup, VersionType: "external", ExternalVersion: version,
			documentKey: documentKey{c.getGroupIndex(), routing, fmt.Sprint(pairPrefix, number, suffix)}})
	}
	return operations
}

var pairSuffixes = []string{"-scan", "-receipt"}

// repeatGroup returns the items of a group again, with new values.
func repeatGroup(items []*operation) (operations []*operation) {
	for _, o := range items {
		operations = append(operations, &operation{Kind: o.Kind, Via: viaGroup, documentKey: o.documentKey,
			VersionType: o.VersionType, ExternalVersion: o.ExternalVersion, IsScanner: o.IsScanner})
	}
	return operations
}

// newExpiringRequest returns a request for a key that was new up to four retention periods ago.
func (c *workloadClient) newExpiringRequest() []*operation {
	o := &operation{Kind: c.selectKind(kindGet, kindGet, kindGet, kindGet, kindGet, kindIndex, kindIndex, kindCreate, kindUpdate, kindDelete)}
	elapsed := time.Since(c.startTime)
	if o.Kind == kindGet || c.random.IntN(3) == 0 {
		elapsed -= time.Duration(c.random.Int64N(int64(min(elapsed, 4*shortRetention))))
	}
	o.documentKey = documentKey{Index: c.getExpiringIndex(), ID: fmt.Sprintf("%d-%d", elapsed/time.Second, c.random.IntN(12))}
	return []*operation{o}
}
