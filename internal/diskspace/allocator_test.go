package diskspace

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"syncset/internal/testutil"
)

// testDisk has a watermark of 100 bytes, so a copy leaves 150.
type testDisk struct {
	Allocator
	freeSize atomic.Int64
}

func newTestDisk(freeSize int64) *testDisk {
	d := &testDisk{}
	d.freeSize.Store(freeSize)
	d.MeasureUsage = func() Usage { return Usage{FreeSize: d.freeSize.Load(), Watermark: 100} }
	return d
}

// requireRoom allocates size, after it has checked that one more byte is refused.
func (d *testDisk) requireRoom(t *testing.T, priority Priority, size int64) *Allocation {
	t.Helper()
	if _, err := d.Allocate(d.MeasureUsage(), Request{Priority: priority, Size: size + 1}); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("priority=%d and size=%d: err=%v, expected ErrNoSpace", priority, size+1, err)
	}
	allocation, err := d.Allocate(d.MeasureUsage(), Request{Priority: priority, Size: size})
	testutil.RequireNoError(t, err)
	return allocation
}

func (d *testDisk) writeBytes(allocation *Allocation, size int) error {
	d.freeSize.Add(-int64(size))
	return allocation.RecordWrite(size)
}

func TestEachPriorityLeavesItsFloor(t *testing.T) {
	for _, test := range []struct {
		priority               Priority
		freeSize, expectedSize int64
	}{
		{PriorityBuild, 1000, 850}, {PriorityCopy, 1000, 850}, {PriorityMerge, 1000, 900}, {PriorityExpiry, 1000, 900},
		{PriorityMerge, 120, 20}, {PriorityExpiry, 120, 60}, {PriorityMerge, 80, 40},
	} {
		newTestDisk(test.freeSize).requireRoom(t, test.priority, test.expectedSize)
	}
}

func TestCopiesShareTheAvailableSpace(t *testing.T) {
	d := newTestDisk(250)
	first, err := d.AllocateCopy(2, 90, 30)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, d.writeBytes(first, 10))
	if sizes, availableSize := d.ListIncomingCopies(); sizes[2] != 90 || availableSize != 40 {
		t.Fatalf("sizes=%v and availableSize=%d, expected 90 for copy 2, and 40", sizes, availableSize)
	}
	d.requireRoom(t, PriorityCopy, 40)
	first.Release()
	d.requireRoom(t, PriorityCopy, 50)
}

func TestMergeDoesNotTakeTheSpaceOfACopy(t *testing.T) {
	d := newTestDisk(1000)
	incoming := d.requireRoom(t, PriorityCopy, 850)
	merge := d.requireRoom(t, PriorityMerge, 50)
	testutil.RequireNoError(t, errors.Join(d.writeBytes(incoming, 800), d.writeBytes(merge, 40), d.writeBytes(incoming, 50), d.writeBytes(merge, 10)))
}

func TestHigherPriorityRevokesALowerOne(t *testing.T) {
	d := newTestDisk(1000)
	merge := d.requireRoom(t, PriorityMerge, 900)
	incoming := d.requireRoom(t, PriorityCopy, 850)
	testutil.RequireNoError(t, d.writeBytes(incoming, 100))
	if err := d.writeBytes(merge, 60); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("the merge has err=%v, expected ErrNoSpace", err)
	}
	merge.Release()
	d.freeSize.Add(60)
	d.requireRoom(t, PriorityExpiry, 800)
	if err := d.writeBytes(incoming, 1); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("the copy has err=%v, expected ErrNoSpace", err)
	}
}

func TestConcurrentAllocationsNeverExceedTheSpace(t *testing.T) {
	d := newTestDisk(1150)
	var allocatedSize atomic.Int64
	var workers sync.WaitGroup
	for range 16 {
		workers.Go(func() {
			for range 1000 {
				if allocation, err := d.AllocateCopy(1, 300, 0); err == nil {
					if size := allocatedSize.Add(300); size > 1000 {
						t.Errorf("allocatedSize=%d, expected at most 1000", size)
					}
					allocatedSize.Add(-300)
					allocation.Release()
				}
			}
		})
	}
	workers.Wait()
}

func TestCopyIsAdmittedIntoTheSpaceThatAMergeHasWritten(t *testing.T) {
	for priority, size := range map[Priority]int64{PriorityMerge: 900, PriorityBuild: 850} {
		d := newTestDisk(1000)
		lower := d.requireRoom(t, priority, size)
		testutil.RequireNoError(t, d.writeBytes(lower, 800))
		incoming := d.requireRoom(t, PriorityCopy, 850)
		testutil.RequireNoError(t, d.writeBytes(incoming, 10))
		if err := d.writeBytes(lower, 1); !errors.Is(err, ErrNoSpace) {
			t.Errorf("priority=%d has err=%v, expected ErrNoSpace", priority, err)
		}
	}
}

func TestCopyContinuesWhileTheInputsOfAMergeAreDeleted(t *testing.T) {
	d := newTestDisk(1000)
	var transientSize int64
	d.GetTransientSize = func() int64 { return transientSize }
	incoming, merge := d.requireRoom(t, PriorityCopy, 850), d.requireRoom(t, PriorityMerge, 50)
	testutil.RequireNoError(t, errors.Join(d.writeBytes(incoming, 830), d.writeBytes(merge, 50)))
	merge.Release()
	transientSize = 50
	testutil.RequireNoError(t, d.writeBytes(incoming, 20))
	if err := d.writeBytes(incoming, 1); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("the copy has err=%v below the watermark, expected ErrNoSpace", err)
	}
}

func TestAdmittedMergeDoesNotRevokeAnotherMerge(t *testing.T) {
	d := newTestDisk(1000)
	d.requireRoom(t, PriorityCopy, 850)
	first, err := d.Allocate(d.MeasureUsage(), Request{Priority: PriorityMerge, Size: 40})
	testutil.RequireNoError(t, errors.Join(err, d.writeBytes(first, 30)))
	second := d.requireRoom(t, PriorityMerge, 10)
	testutil.RequireNoError(t, errors.Join(d.writeBytes(second, 10), d.writeBytes(first, 10)))
}
