package controller

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/hashicorp/raft"

	"syncset/internal/controller/wire"
	"syncset/internal/core/cluster"
)

// ResetMembership makes a stopped controller the only member of its cluster, after a majority has
// been lost for good. Changes that its log lacks are lost, and their ids are not reused. It gets a new id, so former members
// cannot reach its Raft instance. options.AdvertiseAddress is required.
func ResetMembership(options Options) (stateVersion uint64, err error) {
	options.ListenAddress = options.AdvertiseAddress
	if err := ValidateAddress(options.AdvertiseAddress); err != nil {
		return 0, fmt.Errorf("--advertise: %w", err)
	}
	if err := options.resolveDefaults(); err != nil {
		return 0, err
	}
	if _, err := os.Stat(filepath.Join(options.DataDirectory, databaseFileName)); err != nil {
		return 0, fmt.Errorf("--data-dir is not a controller's data directory: %w", err)
	}
	var failure error
	onFailure := func(err error) { failure = cmp.Or(failure, err) }
	d, err := openDirectory(options.DataDirectory, options.Name, newRaftLogger(options.Logger), onFailure)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, d.closeStores()) }()
	if d.identity.Initialization == nil {
		return 0, fmt.Errorf("controller %s belongs to no cluster", options.Name)
	}

	self := &wire.Member{Id: generateID(options.Name), Address: options.AdvertiseAddress}
	voters := []*wire.Member{self}
	machine := &stateMachine{state: &cluster.State{}, onFailure: onFailure}
	// RecoverCluster uses the transport only to encode addresses.
	err = raft.RecoverCluster(newRaftConfig(options, self.Id), resettingMachine{machine}, d.store, d.store, d.snapshots, &member{}, buildConfiguration(voters))
	if err := cmp.Or(err, failure); err != nil {
		return 0, err
	}
	d.identity.Id = self.Id
	d.identity.Initialization = &wire.Initialization{ClusterId: d.identity.Initialization.ClusterId, Voters: voters}
	return machine.getState().Version, d.store.saveRecord(identityKey, d.identity)
}

// resettingMachine gives the snapshot that raft.RecoverCluster takes fresh identifiers.
type resettingMachine struct {
	*stateMachine
}

func (r resettingMachine) Snapshot() (raft.FSMSnapshot, error) {
	return stateSnapshot{cluster.ResetIdentifiers(r.getState(), uint64(time.Now().Unix()))}, r.failure
}
