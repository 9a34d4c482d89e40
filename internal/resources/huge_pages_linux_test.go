package resources

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// getMappingSize returns a field of /proc/self/smaps, in bytes, for the mapping that begins at start.
func getMappingSize(t *testing.T, start uintptr, field string) int {
	t.Helper()
	text, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	_, mapping, _ := strings.Cut(string(text), "\n"+strconv.FormatUint(uint64(start), 16)+"-")
	_, value, isListed := strings.Cut(mapping, "\n"+field+":")
	if !isListed {
		t.Fatalf("smaps has no field=%s for start=%x", field, start)
	}
	kibibytes, err := strconv.Atoi(strings.Fields(value)[0])
	if err != nil {
		t.Fatal(err)
	}
	return kibibytes << 10
}

func TestOnlyResidentRangesBecomeHugePages(t *testing.T) {
	if !areHugePagesOptional() {
		t.Skip("transparent huge pages are not in the mode madvise")
	}
	const size = 5 * hugePageSize
	// The inaccessible margins keep the kernel from merging the mapping with another.
	mapping, err := unix.Mmap(-1, 0, size+2*hugePageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(mapping) })
	memory := mapping[hugePageSize-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:size]
	if err := unix.Mprotect(memory, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	start, written := uintptr(unsafe.Pointer(&memory[0])), bytes.Repeat([]byte{7}, 2*hugePageSize)
	copy(memory, written)
	copy(memory[2*hugePageSize:], written[:hugePageSize-os.Getpagesize()])
	copy(memory[3*hugePageSize:], written[:hugePageSize])
	residentSize := getMappingSize(t, start, "Rss")

	listOwnAddresses := func() []uintptr {
		addresses, err := listCollapsibleAddresses()
		if errors.Is(err, unix.ENOTTY) {
			t.Skip("the kernel lacks PAGEMAP_SCAN")
		} else if err != nil {
			t.Fatal(err)
		}
		return slices.DeleteFunc(addresses, func(address uintptr) bool { return address < start || address >= start+size })
	}
	for _, address := range listOwnAddresses() {
		if err := collapseHugePage(address); errors.Is(err, unix.ENOMEM) || errors.Is(err, unix.EAGAIN) {
			t.Skipf("the kernel has no huge page available: %v", err)
		} else if err != nil {
			t.Fatal(err)
		}
	}
	if addresses := listOwnAddresses(); len(addresses) > 0 {
		t.Errorf("addresses=%x remain to be collapsed, expected none", addresses)
	}
	if hugeSize := getMappingSize(t, start, "AnonHugePages"); hugeSize != 3*hugePageSize {
		t.Errorf("hugeSize=%d, expected %d", hugeSize, 3*hugePageSize)
	}
	if newSize := getMappingSize(t, start, "Rss"); newSize != residentSize {
		t.Errorf("residentSize=%d, expected %d as before", newSize, residentSize)
	}
	if !bytes.Equal(memory[:len(written)], written) {
		t.Error("the content has changed")
	}
}
