// Command roofline moves the packets and the disk bytes of a cluster under writes, and does nothing else. Its latency is the
// floor that the machines, their network and their disks set. Start it on every machine:
//
//	roofline --nodes a:9300,b:9300,c:9300 --node-index 0 --data-dir DIR   # on each node
//	roofline --nodes a:9300,b:9300,c:9300 --rate 25000                    # on each gateway's machine; prints the latency
//
// The default sizes are those of documents of 300 bytes. Connections have no TLS and no authentication.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"log"
	"math"
	"net"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/spf13/pflag"
)

var (
	addresses     = pflag.StringSlice("nodes", nil, "HOST:PORT of each node, at least two")
	nodeIndex     = pflag.Int("node-index", -1, "index in --nodes of the node to run; without it, send load")
	dataDirectory = pflag.String("data-dir", ".", "a node's directory for 1 GiB of temporary files")
	writeRate     = pflag.Float64("rate", 25_000, "writes per second of this sender")
	duration      = pflag.Duration("duration", time.Minute, "time after which the process exits")
	batchInterval = pflag.Duration("batch-interval", 3*time.Millisecond, "time between the batches of a sender and of a primary")
	peerCount     = pflag.Int("peers-per-node", 8, "nodes among which a primary spreads its two replicas")
	entrySize     = pflag.Int("entry-size", 400, "bytes of a write in a frame and in the log")
	replySize     = pflag.Int("reply-size", 200, "bytes sent back per write, including its share of the reads")
	tableSize     = pflag.Int("table-size", 500, "bytes that flushes and merges write per logged entry")
)

const (
	kindRequest = iota
	kindAppend
	kindReply

	connectTimeout = 30 * time.Second
)

// frameHeader precedes Size bytes that nobody looks at. A reply has the ID of its request.
type frameHeader struct{ Kind, ID, WriteCount, Size uint32 }

type connection struct {
	socket net.Conn

	mutex   sync.Mutex
	buffer  []byte
	lastID  uint32
	pending sync.Map // from a request's ID to the function that its reply calls
}

func (c *connection) sendFrame(header frameHeader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer, _ = binary.Append(c.buffer[:0], binary.LittleEndian, header)
	c.buffer = append(c.buffer, make([]byte, header.Size)...)
	_, _ = c.socket.Write(c.buffer) // A sender reports the requests that stay unanswered.
}

// sendRequest is called by one goroutine per connection.
func (c *connection) sendRequest(kind uint32, writeCount int, onReply func()) {
	c.lastID++
	c.pending.Store(c.lastID, onReply)
	c.sendFrame(frameHeader{kind, c.lastID, uint32(writeCount), uint32(writeCount * *entrySize)})
}

func (c *connection) receiveFrames(onRequest func(*connection, frameHeader)) {
	reader := bufio.NewReaderSize(c.socket, 256<<10)
	for header := (frameHeader{}); binary.Read(reader, binary.LittleEndian, &header) == nil; {
		if _, err := reader.Discard(int(header.Size)); err != nil {
			return
		}
		if header.Kind != kindReply {
			onRequest(c, header)
		} else if onReply, isPending := c.pending.LoadAndDelete(header.ID); isPending {
			onReply.(func())()
		}
	}
}

func dialNode(index int) *connection {
	for deadline := time.Now().Add(connectTimeout); ; time.Sleep(100 * time.Millisecond) {
		socket, err := net.DialTimeout("tcp", (*addresses)[index%len(*addresses)], connectTimeout)
		if err == nil {
			c := &connection{socket: socket}
			go c.receiveFrames(func(*connection, frameHeader) {})
			return c
		} else if time.Now().After(deadline) {
			log.Fatal(err)
		}
	}
}

// runSender sends one frame per node and interval. Latency counts from the middle of that interval.
func runSender() {
	var nodes []*connection
	for index := range *addresses {
		nodes = append(nodes, dialNode(index))
	}
	var mutex sync.Mutex
	latencies := hdrhistogram.New(1, time.Minute.Microseconds(), 2)
	writeCount, frameCount := int(math.Ceil(*writeRate*batchInterval.Seconds()/float64(len(nodes)))), int64(0)
	for startTime, offset := time.Now(), time.Duration(0); offset < *duration; offset += *batchInterval {
		time.Sleep(time.Until(startTime.Add(offset)))
		scheduledTime := startTime.Add(offset - *batchInterval/2)
		for _, node := range nodes {
			frameCount++
			node.sendRequest(kindRequest, writeCount, func() {
				mutex.Lock()
				defer mutex.Unlock()
				_ = latencies.RecordValue(min(time.Since(scheduledTime), time.Minute).Microseconds())
			})
		}
	}
	time.Sleep(time.Second)
	mutex.Lock()
	defer mutex.Unlock()
	fmt.Printf(`{"writes_per_second":%.0f,"p50_ms":%.1f,"p99_ms":%.1f,"longest_wait_ms":%.1f,"unanswered_frames":%d}`+"\n",
		float64(latencies.TotalCount())*float64(writeCount)/duration.Seconds(), float64(latencies.ValueAtPercentile(50))/1000,
		float64(latencies.ValueAtPercentile(99))/1000, float64(latencies.Max())/1000, frameCount-latencies.TotalCount())
}

func main() {
	pflag.Parse()
	if len(*addresses) < 2 || *nodeIndex >= len(*addresses) || *peerCount < 1 || *batchInterval <= 0 || min(*entrySize, *replySize, *tableSize) < 0 {
		log.Fatal("expected at least two --nodes, a --node-index among them, and positive sizes, counts and intervals")
	}
	if *nodeIndex < 0 {
		runSender()
	} else {
		runNode()
	}
}
