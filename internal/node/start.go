package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"syncset/internal/backup"
	"syncset/internal/controller/client"
	"syncset/internal/datadir"
	"syncset/internal/service"
	"syncset/internal/timeutil"
	"syncset/internal/transport"
)

// startRetryInterval separates the starts that lack disk space.
const startRetryInterval = time.Second

// StartWhenSpaceAllows repeats Start while it lacks disk space, until ctx ends. A service manager would stop restarting the process.
func StartWhenSpaceAllows(ctx context.Context, options Options) (*Node, error) {
	warning := rate.Sometimes{Interval: 10 * startRetryInterval}
	for {
		n, err := Start(options)
		if !datadir.IsDiskFull(err) {
			return n, err
		}
		warning.Do(func() { slog.Warn("the start waits for disk space", "error", err) })
		if !timeutil.SleepFor(ctx, startRetryInterval) {
			return nil, err
		}
	}
}

// Start recovers the data directory and begins to register with the control plane. After an error for which
// datadir.IsDiskFull holds, it may be called again. After any other the process must exit.
func Start(options Options) (*Node, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	options.Rack = cmp.Or(options.Rack, options.Name)
	directory, err := openDataDirectory(options.DataDirectory, options.ConvertsData)
	if err != nil {
		return nil, err
	}
	endpoint, err := transport.Listen(transport.Options{ListenAddress: options.TransportListen, TLS: options.TLS, Logger: options.Logger})
	if err != nil {
		return nil, fmt.Errorf("--transport-listen: %w", err)
	}
	endpoint.SetClusterID(directory.identity.ClusterID)
	if err := checkForOriginal(endpoint, options.TransportAdvertise, directory.identity.NodeID); err != nil {
		return nil, err
	}
	env := newEnvironment(context.Background(), &options)
	s, recovered, err := openStorage(env, directory, endpoint)
	if err != nil {
		env.tasks.cancel()
		return nil, errors.Join(err, endpoint.Close(), directory.close())
	}
	loadFinalCheckpoints(&options, recovered)
	n, err := newNode(env, directory.identity.NodeID, endpoint, s)
	if err != nil {
		return nil, err
	}
	n.local.TransportAddress = cmp.Or(options.TransportAdvertise, endpoint.GetAddress())
	n.initialState = s.savedStates.saved.Load()
	options.Repositories.S3.CacheCredentials()
	// Like the HTTP server, the backup service is a client of service.Backend.
	s.backup = backup.NewService(backup.Options{
		Node: backupNode{n, hostClient{env.inbox}}, Engine: s.engine, Config: &options.Repositories, Logger: options.Logger,
		Space: &s.space,
	})
	voterReports := openVoterReportStore(options.DataDirectory, options.Logger)
	s.savedStates.saveFloor = voterReports.saveLatestReport
	s.loadPeerStamps()
	n.joinCluster(client.Options{ClusterID: directory.identity.ClusterID, StopServing: s.stopForRecovery, GetStamp: s.getRegistrationStamp, PeerStamps: &s.peerStamps.latest,
		SavedState: s.savedStates.saved.Load(), OnLostChanges: s.recordLostState,
		SavedVoterReport: voterReports.latest.Load(), OnVoterReport: voterReports.latest.Store}, s, recovered)
	s.startTasks(n.control.Send)
	s.tasks.Go(func() { s.saveVoterReportsPeriodically(voterReports) })
	s.tasks.Go(s.savePeerStampsPeriodically)
	return n, nil
}

// backupNode implements backup.Node.
type backupNode struct {
	service.Backend
	hostClient
}
