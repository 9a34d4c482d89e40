package audit

import "slices"

// checkIntervals checks the requests within the intervals that the fault driver recorded.
func (r *report) checkIntervals(operations []*operation) {
	checksByKind := map[string]string{KindNoMajority: checkNoMajority, KindRemovalBlocked: checkRemovalBlocked, KindFailedOver: checkFailover}
	for _, interval := range operations {
		name, ok := checksByKind[interval.Kind]
		if !ok {
			continue
		}
		// A request with a short timeout can fail on a busy machine, so the check needs service, not success of every request.
		isServed := map[servedClass]bool{}
		for _, o := range operations {
			if !o.isWithin(interval) || o.isOnLifecycleIndex() || slices.Contains(interval.FaultyNodes, o.Node) {
				continue
			}
			if interval.Kind == KindRemovalBlocked && o.isWrite() {
				r.expectTrue(name, !o.isAcknowledged(), "%v", o)
			} else if interval.Kind != KindRemovalBlocked && (o.isWrite() || o.isRead()) {
				class := servedClass{node: o.Node, isWrite: o.isWrite()}
				isServed[class] = isServed[class] || o.isAnswered()
				r.expectTrue(name, !o.isUnserved(), "%v", o)
			}
		}
		for class, ok := range isServed {
			r.expectTrue(name, ok, "no request of %+v was answered in %v", class, interval)
		}
	}
}

// checkRolloverHistories checks that histories over the rollover pattern are served without a controller majority. An index
// that is not placed may fail them, so an interval is skipped if a creation failed around the loss of the majority.
func (r *report) checkRolloverHistories(operations []*operation) {
	var fault *operation
	for _, interval := range operations {
		if interval.Kind == kindFault {
			fault = interval
		}
		if interval.Kind != KindNoMajority || fault == nil || slices.ContainsFunc(operations, func(o *operation) bool {
			return o.Kind == kindCreate && o.isOnLifecycleIndex() && !o.isAnswered() && o.Call <= fault.Return && o.Return >= fault.Call-unservedMicroseconds
		}) {
			continue
		}
		for _, o := range operations {
			if o.Kind == kindHistory && o.isOnLifecycleIndex() && o.isWithin(interval) {
				r.expectTrue(checkPatternService, !o.isUnserved(), "%v", o)
			}
		}
	}
}

func (o *operation) isWithin(interval *operation) bool {
	return o.Call >= interval.Call && o.Return <= interval.Return
}

func (o *operation) isUnserved() bool {
	return !o.isAnswered() && (o.RefusalStatus == 0 || o.Status != o.RefusalStatus) && o.Return-o.Call >= unservedMicroseconds
}

// unservedMicroseconds is the wait after which a failed request shows that its shard did not serve.
const unservedMicroseconds = 900_000

// servedClass is the reads or the writes that one node received.
type servedClass struct {
	node    int
	isWrite bool
}
