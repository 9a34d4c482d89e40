package chaos

import (
	"path/filepath"
	"sync"

	"syncset/internal/tools/devcluster"
	"syncset/internal/tools/diskfault"
)

// Disks holds a fault injector for the data directory of each process of a local cluster.
type Disks struct {
	mutex     sync.Mutex
	injectors map[string]*diskfault.Injector
}

// AttachDisks makes every process of a cluster that starts with options run under an injector. The
// caller closes the result after it has stopped the cluster.
func AttachDisks(options *devcluster.Options) *Disks {
	d := &Disks{injectors: map[string]*diskfault.Injector{}}
	configure, clusterDirectory := options.Configure, options.DataDirectory
	options.Configure = func(spec *devcluster.Spec) error {
		if err := d.addProcess(spec, clusterDirectory); err != nil || configure == nil {
			return err
		}
		return configure(spec)
	}
	return d
}

func (d *Disks) addProcess(spec *devcluster.Spec, clusterDirectory string) error {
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
	d.injectors[spec.Name], spec.CommandPrefix = injector, injector.GetCommandPrefix()
	return nil
}

// Inject starts a fault on the disk of process.
func (d *Disks) Inject(process *devcluster.Process, fault diskfault.Fault) *diskfault.Injection {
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
