package recovery

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"syncset/internal/core/protocol"
	"syncset/internal/engine"
)

func resumeInstall(t *testing.T, source, target *engine.Engine) error {
	inventory, throttle := target.GetInventory(targetCopy), func(int) error { return nil }
	var snapshot bytes.Buffer
	requireNoError(t, source.WriteIncrement(sourceCopy, inventory, &snapshot, throttle))
	_, err := target.InstallIncrement(targetCopy, inventory, &snapshot, throttle)
	return err
}

func TestTransferResumesAfterAPowerLossAtEachStep(t *testing.T) {
	t.Parallel()
	f := startResumeFixture(t)
	f.interruptTransfer(func() {})
	source, random := f.sender.engine, rand.New(rand.NewPCG(1, 1))
	disk := f.receiver.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
	var mutex sync.Mutex
	var crashedDisks []*vfs.MemFS
	target, _, err := engine.Open(engine.Options{Directory: "engine", FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	}))})
	requireNoError(t, err)
	requireNoError(t, resumeInstall(t, source, target))
	requireNoError(t, target.Close())
	if len(crashedDisks) < initialRunCount {
		t.Fatalf("the installation had %d steps, expected at least one for each of %d tables", len(crashedDisks), initialRunCount)
	}

	read := &protocol.Read{Kind: protocol.ReadExport, Limit: 10 * documentCount}
	expected, err := source.Read(sourceCopy, read)
	requireNoError(t, err)
	for step, crashed := range crashedDisks {
		target, _, err := engine.Open(engine.Options{Directory: "engine", FS: crashed})
		requireNoError(t, err)
		// Each partial table that has lost bytes costs one attempt.
		for attempt := 0; attempt < 3 && target.GetSummary(targetCopy).Applied.SeqNo == 0; attempt++ {
			err = resumeInstall(t, source, target)
		}
		requireNoError(t, err)
		if actual, err := target.Read(targetCopy, read); err != nil || !reflect.DeepEqual(actual.Documents, expected.Documents) {
			t.Errorf("step %d of %d: err=%v, or the target differs from the source", step, len(crashedDisks), err)
		}
		requireNoError(t, target.Close())
	}
}
