package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/datadir"
)

const (
	identityFileName    = datadir.IdentityFileName
	controllerFileName  = "controller.db"
	engineDirectoryName = "engine"
	logDirectoryName    = "log"
	// Node ids stay below 2^53, so that they survive JSON parsers that use floating point.
	maxNodeID = 1<<53 - 1
)

// identity is the content of the identity file.
type identity struct {
	FormatVersion uint32          `json:"format_version"`
	NodeID        protocol.NodeID `json:"node_id"`
	// ClusterID is empty until the first registration.
	ClusterID string `json:"cluster_id"`
	Checksum  uint32 `json:"checksum"`
}

func (i *identity) computeChecksum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %s", i.FormatVersion, i.NodeID, i.ClusterID))
}

// dataDirectory is a node's locked data directory.
type dataDirectory struct {
	path     string
	lock     *flock.Flock
	identity identity
}

func openDataDirectory(path string, convertsData bool) (*dataDirectory, error) {
	// The remedy for a damaged controller is to empty its directory, which must not delete a node's data.
	_, controllerErr := os.Stat(filepath.Join(path, controllerFileName))
	if _, err := os.Stat(filepath.Join(path, identityFileName)); err != nil && controllerErr == nil {
		return nil, fmt.Errorf("--data-dir %s belongs to a controller; give the node its own directory", path)
	}
	lock, err := datadir.Lock(path)
	d := &dataDirectory{path: path, lock: lock}
	if err == nil {
		if err = d.loadIdentity(); err == nil {
			err = d.beginConversion(convertsData)
		}
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("--data-dir %s: %w", path, err)
	}
	return d, nil
}

func (d *dataDirectory) loadIdentity() error {
	encoded, err := os.ReadFile(filepath.Join(d.path, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return d.createIdentity()
	}
	if err != nil {
		return err
	}
	if err := json.Unmarshal(encoded, &d.identity); err != nil {
		return fmt.Errorf("%s is damaged: %w", identityFileName, err)
	}
	if version := d.identity.FormatVersion; version < cluster.Version1 || version > cluster.LatestVersion {
		return fmt.Errorf("%s has format_version %d, expected %d to %d", identityFileName, version, cluster.Version1, cluster.LatestVersion)
	}
	if d.identity.Checksum != d.identity.computeChecksum() {
		return fmt.Errorf("%s is damaged: checksum mismatch", identityFileName)
	}
	return datadir.Sync(d.path) // An earlier process may have stopped before its rename was durable.
}

// beginConversion admits a directory below cluster.PreviousVersion. A node that has never registered has no data, and
// needs no permission. Any other keeps its format until it gets a cluster state, because the format says which files
// its log must have. It only leaves version 1, whose releases must refuse the directory before the engine converts it.
func (d *dataDirectory) beginConversion(isAllowed bool) error {
	switch {
	case d.identity.ClusterID == "":
		return d.raiseFormatVersion(cluster.PreviousVersion)
	case d.identity.FormatVersion < cluster.PreviousVersion && !isAllowed:
		return cluster.NewConversionError(d.identity.FormatVersion)
	default:
		return d.raiseFormatVersion(cluster.Version2)
	}
}

// hasLogOfFormat reports whether the node has a log, and no release below version can have opened it last.
func (d *dataDirectory) hasLogOfFormat(version uint32) bool {
	return d.identity.ClusterID != "" && d.identity.FormatVersion >= version
}

// createIdentity refuses existing data, which a new node id would cause to be deleted.
func (d *dataDirectory) createIdentity() error {
	for _, name := range []string{engineDirectoryName, logDirectoryName} {
		if _, err := os.Stat(filepath.Join(d.path, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("has %s/ but no %s; restore that file, or empty the directory to start as a new node", name, identityFileName)
		}
	}
	d.identity = identity{FormatVersion: cluster.PreviousVersion, NodeID: 1 + rand.Uint64N(maxNodeID)}
	return d.saveIdentity()
}

// prepareStorage refuses a registered node that has lost its engine or log.
// Its copies would return under their ids, without acknowledged writes.
func (d *dataDirectory) prepareStorage() error {
	for _, name := range []string{engineDirectoryName, logDirectoryName} {
		entries, err := os.ReadDir(filepath.Join(d.path, name))
		if d.identity.ClusterID != "" && (errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 && name == engineDirectoryName) {
			return fmt.Errorf("--data-dir %s: %s/ is missing or empty; restore it or, if the shards have other copies, "+
				"empty the directory to rebuild the node", d.path, name)
		}
	}
	return nil
}

func (d *dataDirectory) saveIdentity() error {
	d.identity.Checksum = d.identity.computeChecksum()
	encoded, err := json.Marshal(&d.identity)
	if err != nil {
		return err
	}
	return datadir.ReplaceFile(d.path, identityFileName, append(encoded, '\n'))
}

// updateIdentity undoes update if the save fails, so that a retry saves it again.
func (d *dataDirectory) updateIdentity(update func(*identity)) error {
	previous := d.identity
	update(&d.identity)
	err := d.saveIdentity()
	if err != nil { // Other goroutines read NodeID.
		d.identity.ClusterID, d.identity.FormatVersion = previous.ClusterID, previous.FormatVersion
	}
	return err
}

// bindToCluster stores the cluster's id before the node takes any role in it.
func (d *dataDirectory) bindToCluster(clusterID string) error {
	switch d.identity.ClusterID {
	case clusterID:
		return nil
	case "":
		return d.updateIdentity(func(updated *identity) { updated.ClusterID = clusterID })
	default:
		return fmt.Errorf("--data-dir %s belongs to cluster %s, but the controllers have %s", d.path, d.identity.ClusterID, clusterID)
	}
}

// raiseFormatVersion makes releases that do not support version refuse the directory.
func (d *dataDirectory) raiseFormatVersion(version uint32) error {
	if version <= d.identity.FormatVersion {
		return nil
	}
	return d.updateIdentity(func(updated *identity) { updated.FormatVersion = version })
}

func (d *dataDirectory) close() error {
	return d.lock.Unlock()
}
