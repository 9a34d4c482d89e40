package audit

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"os"
	"strings"
)

const recordFormatVersion = 4

const raisedMinimum = 3

// Kinds of operation.
const (
	kindIndex            = "index"
	kindCreate           = "create"
	kindAppend           = "append" // an index request without an id
	kindUpdate           = "update" // with doc_as_upsert, unless RequiresDocument is set
	kindDelete           = "delete"
	kindGet              = "get"
	kindHistory          = "history"
	kindDeleteIndex      = "delete_index"
	kindRaiseMinimum     = "raise_minimum" // sets min_in_sync_copies to raisedMinimum
	kindPutTemplate      = "put_template"  // sets a template's version to Written
	kindGetTemplate      = "get_template"
	kindExport           = "export"       // all documents of an index, and its _count
	kindChanges          = "changes"      // a page of the consumer Batch, with at most Total changes per shard
	kindExpire           = "expire"       // the checker's own operation: the expiry of the value Written
	kindErasure          = "erasure"      // the files with a deleted document: CopyCount before a _forcemerge, and Total after it
	kindRestoreRead      = "restore_read" // a read of the index whose export has the same Batch, from the start of its restore
	kindProtect          = "protect"      // turns deletion_protection on
	kindShortenRetention = "shorten_retention"
	kindStaleCursor      = "stale_cursor" // a feed request with the cursor of a deleted index of the same name
	kindQuery            = "query"        // a search with Filter, in one routing value if Routing is set
	kindVerify           = "verify"
	kindFault            = "fault"
	KindNoMajority       = "no_majority"     // an interval without a controller majority, with all nodes healthy
	KindRemovalBlocked   = "removal_blocked" // an interval without a controller majority, with a failed member in every shard
	KindFailedOver       = "failed_over"     // an interval after the failover from a fault that leaves every shard two members
	statusNoResponse     = 0                 // the request may have been received
	statusNotSent        = -1                // the connection could not be established
	statusMalformed      = -2                // the response does not have the documented form
	lifecycleIndexPart   = "-lifecycle-"     // in the names of the indices that the workload deletes
	unknownErrorType     = "write_outcome_unknown_exception"
)

// Kinds of operation that have an Alias. Index is the one that the response names, or else the one of the request.
const (
	kindAliasSwap    = "alias_swap" // moves the alias to Index, which sorts after its earlier indices
	kindWriteBlock   = "write_block"
	kindAliasWrite   = "alias_write"
	kindIndexWrite   = "index_write" // names the index
	kindAliasGet     = "alias_get"
	kindAliasSearch  = "alias_search"
	kindAliasListing = "alias_listing" // the ids of all documents of an index
)

// Other requests that perform a get or a history.
const (
	viaSearch     = "search"      // an ids query over all shards
	viaNoopUpdate = "noop_update" // an update that changes nothing and returns the source
	viaNoopItem   = "noop_item"   // a _bulk item that changes nothing, and returns only the version
	viaOmission   = "omission"    // the checker's own get: a query has omitted the key, so its value was none of ExcludedValues
	viaPages      = "pages"       // a history in pages of historyPageSize, with search_after
)

// Other values of Via.
const (
	viaGroup   = "group"   // an item of an atomic group, or of an _mget of one routing value
	viaScroll  = "scroll"  // an export by scroll, without a _count
	viaCount   = "count"   // a restore read that has only Total
	viaNow     = "now"     // a feed page of a consumer that began with start=now
	viaRestore = "restore" // an export of a restored index, with the name of the original and the times of the snapshot
)

const versionTypeForce = "force"

// Causes of a 410 from the change feed, which the record has as ErrorType.
const (
	causeRestored  = "restored"
	causeExpired   = "expired"
	causePurged    = "purged"
	causeRecreated = "recreated"
)

// Names of the faults that change what the checks accept.
const (
	FaultRecoverCluster  = "recover_cluster"
	FaultFinalizeUpgrade = "finalize_upgrade"
)

