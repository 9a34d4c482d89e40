package transfer

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"syncset/internal/core/recordmerge"
)

// maxUnlistedBatchCount bounds the keys of one request, each of which carries an origin.
const maxUnlistedBatchCount = 250

// salvagedKeys describes the salvaged lines of the input, including the rejected ones.
type salvagedKeys struct {
	// hashes has the sum of each key's hash and its line's export id, because the input can also have the older copy's file.
	hashes   []uint64
	checksum uint64
	// removalOrigin and expectedChecksum are from the last line that has them.
	removalOrigin    string
	expectedChecksum uint64
}

func (k *salvagedKeys) addLine(r *record) {
	if r.kind != kindSalvaged {
		return
	}
	hash := recordmerge.HashKey(r.getKey())
	k.hashes, k.checksum = append(k.hashes, hash+parseExportID(r.origin)), k.checksum+hash
	if r.removalOrigin != "" {
		k.removalOrigin, k.expectedChecksum = strings.Clone(r.removalOrigin), r.keyChecksum
	}
}

// parseExportID takes the validated origin of a record, which can be empty.
func parseExportID(originText string) uint64 {
	if originText == "" {
		return 0
	}
	offered, _ := recordmerge.ParseOriginText(originText)
	return recordmerge.GetExportID(offered)
}

// isComplete reports whether the input has exactly the keys that one salvage command found in undamaged copies.
func (k *salvagedKeys) isComplete() bool {
	return k.removalOrigin != "" && k.checksum == k.expectedChecksum
}

// unlistedCounts counts the documents that remain although a salvaged copy may have removed them.
type unlistedCounts struct {
	// namedCount of them are proven to have been in that copy. The unprovenCount others can be of another shard.
	namedCount, unprovenCount int
}

// resolveUnlistedDocuments reads each shard that fails one of checks, which have exportID. It deletes the documents that the input proves
// removed, and reports those that it only may have removed.
func (m *importer) resolveUnlistedDocuments(ctx context.Context, checks []record, exportID uint64) (total unlistedCounts, err error) {
	slices.Sort(m.salvagedKeys.hashes)
	reader := &exporter{session: m.session}
	reader.pageDocumentCount.Store(maxPageDocumentCount)
	unprovenCounts := map[bool]int{} // The key is whether the shard has a document of the input.
	for shard := 0; shard == 0 || shard < reader.shardCount; shard++ {
		counts, hasListedKey, err := m.resolveShard(ctx, reader, shard, checks, exportID)
		if err != nil {
			return unlistedCounts{}, err
		}
		total.namedCount += counts.namedCount
		unprovenCounts[hasListedKey] += counts.unprovenCount
	}
	// If the input's documents are in some shards, the unproven ones of the others are not from the salvaged shard.
	_, hasListedKey := unprovenCounts[true]
	total.unprovenCount = unprovenCounts[hasListedKey]
	return total, nil
}

func (m *importer) resolveShard(ctx context.Context, reader *exporter, shard int, checks []record, exportID uint64) (counts unlistedCounts, hasListedKey bool, err error) {
	isListed := func(r record) bool { return m.salvagedKeys.hasKey(&r, exportID) }
	for after, hasMore := "", true; hasMore; {
		page := reader.readChunk(ctx, shard, after)
		if page.err != nil {
			return counts, false, fmt.Errorf("read shard %d: %w", shard, page.err)
		}
		stored, err := parseStoredKeys(page.lines)
		if err != nil {
			return counts, false, err
		}
		if after == "" && len(stored) > 0 {
			results, err := m.sendMerges(ctx, buildChecks(checks, stored[:1], false))
			if err != nil || !slices.ContainsFunc(results, isSuperseded) {
				return counts, false, err
			}
		}
		hasListedKey = hasListedKey || slices.ContainsFunc(stored, isListed)
		for unlisted := range slices.Chunk(slices.DeleteFunc(stored, isListed), maxUnlistedBatchCount) {
			if err := m.resolveBatch(ctx, checks, unlisted, &counts); err != nil {
				return counts, false, err
			}
		}
		after, hasMore = page.after, page.after != ""
	}
	return counts, hasListedKey, nil
}

// hasKey reports whether the key of r has a line with exportID, or one without an origin. It requires sorted hashes.
func (k *salvagedKeys) hasKey(r *record, exportID uint64) bool {
	hash := recordmerge.HashKey(r.getKey())
	_, isInExport := slices.BinarySearch(k.hashes, hash+exportID)
	_, lacksOrigin := slices.BinarySearch(k.hashes, hash)
	return isInExport || lacksOrigin
}

// parseStoredKeys returns a deletion without an origin for each export line. It keeps the document's version.
func parseStoredKeys(lines []byte) (deletions []record, err error) {
	for line := range bytes.Lines(lines) {
		stored, err := Fields{}.parseLine(bytes.TrimSpace(line))
		if err != nil {
			return nil, fmt.Errorf("export line %.100q: %w", line, err)
		}
		deletions = append(deletions, record{
			kind: kindSalvaged, id: stored.id, routing: stored.routing, version: stored.version, hasVersion: true, isDeletion: true, isMerge: true,
		})
	}
	return deletions, nil
}

// buildChecks returns each of checks for the first of keys, then for the second, and so on.
func buildChecks(checks, keys []record, checksRecord bool) (built []record) {
	for _, key := range keys {
		for _, check := range checks {
			check.id, check.routing, check.checksRecord = key.id, key.routing, checksRecord
			built = append(built, check)
		}
	}
	return built
}

// selectOutdated returns those of deletions whose key holds a document that the copy of one of checks may have removed.
func (m *importer) selectOutdated(ctx context.Context, checks, deletions []record) (outdated []record, err error) {
	results, err := m.sendMerges(ctx, buildChecks(checks, deletions, true))
	for i := 0; i < len(deletions) && err == nil; i++ {
		if slices.ContainsFunc(results[i*len(checks):(i+1)*len(checks)], isSuperseded) {
			outdated = append(outdated, deletions[i])
		}
	}
	return outdated, err
}

// resolveBatch leaves each decision to the primary, which deletes only a record of the salvaged copy's own history.
func (m *importer) resolveBatch(ctx context.Context, checks, unlisted []record, counts *unlistedCounts) error {
	outdated, err := m.selectOutdated(ctx, checks, unlisted)
	if err == nil && m.salvagedKeys.isComplete() && !m.options.KeepsExisting {
		if err = m.deleteDocuments(ctx, outdated); err == nil {
			outdated, err = m.selectOutdated(ctx, checks, outdated)
		}
	}
	if err != nil {
		return err
	}
	provingChecks := slices.Clone(checks)
	for i := range provingChecks {
		provingChecks[i].requiresProof = true
	}
	named, err := m.selectOutdated(ctx, provingChecks, outdated)
	if err != nil {
		return err
	}
	counts.namedCount += len(named)
	counts.unprovenCount += len(outdated) - len(named)
	if m.options.OnUnlisted != nil {
		for _, remaining := range named {
			m.options.OnUnlisted(remaining.id, remaining.routing)
		}
	}
	return nil
}

func (m *importer) deleteDocuments(ctx context.Context, deletions []record) error {
	for i := range deletions {
		deletions[i].origin = m.salvagedKeys.removalOrigin
	}
	results, err := m.sendMerges(ctx, deletions)
	for _, result := range results {
		if result == nil {
			m.incrementCounter(&m.result.Deleted)
		}
	}
	return err
}
