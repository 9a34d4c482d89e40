package devcluster

import (
	"path/filepath"
	"slices"
	"sync"

	"syncset/internal/tools/diskfault"
)

// Disks holds a fault injector for the data directory of processes of a local cluster.
type Disks struct {
	mutex     sync.Mutex
	injectors map[string]*diskfault.Injector
}

// AttachDisks makes the named processes of a cluster that starts with options, or all if none is named,
// run under an injector. The caller closes the result after it has stopped the cluster.
func AttachDisks(options *Options, names ...string) *Disks {
	d := &Disks{injectors: map[string]*diskfault.Injector{}}
	configure, clusterDirectory := options.Configure, options.DataDirectory
	options.Configure = func(spec *Spec) error {
		if len(names) == 0 || slices.Contains(names, spec.Name) {
			if err := d.addProcess(spec, clusterDirectory); err != nil {
				return err
			}
		}
		if configure == nil {
			return nil
		}
		return configure(spec)
	}
	return d
}

func (d *Disks) addProcess(spec *Spec, clusterDirectory string) error {
	directory, err := filepath.Abs(clusterDirectory)
	if err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	if err != nil {
		return err
	}
	injector, err := diskfault.New(filepath.Join(directory, spec.Name))
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.injectors[spec.Name], spec.diskFaultSocket = injector, injector.GetSocketName()
	return nil
}

// Inject starts a fault on the disk of process.
func (d *Disks) Inject(process *Process, fault diskfault.Fault) *diskfault.Injection {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.injectors[process.Name].Inject(fault)
}

// Close releases the injectors.
func (d *Disks) Close() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, injector := range d.injectors {
		injector.Close()
	}
}
