package main

import (
	"fmt"
	"strconv"

	"syncset/internal/tools/bench"
)

// Valkey and etcd store opaque values, so each value is the external version followed by the source.
// The version has a fixed width, which makes the byte order of values the order of their versions.
const versionWidth = 19

func encodeVersion(version uint64) []byte { return fmt.Appendf(nil, "%0*d", versionWidth, version) }

func encodeValue(item *bench.Item) []byte { return append(encodeVersion(item.Version), item.Source...) }

// decodeValue sets the result of a get. A nil value means that the document does not exist.
func decodeValue(item *bench.Item, value []byte) {
	if value == nil {
		item.Outcome = bench.OutcomeNotFound
		return
	}
	version, err := strconv.ParseUint(string(value[:min(len(value), versionWidth)]), 10, 64)
	item.Outcome, item.ResultVersion, item.ResultSource = bench.OutcomeOK, version, getSource(value)
	if err != nil {
		item.Outcome, item.ResultSource = bench.OutcomeInvalid, value
	}
}

func getSource(value []byte) []byte { return value[min(len(value), versionWidth):] }

// getRoutingValue returns the key that an item shares with the rest of its history.
func getRoutingValue(item *bench.Item) []byte {
	if len(item.Routing) > 0 {
		return item.Routing
	}
	return item.ID
}

func setWriteOutcome(item *bench.Item, isApplied bool) {
	item.Outcome = bench.OutcomeConflict
	if isApplied {
		item.Outcome = bench.OutcomeOK
	}
}

// unsupportedActionMessage explains the outcome of updates and deletes in the peers' drivers.
const unsupportedActionMessage = "no row of the comparison updates or deletes, so this driver does not"