const historyPageSize = 3

// The documents of values from largeValueOffset on have largePaddingSize bytes of padding.
const (
	largeValueOffset = 1 << 40
	largePaddingSize = 1 << 20
)

// documentKey is a document's identity.
type documentKey struct {
	Index   string `json:"index,omitempty"`
	Routing string `json:"routing,omitempty"`
	ID      string `json:"id,omitempty"`
}

// revision is what a response says about one version of a document.
type revision struct {
	Version int64 `json:"version,omitempty"`
	SeqNo   int64 `json:"seq_no,omitempty"`
	Term    int64 `json:"term,omitempty"`
	// Value and Patch identify the last full write and the last later update.
	Value int64 `json:"value,omitempty"`
	Patch int64 `json:"patch,omitempty"`
	// Checksum covers the source. An update encodes the source again, so after one it covers only the padding.
	Checksum uint32 `json:"checksum,omitempty"`
	// IsDeleted marks a tombstone in the change feed.
	IsDeleted bool `json:"is_deleted,omitempty"`
}

func (r revision) getLastWritten() int64 { return cmp.Or(r.Patch, r.Value) }

// hit is one document of a history or an export.
type hit struct {
	documentKey
	revision
}

// operation is one request, or one item of a _bulk or _mget request, with its result.
type operation struct {
	Kind string `json:"kind"`
	documentKey
	Node int    `json:"node,omitempty"`
	Via  string `json:"via,omitempty"`
	// Call and Return are microseconds on the recorder's monotonic clock.
	Call   int64 `json:"call"`
	Return int64 `json:"return"`
	// Batch identifies the _bulk or _mget request. Its items are recorded in request order.
	Batch int64 `json:"batch,omitempty"`
	// Written is the value that a write sends. It is unique in the record.
	Written         int64     `json:"written,omitempty"`
	Condition       *revision `json:"condition,omitempty"`
	VersionType     string    `json:"version_type,omitempty"`
	ExternalVersion int64     `json:"external_version,omitempty"`
	IsFinal         bool      `json:"is_final,omitempty"`
	IsScanner       bool      `json:"is_scanner,omitempty"`
	IsCaughtUp      bool      `json:"is_caught_up,omitempty"`
	// RefusalStatus is the status of a request that must be refused. With 401, the request is from a deleted user.
	RefusalStatus int `json:"refusal_status,omitempty"`
	// IsInvalid gives the document a duplicate member name.
	IsInvalid bool `json:"is_invalid,omitempty"`
	// RequiresDocument makes an update fail if the document is missing.
	RequiresDocument bool `json:"requires_document,omitempty"`
	// Alias is set on the operations of an aliasLoad. IsFenced marks a change whose response says that every shard enforces it.
	Alias    string `json:"alias,omitempty"`
	IsFenced bool   `json:"is_fenced,omitempty"`
	// Filter and DepotCounts are a query's filter and the buckets of its aggregation.
	Filter         *queryFilter   `json:"filter,omitempty"`
	DepotCounts    map[string]int `json:"depot_counts,omitempty"`
	ExcludedValues []int64        `json:"excluded_values,omitempty"`
	// FaultyNodes are the nodes that need not answer in an interval.
	FaultyNodes []int `json:"faulty_nodes,omitempty"`

	Status    int    `json:"status"`
	ErrorType string `json:"error_type,omitempty"`
	Detail    string `json:"detail,omitempty"`
	CopyCount int    `json:"copy_count,omitempty"`
	revision
	Hits  []hit `json:"hits,omitempty"`
	Total int   `json:"total,omitempty"`
}

func (o *operation) isWrite() bool {
	return o.Kind == kindIndex || o.Kind == kindCreate || o.Kind == kindAppend || o.Kind == kindUpdate || o.Kind == kindDelete
}

