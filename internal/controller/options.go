package controller

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"syncset/internal/core/cluster"
	"syncset/internal/core/detector"
	"syncset/internal/core/failover"
	"syncset/internal/core/protocol"
)

const (
	// DefaultElectionTimeout replaces a lost leader in 300 to 900 ms if the electionMonitor has no evidence.
	DefaultElectionTimeout = 300 * time.Millisecond
	minElectionTimeout     = 50 * time.Millisecond

	defaultSnapshotEntryCount = 1024
	maxRackLength             = 255
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Options configures a Controller.
type Options struct {
	// Name is unique among the cluster's controllers.
	Name string
	// Rack is the failure domain, or empty if it is unknown. It is only reported in the status.
	Rack          string
	DataDirectory string
	// ConvertsData allows opening a data directory below cluster.PreviousVersion.
	ConvertsData  bool
	ListenAddress string
	// AdvertiseAddress is the host:port that other processes dial. It defaults to the bound address.
	AdvertiseAddress string
	// TLS is as in transport.Options.
	TLS      *tls.Config
	Failover failover.Options
	// ElectionTimeout is how long the leader may be silent. Zero selects DefaultElectionTimeout.
	ElectionTimeout time.Duration
	// SnapshotEntryCount is the number of Raft entries between snapshots, and the number that is
	// retained behind one. Zero selects a default.
	SnapshotEntryCount uint64
	// BuildAutoCreatedIndex returns the index that a write to name creates, or why it creates none. If it is nil,
	// a gateway needs the role admin to create an index.
	BuildAutoCreatedIndex func(state *cluster.State, name string) (*protocol.Index, error)
	// AddsMetadata, if set, selects the requests that CheckMetadataGrowth must accept.
	AddsMetadata        func(state *cluster.State, request *protocol.AdminRequest) bool
	CheckMetadataGrowth func(state *cluster.State, request *protocol.AdminRequest) error
	// ListOmittedAdminRequests, if set, returns what a new leader executes because a leader of an earlier release has omitted it.
	ListOmittedAdminRequests func(state *cluster.State) []*protocol.AdminRequest
	// ValidateAdminRequest, if set, returns why a request has records that nodes could not use.
	ValidateAdminRequest func(state *cluster.State, request *protocol.AdminRequest) error
	Logger               *slog.Logger
}

func (o *Options) resolveDefaults() error {
	o.ElectionTimeout = cmp.Or(o.ElectionTimeout, DefaultElectionTimeout)
	o.SnapshotEntryCount = cmp.Or(o.SnapshotEntryCount, defaultSnapshotEntryCount)
	o.Logger = cmp.Or(o.Logger, slog.Default()).With("controller", o.Name)
	switch {
	case !namePattern.MatchString(o.Name):
		return fmt.Errorf("--name %q must have 1 to 63 letters, digits, '.', '_' or '-', and start with a letter or digit", o.Name)
	case len(o.Rack) > maxRackLength || !utf8.ValidString(o.Rack):
		return fmt.Errorf("--rack must be valid UTF-8 of at most %d bytes", maxRackLength)
	case o.DataDirectory == "":
		return errors.New("--data-dir is empty")
	case o.ListenAddress == "":
		return errors.New("--listen is empty")
	case o.ElectionTimeout < minElectionTimeout:
		return fmt.Errorf("--election-timeout is %s, expected at least %s", o.ElectionTimeout, minElectionTimeout)
	case o.Failover.FailureTimeout != 0 && o.Failover.FailureTimeout < 3*detector.HeartbeatInterval:
		return fmt.Errorf("--failure-timeout is %s, expected at least %s", o.Failover.FailureTimeout, 3*detector.HeartbeatInterval)
	case o.Failover.RebuildDelay < 0 || o.Failover.PeersPerNode < 0 || o.Failover.MaxRecoveriesPerNode < 0:
		return errors.New("--rebuild-delay, --peers-per-node and --max-recoveries-per-node must not be negative")
	}
	return nil
}

// ValidateAddress returns an error unless address is a host:port that other processes can dial.
func ValidateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	number, _ := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || host == "" || strings.Contains(host, "/") || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("controller address %q is not a dialable HOST:PORT", address)
	}
	return nil
}
