package engine

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const unlimitedSize = 1 << 40

// finiteDisk has a capacity, and counts the bytes in testDirectory. A deleted file keeps its space while it is open.
type finiteDisk struct {
	vfs.FS

	mutex sync.Mutex
	files map[string]*diskInode
	diskCounters
}

type diskCounters struct {
	capacity, usedSize int64
	// writtenSize and tableCount cover only tables. renameCount counts the commits of manifests.
	writtenSize, tableCount, renameCount int64
}

type diskInode struct {
	size int64
	// userCount includes the directory.
	userCount int
	isTable   bool
}

func newFiniteDisk(t *testing.T, fs vfs.FS) *finiteDisk {
	d := &finiteDisk{FS: fs, files: map[string]*diskInode{}, diskCounters: diskCounters{capacity: unlimitedSize}}
	names, _ := fs.List(testDirectory) // A new disk lacks the directory.
	for _, name := range names {
		path := fs.PathJoin(testDirectory, name)
		info, err := fs.Stat(path)
		requireNoError(t, err)
		d.files[path], d.usedSize = &diskInode{size: info.Size(), userCount: 1}, d.usedSize+info.Size()
	}
	return d
}

func (d *finiteDisk) getCounters() diskCounters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.diskCounters
}

func (d *finiteDisk) formatFiles() (text string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(d.files)) {
		text += fmt.Sprintf("\n%s %+v", path, *d.files[path])
	}
	return text
}

func (d *finiteDisk) setFreeSize(freeSize int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.capacity = d.usedSize + freeSize
}

func (d *finiteDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	c := d.getCounters()
	return vfs.DiskUsage{AvailBytes: uint64(c.capacity - c.usedSize), TotalBytes: uint64(c.capacity), UsedBytes: uint64(c.usedSize)}, nil
}

func (d *finiteDisk) releaseInode(inode *diskInode) {
	if inode != nil {
		inode.userCount--
	}
	if inode != nil && inode.userCount == 0 {
		d.usedSize -= inode.size
	}
}

func (d *finiteDisk) openFile(path string, isReplaced bool, open func() (vfs.File, error)) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	file, err := open()
	if err != nil {
		return nil, err
	}
	if isReplaced || d.files[path] == nil {
		d.releaseInode(d.files[path])
		d.files[path] = &diskInode{userCount: 1, isTable: strings.HasSuffix(path, ".sst")}
	}
	if isReplaced && d.files[path].isTable {
		d.tableCount++
	}
	d.files[path].userCount++
	return &finiteFile{File: file, disk: d, inode: d.files[path]}, nil
}

func (d *finiteDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(path, true, func() (vfs.File, error) { return d.FS.Create(path, category) })
}

func (d *finiteDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(path, false, func() (vfs.File, error) { return d.FS.Open(path, options...) })
}

func (d *finiteDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.openFile(path, false, func() (vfs.File, error) { return d.FS.OpenReadWrite(path, category, options...) })
}

func (d *finiteDisk) Remove(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseInode(d.files[path])
	delete(d.files, path)
	return d.FS.Remove(path)
}

func (d *finiteDisk) Rename(oldPath, newPath string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.releaseInode(d.files[newPath])
	d.files[newPath] = d.files[oldPath]
	delete(d.files, oldPath)
	d.renameCount++
	return d.FS.Rename(oldPath, newPath)
}

type finiteFile struct {
	vfs.File
	disk  *finiteDisk
	inode *diskInode
}

func (f *finiteFile) allocateSpace(offset int64, size int) error {
	d := f.disk
	d.mutex.Lock()
	defer d.mutex.Unlock()
	growth := max(offset+int64(size)-f.inode.size, 0)
	if d.usedSize+growth > d.capacity {
		return syscall.ENOSPC
	}
	f.inode.size, d.usedSize = f.inode.size+growth, d.usedSize+growth
	if f.inode.isTable {
		d.writtenSize += growth
	}
	return nil
}

func (f *finiteFile) Write(data []byte) (int, error) {
	if err := f.allocateSpace(f.inode.size, len(data)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *finiteFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.allocateSpace(offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *finiteFile) Close() error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.releaseInode(f.inode)
	return f.File.Close()
}