// isBulkItem reports whether o must take effect after the earlier items of its key and Batch.
func (o *operation) isBulkItem() bool { return o.Batch != 0 && (o.isWrite() || o.Via == viaNoopItem) }

func (o *operation) isNoopUpdate() bool { return o.Via == viaNoopUpdate || o.Via == viaNoopItem }

func (o *operation) isRead() bool { return o.Kind == kindGet || o.Kind == kindHistory }

func (o *operation) isOnTemplate() bool {
	return o.Kind == kindPutTemplate || o.Kind == kindGetTemplate
}

func (o *operation) isSuccessful() bool {
	return o.Status == http.StatusOK || o.Status == http.StatusCreated
}

// isAcknowledged reports whether o is a write whose status means "durable".
func (o *operation) isAcknowledged() bool {
	return o.isWrite() && (o.isSuccessful() || o.Kind == kindDelete && o.Status == http.StatusNotFound && o.ErrorType == "")
}

// isAnswered reports whether the result says something about the stored state.
func (o *operation) isAnswered() bool {
	return o.isSuccessful() || o.Status == http.StatusConflict || o.Status == http.StatusNotFound
}

// isRefused reports whether o must have no effect. A node with an old state may not know the scanner's user yet.
func (o *operation) isRefused() bool {
	return o.Status == statusNotSent || o.Status == http.StatusTooManyRequests || o.Status == http.StatusServiceUnavailable ||
		o.RefusalStatus != 0 && (o.Status == o.RefusalStatus || o.isWrite() && o.Status == statusNoResponse) ||
		o.IsScanner && o.Status == http.StatusUnauthorized || o.isForbidden() && (o.Status == http.StatusForbidden || o.Status == statusNoResponse)
}

func (k documentKey) isOnExpiringIndex() bool { return strings.HasSuffix(k.Index, expiringIndexSuffix) }

func (o *operation) isOnLifecycleIndex() bool { return IsTemporaryIndex(o.Index) }

// String returns o as JSON.
func (o *operation) String() string {
	text, _ := json.Marshal(o) // every field can be encoded
	return string(text)
}

// buildSource returns the document for value. Any decoding and encoding would change its bytes.
func buildSource(value int64) string {
	return fmt.Sprintf(`{ "z":1.50, "value" :%d,"depot":%q,"text":"\u00e9é\/<😀>","large":12345678901234567890123e0,"padding":"%s"}`, value, getDepot(value), buildPadding(value))
}

// buildPadding returns text that differs between values. One in 499 is up to 128 KiB long, so it spans storage blocks and network buffers.
func buildPadding(value int64) string {
	size := int(value * value % 997)
	if value >= largeValueOffset {
		size = largePaddingSize
	} else if value%499 == 0 {
		size *= 128
	}
	return strings.Repeat(fmt.Sprintf("%08x", uint32(value*2654435761)), size/8)
}

func computeChecksum(source string) uint32 { return crc32.ChecksumIEEE([]byte(source)) }

// recordHeader is the first line of a record, which is gzip-compressed JSON Lines.
type recordHeader struct {
	FormatVersion int `json:"format_version"`
}

func writeRecord(path string, operations []*operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	encoder := json.NewEncoder(compressor)
	err = encoder.Encode(recordHeader{recordFormatVersion})
	for i := 0; i < len(operations) && err == nil; i++ {
		err = encoder.Encode(operations[i])
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

func readRecord(path string) ([]*operation, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(decompressor)
	var header recordHeader
	if err := decoder.Decode(&header); err != nil {
		return nil, err
	}
	if header.FormatVersion != recordFormatVersion {
		return nil, fmt.Errorf("format_version is %d, expected %d", header.FormatVersion, recordFormatVersion)
	}
	var operations []*operation
	for {
		next := &operation{}
		if err := decoder.Decode(next); errors.Is(err, io.EOF) {
			return operations, nil
		} else if err != nil {
			return nil, err
		}
		operations = append(operations, next)
	}
}
