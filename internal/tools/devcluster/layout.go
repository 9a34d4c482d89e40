package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"syncset/internal/datadir"
)

const (
	layoutFileName      = "layout.json"
	layoutFormatVersion = 1
	// ManifestFileName is the file in the data directory that lists a ready cluster's processes.
	ManifestFileName = "cluster.json"
	// internalPortOffset is the distance from Options.Port to the first transport or controller port.
	internalPortOffset = 500
	maxPort            = 65535
)

// Role is the subcommand that a process runs.
type Role string

// The roles of a cluster's processes.
const (
	RoleNode       Role = "node"
	RoleController Role = "controller"
	RoleGateway    Role = "gateway"
)

// Spec describes one process.
type Spec struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Index numbers the processes of one role from zero.
	Index int    `json:"index"`
	Rack  string `json:"rack"`
	// ListenAddress is a node's transport address or a controller's address. A gateway only dials from its host.
	ListenAddress string `json:"listen_address"`
	// AdvertiseAddress, if set, is what other processes dial, such as a proxy to ListenAddress.
	AdvertiseAddress string `json:"-"`
	// HTTPAddress is empty for a controller.
	HTTPAddress string `json:"-"`
	// diskFaultSocket is set if the process runs under a diskfault.Injector.
	diskFaultSocket string
	// Flags are appended to the command, after those of Options.
	Flags []string `json:"-"`
	// Environment has additional NAME=VALUE pairs.
	Environment []string `json:"-"`
}

func (s *Spec) getAdvertisedAddress() string { return cmp.Or(s.AdvertiseAddress, s.ListenAddress) }

// layout is what reopening a cluster needs: controllers keep their addresses, and nodes their racks.
type layout struct {
	FormatVersion int    `json:"format_version"`
	IsInitialized bool   `json:"is_initialized"`
	Specs         []Spec `json:"processes"`
}

func loadLayout(directory string) (layout, error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{FormatVersion: layoutFormatVersion}, nil
	} else if err != nil {
		return layout{}, err
	}
	var stored layout
	if err := json.Unmarshal(content, &stored); err != nil {
		return layout{}, fmt.Errorf("parse %s: %w", path, err)
	}
	if stored.FormatVersion != layoutFormatVersion {
		return layout{}, fmt.Errorf("%s has format_version %d, expected %d", path, stored.FormatVersion, layoutFormatVersion)
	}
	return stored, nil
}

func (l *layout) countSpecs(role Role) int {
	count := 0
	for _, spec := range l.Specs {
		if spec.Role == role {
			count++
		}
	}
	return count
}

// addSpec appends the next process of role, on the first internal port that is unused.
func (l *layout) addSpec(options *Options, role Role) error {
	index := l.countSpecs(role)
	assigned := make(map[string]bool)
	for _, spec := range l.Specs {
		assigned[spec.ListenAddress] = true
	}
	firstPort := getFirstInternalPort(options.Port, options.NodeCount+options.GatewayCount)
	if firstPort+options.NodeCount+options.ControllerCount > maxPort {
		firstPort = options.Port + options.NodeCount + options.GatewayCount
	}
	for port := firstPort; port <= maxPort; port++ {
		address := joinAddress(options.Host, port)
		if !assigned[address] && CheckAddressFree(address) == nil {
			l.Specs = append(l.Specs, Spec{Name: fmt.Sprintf("%s%d", role, index), Role: role, Index: index,
				Rack: fmt.Sprintf("rack%d", index%options.RackCount), ListenAddress: address})
			return nil
		}
	}
	return fmt.Errorf("no free port on %s from %d to %d for %s%d", options.Host, firstPort, maxPort, role, index)
}

// ManifestEntry is one process in cluster.json.
type ManifestEntry struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	Rack string `json:"rack"`
	PID  int    `json:"pid"`
	// URL is empty for a controller. A gateway has no Rack or DataDirectory.
	URL           string   `json:"url"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// Manifest is the content of cluster.json.
type Manifest struct {
	Processes []ManifestEntry `json:"processes"`
}

// writeJSONFile replaces path atomically.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return datadir.ReplaceFile(filepath.Dir(path), filepath.Base(path), append(content, '\n'))
}
