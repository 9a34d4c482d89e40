package node

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"syncset/internal/backup/repository"
	"syncset/internal/config"
	"syncset/internal/core/dataplane"
	"syncset/internal/metrics"
)

// Options configures a Node.
type Options struct {
	Name, Rack    string
	DataDirectory string
	// ConvertsData allows opening a data directory below cluster.PreviousVersion.
	ConvertsData bool
	Controllers  []string
	// TransportAdvertise defaults to the bound TransportListen address.
	TransportListen, TransportAdvertise string
	// SourceIP, if not nil, is the origin of a gateway's connections.
	SourceIP net.IP
	// HTTPURL is the advertised base URL for clients.
	HTTPURL string
	// TLS is nil for plaintext.
	TLS *tls.Config

	MemoryBudget     int64
	LogSegmentSize   int64
	LogRetentionSize int64
	LogRetentionAge  time.Duration
	// DiskReserve is the free space below which writes are refused.
	DiskReserve int64
	// ScrubRate limits the background check of all files, in bytes per second. ScrubInterval is the shortest pause before one.
	// If ScrubRate or LogRetentionSize is zero, it follows the size of the disk.
	ScrubRate     int64
	ScrubInterval time.Duration
	// RecoveryRate limits snapshot transfers, in bytes per second.
	RecoveryRate       int64
	FailureTimeout     time.Duration
	TombstoneRetention time.Duration
	// MinPartitionSize is that of replication.Options.
	MinPartitionSize int64
	// MaxBatchInterval bounds how long a request waits for others at each node.
	MaxBatchInterval time.Duration
	// MaxQueueDelay is the latency to which an overloaded node limits its requests in flight.
	MaxQueueDelay time.Duration

	Repositories repository.Config

	Recorder *metrics.Recorder
	Logger   *slog.Logger
}

func (o *Options) getPlaneOptions() dataplane.Options {
	options := dataplane.NewDefaultOptions()
	options.FlowControl.MaxBatchInterval, options.FlowControl.TargetLatency = o.MaxBatchInterval, o.MaxQueueDelay
	options.StripeCount = stripesPerThread * getLoopThreadCount()
	host := &options.Replication
	host.FailureTimeout, host.TombstoneRetention = o.FailureTimeout, o.TombstoneRetention
	host.MinPartitionSize = uint64(o.MinPartitionSize)
	host.MaxLargeReadCount = 2 * o.getLargeReadWorkerCount()
	host.MaxPendingSize = int(o.MemoryBudget * pendingMemoryPercent / 100)
	host.MaxShardPendingSize = min(host.MaxShardPendingSize, host.MaxPendingSize/2)
	return options
}

func (o *Options) validate() error {
	errs := []error{
		checkMinimum("log-segment-size", config.ByteSize(o.LogSegmentSize), 16*config.KiB),
		checkMinimum("log-retention-size", config.ByteSize(o.LogRetentionSize), 0),
		checkMinimum("log-retention-age", o.LogRetentionAge, time.Second),
		checkMinimum("recovery-rate", config.ByteSize(o.RecoveryRate), 64*config.KiB),
		checkMinimum("scrub-rate", config.ByteSize(cmp.Or(o.ScrubRate, minScrubRate)), 64*config.KiB),
		checkMinimum("scrub-interval", o.ScrubInterval, time.Second),
		checkMinimum("tombstone-retention", o.TombstoneRetention, time.Second),
		o.Repositories.S3.Validate(),
	}
	if o.DataDirectory == "" {
		errs = append(errs, errors.New("--data-dir must not be empty"))
	}
	return errors.Join(append(errs, o.validateCommon())...)
}

// validateCommon checks the options that a gateway has too.
func (o *Options) validateCommon() error {
	errs := []error{
		checkMinimum("memory-budget", config.ByteSize(o.MemoryBudget), 32*config.MiB),
		checkMinimum("failure-timeout", o.FailureTimeout, 200*time.Millisecond),
		checkMinimum("max-batch-interval", o.MaxBatchInterval, 0),
		checkMinimum("max-queue-delay", o.MaxQueueDelay, time.Millisecond),
	}
	if o.Name == "" || len(o.Controllers) == 0 {
		errs = append(errs, errors.New("--name and --controllers must not be empty"))
	}
	for _, address := range o.Controllers {
		if _, _, err := net.SplitHostPort(address); err != nil {
			errs = append(errs, fmt.Errorf("--controllers: %w", err))
		}
	}
	return errors.Join(errs...)
}

func checkMinimum[Value ~int64](flagName string, value, minimum Value) error {
	if value < minimum {
		return fmt.Errorf("--%s is %v, expected at least %v", flagName, value, minimum)
	}
	return nil
}
