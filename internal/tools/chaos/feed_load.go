package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"

	"github.com/tidwall/gjson"

	"syncset/internal/timeutil"
)

const (
	feedIndexName   = "feed"
	feedWriterCount = 4
	// A parcel's documents fit the smallest share of a feed page, so no page has to end inside them.
	scansPerParcel = 6
)

// feedLoad writes atomic groups, reads them while they commit, and follows them through the change feed.
// A group creates the pair PARCEL/N/scan and PARCEL/N/receipt, and sets PARCEL/state to N.
type feedLoad struct {
	*loadClients
	mutex sync.Mutex
	// expectedScans has the acknowledged scans that were never to be deleted, with their seq_no or -1.
	expectedScans map[string]int64
	// parcels has each writer's current parcel.
	parcels [feedWriterCount]string
}

func startFeedLoad(ctx context.Context, r *runner) (finishLoad, error) {
	clients, err := newLoadClients(ctx, r, feedIndexName, "")
	if err != nil {
		return nil, err
	}
	l := &feedLoad{loadClients: clients, expectedScans: map[string]int64{}}
	consumer := &feedConsumer{
		loadClients: clients, path: filepath.Join(r.options.Cluster.DataDirectory, "feed.jsonl"), cursors: map[int]string{},
		shardCount: r.options.ShardCount, pageSize: 4 * scansPerParcel * consumedShardCount,
	}
	for writer := range feedWriterCount {
		parcelNumber := 0
		l.repeatStep(func(ctx context.Context) error {
			parcelNumber++
			return l.writeParcel(ctx, writer, fmt.Sprintf("%d-%d", parcelNumber, writer))
		})
		l.repeatStep(func(ctx context.Context) error { return l.readParcel(ctx, writer) })
	}
	l.repeatStep(consumer.runUntilKilled)
	return func(ctx context.Context, isConverged bool) error {
		if err := l.stopClients(); err != nil || !isConverged {
			return err
		}
		var err error
		r.result.FeedChangeCount, err = consumer.checkFinalContents(ctx, l.expectedScans)
		r.result.ConsumerKillCount = consumer.killCount
		return err
	}, nil
}

// writeParcel repeats each group until its outcome is known. It then deletes the first pair of some parcels.
func (l *feedLoad) writeParcel(ctx context.Context, writer int, parcel string) error {
	l.mutex.Lock()
	l.parcels[writer] = parcel
	l.mutex.Unlock()
	path, deletesFirstPair := "/"+feedIndexName+"/_bulk?atomic=true&routing="+parcel, rand.IntN(2) == 0
	for number := 1; number <= scansPerParcel; number++ {
		isDeletedLater, source := deletesFirstPair && number == 1, buildSource(uint64(number))+"\n"
		pair := buildPair("create", parcel, number, "", source)
		if isDeletedLater {
			// An abandoned attempt can still arrive after the delete. Its version keeps it from storing the pair again.
			pair = buildPair("index", parcel, number, formatVersion(1), source)
		}
		response, err := l.sendUntilAnswered(ctx, path, fmt.Sprintf(`%s{"index":{"_id":"%s/state"%s}}`+"\n%s", pair, parcel, formatVersion(number), source))
		if err != nil {
			return err
		}
		if scan := response.Get("items.0.create"); !isDeletedLater {
			seqNo := int64(-1)
			if scan.Get("_seq_no").Exists() {
				seqNo = scan.Get("_seq_no").Int()
			}
			l.mutex.Lock()
			l.expectedScans[scan.Get("_id").Str] = seqNo
			l.mutex.Unlock()
		}
		timeutil.SleepFor(ctx, l.interval)
	}
	if !deletesFirstPair {
		return nil
	}
	_, err := l.sendUntilAnswered(ctx, path, buildPair("delete", parcel, 1, formatVersion(2), ""))
	return err
}

func formatVersion(version int) string {
	return fmt.Sprintf(`,"version_type":"external","version":%d`, version)
}

// buildPair returns the _bulk items for a scan and its receipt.
func buildPair(action, parcel string, number int, condition, sourceLine string) (items string) {
	for _, kind := range []string{"scan", "receipt"} {
		items += fmt.Sprintf(`{%q:{"_id":"%s/%d/%s"%s}}`+"\n%s", action, parcel, number, kind, condition, sourceLine)
	}
	return items
}

// readParcel reads the parcel that a writer is writing, with one search or one _mget.
func (l *feedLoad) readParcel(ctx context.Context, writer int) error {
	l.mutex.Lock()
	parcel := l.parcels[writer]
	l.mutex.Unlock()
	if parcel == "" {
		return nil
	}
	path, body, documentsPath := "_search", fmt.Sprintf(`{"size":100,"query":{"term":{"_routing":%q}}}`, parcel), "hits.hits"
	if rand.IntN(2) == 0 {
		path, body, documentsPath = "_mget", fmt.Sprintf(`{"ids":["%s/state"`, parcel), "docs.#(found==true)#"
		for number := 1; number <= scansPerParcel; number++ {
			body += fmt.Sprintf(`,"%s/%d/scan","%[1]s/%[2]d/receipt"`, parcel, number)
		}
		body += "]}"
	}
	response, err := l.sendUntilAnswered(ctx, "/"+feedIndexName+"/"+path+"?routing="+parcel, body)
	if err != nil {
		return err
	}
	documents := response.Get(documentsPath).Array()
	var stateNumber, scanNumber int64
	for _, document := range documents {
		if number := document.Get("_source.value").Int(); strings.HasSuffix(document.Get("_id").Str, "/state") {
			stateNumber = number
		} else {
			scanNumber = max(scanNumber, number)
		}
	}
	if err = checkPairs(documents); stateNumber != scanNumber {
		err = errors.Join(err, fmt.Errorf("%s of parcel %s shows a part of an atomic group: the state is %d and the last scan %d", path, parcel, stateNumber, scanNumber))
	}
	return err
}

// checkPairs verifies that one response has either both or neither of a scan and its receipt.
func checkPairs(documents []gjson.Result) error {
	balances := map[string]int{}
	for _, document := range documents {
		id, suffix := document.Get("_id").Str, "deleted="+document.Get("deleted").Raw
		if pair, isScan := strings.CutSuffix(id, "scan"); isScan {
			balances[pair+suffix]++
		} else if pair, isReceipt := strings.CutSuffix(id, "receipt"); isReceipt {
			balances[pair+suffix]--
		}
	}
	for pair, balance := range balances {
		if balance != 0 {
			return fmt.Errorf("a response shows a part of an atomic group: only one document of the pair %s", pair)
		}
	}
	return nil
}
