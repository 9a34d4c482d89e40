package bench

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"
)

// parcel identifies one parcel. A slot holds a succession of parcels, numbered by generation.
type parcel struct{ slot, generation uint32 }

// documentKind distinguishes a parcel's documents.
type documentKind uint8

const (
	kindScan        documentKind = iota // one per scan, routed by the parcel id
	kindState                           // the delivery state, written with external versions
	kindPreferences                     // the recipient's preferences, written with _update
)

const (
	paddingPoolSize = 4 << 20
	// firstEventTime is 2025-01-01 in Unix milliseconds. A state's version is this plus its revision.
	firstEventTime = 1_735_689_600_000
)

var (
	eventNames   = []string{"accepted", "arrived_at_depot", "sorted", "departed_depot", "customs_cleared", "out_for_delivery", "delivery_attempted", "delivered"}
	depotNames   = []string{"AMS", "BCN", "BER", "BRU", "CDG", "CPH", "DUB", "FRA", "HAM", "LEJ", "LHR", "LIS", "MAD", "MXP", "VIE", "WAW"}
	serviceNames = []string{"standard", "express", "economy", "overnight"}
)

// documentFactory derives every id and document from the seed, so the checker stores none of them.
type documentFactory struct {
	key      uint64
	workload Workload
	padding  []byte // random base64 text
}

func newDocumentFactory(seed uint64, workload Workload) *documentFactory {
	var streamSeed [32]byte
	binary.LittleEndian.PutUint64(streamSeed[:], seed)
	randomBytes := make([]byte, base64.RawURLEncoding.DecodedLen(paddingPoolSize)+max(workload.DocumentSize, workload.MaxScanSize))
	_, _ = rand.NewChaCha8(streamSeed).Read(randomBytes) // It never fails.
	return &documentFactory{key: mixBits(seed), workload: workload, padding: base64.RawURLEncoding.AppendEncode(nil, randomBytes)}
}

// mixBits is the SplitMix64 finalizer, a bijection.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func (f *documentFactory) hashParcel(p parcel) uint64 {
	return mixBits(f.key ^ (uint64(p.slot)<<32 | uint64(p.generation)))
}

func (f *documentFactory) hashDocument(kind documentKind, p parcel, number uint32) uint64 {
	return mixBits(f.hashParcel(p) + uint64(number)<<2 + uint64(kind))
}

// getEventTime returns Unix milliseconds.
func (f *documentFactory) getEventTime(kind documentKind, p parcel, number uint32) int64 {
	hash := f.hashDocument(kind, p, number)
	if kind == kindScan && f.workload.IsChronological {
		return f.getScanTime(p, number, mixBits(^hash))
	}
	return firstEventTime + int64(f.hashParcel(p)%86_400_000) + int64(number)*60_000 + int64(hash%60_000)
}

// appendRouting appends nothing for a document that is routed by its id.
func (f *documentFactory) appendRouting(output []byte, kind documentKind, p parcel) []byte {
	if kind == kindScan || kind == kindState && f.workload.IsStateRouted {
		return f.appendParcelID(output, p)
	}
	return output
}

// appendParcelID appends an id of fixed length that is uniformly distributed over the key order.
func (f *documentFactory) appendParcelID(output []byte, p parcel) []byte {
	const alphabet = "0123456789ABCDEFGHJKMNPQRSTVWXYZ"
	output = append(output, "PK"...)
	for hash, digit := f.hashParcel(p), 0; digit < 13; hash, digit = hash>>5, digit+1 {
		output = append(output, alphabet[hash&31])
	}
	return output
}

// appendID appends a document id. number matters only for a scan.
func (f *documentFactory) appendID(output []byte, kind documentKind, p parcel, number uint32) []byte {
	switch kind {
	case kindState:
		return f.appendParcelID(append(output, "state-"...), p)
	case kindPreferences:
		return f.appendParcelID(append(output, "preferences-"...), p)
	}
	switch f.workload.IDShape {
	case IDShapeUUID:
		high := mixBits(f.hashParcel(p) ^ mixBits(uint64(number)))
		low := mixBits(high + f.hashParcel(p))
		return fmt.Appendf(output, "%08x-%04x-4%03x-%04x-%012x", high>>32, high>>16&0xffff, high&0xfff, low>>50|0x8000, low&(1<<48-1))
	case IDShapeTimeFirst:
		output = append(strconv.AppendInt(output, f.getEventTime(kindScan, p, number), 10), '-')
	}
	output = append(f.appendParcelID(output, p), "-00000"...)
	for index := len(output) - 1; number > 0; index, number = index-1, number/10 {
		output[index] = '0' + byte(number%10)
	}
	return output
}

// appendSource appends the JSON document with the given scan number or revision. It has
// the size that the Workload selects, unless the fields before the signature are longer.
func (f *documentFactory) appendSource(output []byte, kind documentKind, p parcel, number uint32) []byte {
	start := len(output)
	parcelHash := f.hashParcel(p)
	hash := f.hashDocument(kind, p, number)
	appendNumber := func(prefix string, value uint64) { output = strconv.AppendUint(append(output, prefix...), value, 10) }
	appendText := func(prefix, text string) { output = append(append(output, prefix...), text...) }

	output = f.appendParcelID(append(output, `{"parcel_id":"`...), p)
	if kind == kindScan {
		appendNumber(`","scan_number":`, uint64(number))
	} else {
		appendNumber(`","revision":`, uint64(number))
	}
	appendText(`,"event":"`, eventNames[hash%uint64(len(eventNames))])
	output = time.UnixMilli(f.getEventTime(kind, p, number)).UTC().AppendFormat(append(output, `","event_time":"`...), time.RFC3339Nano)
	appendText(`","depot":"`, depotNames[hash>>8%uint64(len(depotNames))])
	appendNumber(`","device_id":"scanner-`, hash>>12%20_000)
	appendNumber(`","location":{"lat":`, 38+hash>>16%20)
	appendNumber(`.`, 10_000+hash>>20%90_000|1) // Odd, because the _update of OpenSearch drops trailing zeros.
	appendNumber(`,"lon":`, hash>>28%22)
	appendNumber(`.`, 10_000+hash>>32%90_000|1)
	appendNumber(`},"weight_grams":`, 50+parcelHash>>8%30_000)
	appendText(`,"service":"`, serviceNames[parcelHash>>32%uint64(len(serviceNames))])
	output = append(output, `","signature":"`...)
	size := f.workload.DocumentSize
	if minSize, maxSize := f.workload.MinScanSize, f.workload.MaxScanSize; kind == kindScan && maxSize > 0 {
		size = minSize + int(mixBits(hash+1)%uint64(maxSize-minSize+1))
	}
	paddingSize := max(0, size-(len(output)-start)-len(`"}`))
	output = append(output, f.padding[mixBits(hash)%paddingPoolSize:][:paddingSize]...)
	return append(output, `"}`...)
}
