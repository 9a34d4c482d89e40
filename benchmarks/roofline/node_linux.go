package main

import (
	"crypto/rand"
	"log"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 4096
	fileSize  = 512 << 20
	// tableWriteSize is the size of a flushed table of a node with 450 copies.
	tableWriteSize = 1 << 20
	replicaCount   = 2
	queueLength    = 1 << 16
)

// work is a number of writes, and the function that follows them.
type work struct {
	writeCount int
	onDone     func()
}

// takeBatch waits for work, and returns all that is queued.
func takeBatch(queue chan work) []work {
	batch := []work{<-queue}
	for range len(queue) {
		batch = append(batch, <-queue)
	}
	return batch
}

func combineWork(batch []work) work {
	writeCount := 0
	for _, next := range batch {
		writeCount += next.writeCount
	}
	return work{writeCount, func() {
		for _, next := range batch {
			next.onDone()
		}
	}}
}

// ringFile overwrites allocated blocks with direct writes, as the log does.
type ringFile struct {
	file   *os.File
	blocks []byte
	offset int64
}

func createRingFile() *ringFile {
	file, err := os.CreateTemp(*dataDirectory, "roofline")
	exitOnError(err)
	exitOnError(os.Remove(file.Name()))
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	exitOnError(err)
	blocks, err := unix.Mmap(-1, 0, tableWriteSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	exitOnError(err)
	_, _ = rand.Read(blocks) // A virtual disk can skip zeros.
	created := &ringFile{file: file, blocks: blocks}
	created.writeDurably(fileSize)
	return created
}

func (f *ringFile) writeDurably(size int) {
	for size = (size + blockSize - 1) &^ (blockSize - 1); size > 0; size -= len(f.blocks) {
		writtenSize, err := f.file.WriteAt(f.blocks[:min(size, len(f.blocks))], f.offset)
		exitOnError(err)
		f.offset = (f.offset + int64(writtenSize)) % fileSize
	}
	exitOnError(unix.Fdatasync(int(f.file.Fd())))
}

// startStorage returns the queue of a log that commits in groups. Tables follow in the background.
func startStorage() chan work {
	queue, tableWrites := make(chan work, queueLength), make(chan struct{}, fileSize/tableWriteSize)
	logFile, tableFile := createRingFile(), createRingFile()
	go func() {
		for range tableWrites {
			tableFile.writeDurably(tableWriteSize)
		}
	}()
	go func() {
		for dueSize := 0; ; {
			batch := combineWork(takeBatch(queue))
			logFile.writeDurably(batch.writeCount * *entrySize)
			batch.onDone()
			for dueSize += batch.writeCount * *tableSize; dueSize >= tableWriteSize; dueSize -= tableWriteSize {
				tableWrites <- struct{}{}
			}
		}
	}()
	return queue
}

func runNode() {
	logQueue, requests := startStorage(), make(chan work, queueLength)
	listener, err := net.Listen("tcp", (*addresses)[*nodeIndex])
	exitOnError(err)
	go func() {
		for {
			socket, err := listener.Accept()
			exitOnError(err)
			go (&connection{socket: socket}).receiveFrames(func(c *connection, header frameHeader) {
				queue, reply := logQueue, frameHeader{Kind: kindReply, ID: header.ID}
				if header.Kind == kindRequest {
					queue, reply.Size = requests, header.WriteCount*uint32(*replySize)
				}
				queue <- work{int(header.WriteCount), func() { c.sendFrame(reply) }}
			})
		}
	}()
	var peers []*connection
	for offset := range min(*peerCount, len(*addresses)-1) {
		peers = append(peers, dialNode(*nodeIndex+1+offset))
	}
	go replicateRequests(requests, logQueue, peers)
	time.Sleep(*duration)
}

// replicateRequests answers each request once the log and two of the peers have it. A batch sends one frame per peer.
func replicateRequests(requests, logQueue chan work, peers []*connection) {
	peerIndex := 0
	for range time.Tick(*batchInterval) {
		var local []work
		shares := map[*connection][]work{}
		for _, request := range takeBatch(requests) {
			var copyCount atomic.Int32
			entry := work{request.writeCount, func() {
				if copyCount.Add(1) == 1+replicaCount {
					request.onDone()
				}
			}}
			local = append(local, entry)
			for range replicaCount {
				peerIndex = (peerIndex + 1) % len(peers)
				shares[peers[peerIndex]] = append(shares[peers[peerIndex]], entry)
			}
		}
		logQueue <- combineWork(local)
		for peer, share := range shares {
			combined := combineWork(share)
			peer.sendRequest(kindAppend, combined.writeCount, combined.onDone)
		}
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
