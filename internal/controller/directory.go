package controller

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
	"syncset/internal/datadir"
)

const (
	databaseFileName      = "controller.db"
	snapshotDirectoryName = "snapshots"
	nodeIdentityFileName  = "node.json"

	identityKey    = "Identity"
	generationsKey = "Generations"

	retainedSnapshotCount = 2
)

// directory is a locked data directory. The identity shares a file with the Raft log and votes, so
// that it cannot outlive them.
type directory struct {
	lock      *flock.Flock
	store     *store
	snapshots *snapshotStore
	// identity is guarded by Controller.mutex.
	identity *wire.Identity
	// isNew is true if this process created the identity.
	isNew bool
}

func openDirectory(path, name string, convertsData bool, logger hclog.Logger, onFailure func(error)) (*directory, error) {
	// The remedy for a damaged controller is to empty its directory, which must not delete a node's data.
	if _, err := os.Stat(filepath.Join(path, nodeIdentityFileName)); err == nil {
		return nil, fmt.Errorf("data directory %s belongs to a node; give the controller its own --data-dir", path)
	}
	lock, err := datadir.Lock(path)
	if err != nil {
		return nil, err
	}
	d := &directory{lock: lock, identity: &wire.Identity{}}
	if stored := peekIdentity(filepath.Join(path, databaseFileName)); !convertsData && needsConversion(stored) {
		err = cluster.NewConversionError(stored.FormatVersion)
	} else if err = d.loadStores(path, name, logger, onFailure); err == nil {
		err = d.convertFormat(convertsData)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", path, err), d.closeStores())
	}
	return d, nil
}

func (d *directory) loadStores(path, name string, logger hclog.Logger, onFailure func(error)) error {
	database, err := openDatabase(filepath.Join(path, databaseFileName))
	if err != nil {
		return err
	}
	d.store = &store{database: database, onFailure: onFailure}
	d.snapshots, err = openSnapshotStore(path, logger)
	if err != nil {
		return err
	}
	if err := d.store.loadRecord(identityKey, d.identity); err != nil {
		return err
	}
	if d.identity.Id == "" {
		return d.createIdentity(path, name)
	}
	if d.identity.FormatVersion < cluster.Version1 || d.identity.FormatVersion > cluster.LatestVersion {
		return fmt.Errorf("format version is %d, expected %d to %d", d.identity.FormatVersion, cluster.Version1, cluster.LatestVersion)
	}
	if storedName := (&wire.Member{Id: d.identity.Id}).GetName(); storedName != name {
		return fmt.Errorf("belongs to controller %q, but --name is %q", storedName, name)
	}
	return d.verifyLog()
}

// peekIdentity changes no file, whereas opening the database for writing commits a transaction. It returns nil
// for an unreadable database, whose error loadStores returns.
func peekIdentity(databasePath string) *wire.Identity {
	if info, err := os.Stat(databasePath); err != nil || info.Size() == 0 || verifyDatabase(databasePath) != nil {
		return nil
	}
	database, err := raftboltdb.New(raftboltdb.Options{Path: databasePath, BoltOptions: &bbolt.Options{ReadOnly: true}})
	if err != nil {
		return nil
	}
	defer database.Close()
	reader, identity := &store{database: database, onFailure: func(error) {}}, &wire.Identity{}
	if reader.loadRecord(identityKey, identity) != nil {
		return nil
	}
	return identity
}

// needsConversion holds only for a member of a cluster, which as the leader would raise the cluster version.
func needsConversion(identity *wire.Identity) bool {
	return identity.GetInitialization() != nil && identity.FormatVersion < cluster.PreviousVersion
}

// convertFormat makes the releases below cluster.PreviousVersion refuse the directory.
func (d *directory) convertFormat(isAllowed bool) error {
	if d.identity.FormatVersion >= cluster.PreviousVersion {
		return nil
	}
	if !isAllowed && needsConversion(d.identity) {
		return cluster.NewConversionError(d.identity.FormatVersion)
	}
	d.identity.FormatVersion = cluster.PreviousVersion
	return d.store.saveRecord(identityKey, d.identity)
}

func (d *directory) createIdentity(path, name string) error {
	hasState, err := raft.HasExistingState(d.store, d.store, d.snapshots)
	if err != nil {
		return err
	}
	if hasState {
		return fmt.Errorf("has Raft state but no identity in %s; empty the data directory, and the controller rejoins from its peers", databaseFileName)
	}
	d.isNew = true
	d.identity = &wire.Identity{FormatVersion: cluster.PreviousVersion, Id: generateID(name)}
	if err := d.store.saveRecord(identityKey, d.identity); err != nil {
		return err
	}
	return datadir.Sync(path)
}

func generateID(name string) string {
	return name + "/" + strings.ToLower(rand.Text()[:16])
}

// verifyLog returns an error for the faults on which raft.NewRaft would panic.
func (d *directory) verifyLog() error {
	snapshots, err := d.snapshots.List()
	if err != nil {
		return err
	}
	last, err := d.store.LastIndex()
	if err != nil {
		return err
	}
	first := uint64(1)
	if len(snapshots) > 0 {
		_, state, err := d.snapshots.Open(snapshots[0].ID)
		if err != nil {
			return err
		}
		defer state.Close()
		first = snapshots[0].Index + 1
	}
	for index := first; index <= last; index++ {
		if err := d.store.GetLog(index, &raft.Log{}); err != nil {
			return fmt.Errorf("read Raft entry %d: %w", index, err)
		}
	}
	return nil
}

func (d *directory) closeStores() error {
	var err error
	if d.store != nil {
		err = d.store.database.Close()
	}
	return errors.Join(err, d.lock.Unlock())
}
