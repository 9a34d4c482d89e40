package node

import (
	"testing"
	"time"

	"syncset/internal/config"
)

// newMinimalOptions returns valid options with every limit at its minimum.
func newMinimalOptions() Options {
	return Options{
		Name: "a", DataDirectory: "data", Controllers: []string{"127.0.0.1:9400", "[::1]:9400"},
		MemoryBudget: int64(32 * config.MiB), LogSegmentSize: int64(16 * config.KiB), RecoveryRate: int64(64 * config.KiB),
		ScrubRate: int64(64 * config.KiB), ScrubInterval: time.Second,
		LogRetentionAge: time.Second, TombstoneRetention: time.Second, FailureTimeout: 200 * time.Millisecond, MaxQueueDelay: time.Millisecond,
	}
}

func TestOptionErrorsNameTheFlag(t *testing.T) {
	options := newMinimalOptions()
	requireNoError(t, options.validate())
	for expectedError, modifyOptions := range map[string]func(*Options){
		"--name":                 func(o *Options) { o.Name = "" },
		"--data-dir":             func(o *Options) { o.DataDirectory = "" },
		"--controllers must":     func(o *Options) { o.Controllers = nil },
		"--controllers: address": func(o *Options) { o.Controllers[1] = "127.0.0.1" },
		"--memory-budget":        func(o *Options) { o.MemoryBudget-- },
		"--log-segment-size":     func(o *Options) { o.LogSegmentSize-- },
		"--log-retention-size":   func(o *Options) { o.LogRetentionSize-- },
		"--log-retention-age":    func(o *Options) { o.LogRetentionAge-- },
		"--scrub-rate":           func(o *Options) { o.ScrubRate-- },
		"--scrub-interval":       func(o *Options) { o.ScrubInterval-- },
		"--recovery-rate":        func(o *Options) { o.RecoveryRate-- },
		"--max-batch-interval":   func(o *Options) { o.MaxBatchInterval-- },
		"--max-queue-delay":      func(o *Options) { o.MaxQueueDelay-- },
		"--tombstone-retention":  func(o *Options) { o.TombstoneRetention-- },
		"--failure-timeout is 199ms, expected at least 200ms": func(o *Options) { o.FailureTimeout -= time.Millisecond },
	} {
		options := newMinimalOptions()
		modifyOptions(&options)
		requireErrorContains(t, options.validate(), expectedError)
	}
}

func TestStartReportsAllInvalidOptions(t *testing.T) {
	_, err := Start(Options{})
	requireErrorContains(t, err, "--memory-budget")
	requireErrorContains(t, err, "--name")
}
