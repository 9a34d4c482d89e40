package main

import (
	"fmt"
	"log"
	"math/rand/v2"
	"sync"

	"github.com/tidwall/gjson"
)

const (
	mappings = `{"dynamic":false,"properties":{"order_reference":{"type":"keyword"},"depot":{"type":"keyword"},"time":{"type":"date"},"event":{"type":"keyword"}}}`
	// A parcel's scans are parcelSpacing apart in a block of scansPerParcel times that many.
	scansPerParcel, parcelSpacing = 20, 5000
	depotCount                    = 200
	// Scan number n has the time firstTime + n*timeStep, in milliseconds.
	firstTime, timeStep = 1_767_225_600_000, 20
	scansPerHour        = 3_600_000 / timeStep
)

func mixBits(number int) uint64 {
	return rand.NewPCG(uint64(number), 1).Uint64()
}

func getParcel(number int) int {
	return number/(scansPerParcel*parcelSpacing)*parcelSpacing + number%parcelSpacing
}

// getDepot is uneven: the first depot has 7% of the scans, and the last 0.25%. Scans with negative numbers have others.
func getDepot(number int) int {
	fraction := float64(mixBits(number)%1_000_000) / 1_000_000
	if number < 0 {
		return depotCount + int(fraction*depotCount)
	}
	return int(fraction * fraction * depotCount)
}

func getEvent(number int) string {
	return []string{"received", "sorted", "departed", "delivered"}[mixBits(number)>>40%4]
}

func appendScan(output []byte, number int) []byte {
	start := len(output)
	output = fmt.Appendf(output, `{"depot":"D%d","time":%d,"event":%q,"details":{`, getDepot(number), firstTime+max(number, 0)*timeStep, getEvent(number))
	for random, i := rand.NewPCG(uint64(number), 2), 0; len(output)-start < *documentSize; i++ {
		output = fmt.Appendf(output, `"reading_%d":"conveyor %d passed checkpoint %x",`, i, i, uint16(random.Uint64()))
	}
	// An indexed field comes last, so that the extraction cannot end early.
	return fmt.Appendf(output, `"end":true},"order_reference":"O%x"}`+"\n", mixBits(getParcel(number)))
}

// listDepotScans returns the ascending numbers of each depot's scans.
var listDepotScans = sync.OnceValue(func() (numbers [depotCount][]int) {
	for number := range *documentCount {
		numbers[getDepot(number)] = append(numbers[getDepot(number)], number)
	}
	return numbers
})

func pickDepot() (filter string, numbers []int) {
	depot := getDepot(rand.IntN(*documentCount))
	return fmt.Sprintf(`{"term":{"depot":"D%d"}}`, depot), listDepotScans()[depot]
}

// pickLastHour returns a filter for a depot's scans of the last hour, and the numbers of those.
func pickLastHour() (filter string, numbers []int) {
	filter, numbers = pickDepot()
	first := len(numbers)
	for first > 0 && numbers[first-1] >= *documentCount-scansPerHour {
		first--
	}
	return fmt.Sprintf(`%s,{"range":{"time":{"gte":%d}}}`, filter, firstTime+(*documentCount-scansPerHour)*timeStep), numbers[first:]
}

func requireAnswer(endpoint, filter, members, path string, expected int) gjson.Result {
	body := fmt.Appendf(nil, `{"query":{"bool":{"filter":[%s]}}%s}`, filter, members)
	response := requireSuccess("POST", "/scans/"+endpoint, body)
	if actual := response.Get(path); actual.Int() != int64(expected) {
		log.Fatalf("%s returned %s=%s, expected %d", body, path, actual.Raw, expected)
	}
	return response
}

func searchNewest(size int) {
	filter, numbers := pickDepot()
	last := min(size, len(numbers)) - 1
	requireAnswer("_search", filter, fmt.Sprintf(`,"sort":{"time":"desc"},"size":%d`, size), fmt.Sprintf("hits.hits.%d._source.time", last), firstTime+numbers[len(numbers)-1-last]*timeStep)
}

// searches require that -documents is a multiple of 100,000.
var searches = map[string]func(){
	"order": func() {
		filter := fmt.Sprintf(`{"term":{"order_reference":"O%x"}}`, mixBits(getParcel(rand.IntN(*documentCount))))
		requireAnswer("_search", filter, "", "hits.total.value", scansPerParcel)
	},
	"newest":     func() { searchNewest(100) },
	"newest5000": func() { searchNewest(5000) },
	"count": func() {
		filter, numbers := pickDepot()
		requireAnswer("_count", filter, "", "count", len(numbers))
	},
	"histogram": func() {
		filter, numbers := pickLastHour()
		requireAnswer("_search?request_cache=false", filter, `,"size":0,"track_total_hits":true,"aggs":{"a":{"date_histogram":{"field":"time","fixed_interval":"1m"}}}`, "hits.total.value", len(numbers))
	},
	// This one needs a field that no secondary index has.
	"terms": func() {
		filter, numbers := pickLastHour()
		requireAnswer("_search?request_cache=false", filter, `,"size":0,"track_total_hits":true,"aggs":{"a":{"terms":{"field":"event"}}}`, "hits.total.value", len(numbers))
	},
}
