package main

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"time"
)

const (
	// groupPrefix starts the routing values of atomic groups.
	groupPrefix   = "group-"
	statePrefix   = "state-"
	statesByGroup = 3

	// expiringIndexSuffix ends the name of the index whose index.retention is shortRetention.
	expiringIndexSuffix = "-expiring"
	shortRetention      = 10 * time.Second
)

func (r *recorder) getGroupIndex() string { return r.prefix + "-groups" }

func (r *recorder) getExpiringIndex() string { return r.prefix + expiringIndexSuffix }

// enableFeatures sets the retentions, and creates the scanner's user. The long retention expires
// nothing, but closes partitions, whose documents the clients then replace and delete.
func (r *recorder) enableFeatures() error {
	longRetention := r.options.duration + 15*time.Minute
	for index, retention := range map[string]time.Duration{
		r.getExpiringIndex(): shortRetention, r.getRegisterIndex(): longRetention, r.getGroupIndex(): longRetention,
	} {
		if err := r.sendOperatorRequest(http.MethodPut, "/"+index+"/_settings", fmt.Sprintf(`{"index.retention":"%ds"}`, retention/time.Second)); err != nil {
			return err
		}
	}
	if r.client.user != "" {
		scanner := *r.client
		scanner.user, scanner.password = r.prefix, rand.Text()
		body := fmt.Sprintf(`{"password":%q,"grants":["create:%s:%s"]}`, scanner.password, r.getGroupIndex(), statePrefix)
		if err := r.sendOperatorRequest(http.MethodPut, "/_syncset/users/"+scanner.user, body); err != nil {
			return err
		}
		r.scannerClient = &scanner
	}
	return nil
}

// newGroupRequest returns an atomic group, a read of a group's routing value, or a request that a scanner must not make.
// A group has two new scans around one or more states, whose external versions often conflict.
func (c *workloadClient) newGroupRequest() []*operation {
	routing := groupPrefix + c.selectName(16)
	getKey := func(prefix string, number int64) documentKey {
		return documentKey{c.getGroupIndex(), routing, fmt.Sprint(prefix, number)}
	}
	var operations []*operation
	switch choice := c.random.IntN(16); {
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
