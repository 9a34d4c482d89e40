package main

import (
	"context"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"syncset/internal/timeutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

var (
	diskNamePattern = regexp.MustCompile(`^((s|v|xv)d[a-z]+|nvme\d+n\d+)$`)
	metricPattern   = regexp.MustCompile(`(?m)^(?:syncset_|process_|go_)((?:fsync|request|gc)_duration_seconds_(?:sum|count)\S*|fsync_duration_seconds_bucket\S*|operations_failed_total\S*|` +
		`stored_bytes|disk_free_bytes|resident_memory_bytes|documents|tables|copies|primaries|recovery_\w+|checkpoint_lag_operations|resync_seconds) (\S+)$`)
)

// readCounters returns the cumulative counters of the machine and of processes. It omits those that it cannot read.
func readCounters(processes []*devcluster.Process) map[string]float64 {
	counters := map[string]float64{}
	counters["driver_cores"], _ = devcluster.ReadCPUSeconds(os.Getpid())
	for _, process := range processes {
		counters[process.Name+"_cores"], _ = process.GetCPUSeconds()
	}
	counters["backup_mb"] = float64(uploadedSize.Load()) / 1e6
	filesystem, _ := procfs.NewDefaultFS()
	if stat, err := filesystem.Stat(); err == nil {
		cpu := stat.CPUTotal
		counters["busy_cores"], counters["steal_cores"] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal
		counters["kernel_cores"], counters["iowait_cores"], counters["idle_cores"] = cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Iowait, cpu.Idle
	}
	for _, resource := range []string{"cpu", "io"} {
		if pressure, err := filesystem.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			counters[resource+"_pressure_ms"] = float64(pressure.Some.Total) / 1000
		}
	}
	self, _ := filesystem.Self()
	if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
		counters["retransmissions"] = *snmp.RetransSegs
	}
	devices, _ := filesystem.NetDev()
	for name, device := range devices {
		if strings.HasPrefix(name, "e") { // An Ethernet device, and not a tunnel over it.
			counters["sent_packets"] += float64(device.TxPackets)
			counters["sent_mb"] += float64(device.TxBytes) / 1e6
		}
	}
	if blockDevices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := blockDevices.ProcDiskstats()
		for _, disk := range disks {
			if diskNamePattern.MatchString(disk.DeviceName) {
				counters["disk_writes"] += float64(disk.WriteIOs)
				counters["disk_written_mb"] += float64(disk.WriteSectors) * 512 / 1e6
				counters["disk_read_mb"] += float64(disk.ReadSectors) * 512 / 1e6
				counters["disk_reads"] += float64(disk.ReadIOs)
				counters["disk_busy_ms"] += float64(disk.IOsTotalTicks)
				counters["disk_flush_ms"] += float64(disk.TimeSpentFlushing)
				counters["disk_wait_ms"] += float64(disk.WeightedIOTicks)
			}
		}
	}
	return counters
}

// sampleMachine logs each second's increase of the counters, and as stall_ms the longest that a timer was late in it.
func (m *machine) sampleMachine(ctx context.Context, processes []*devcluster.Process) {
	const timerInterval = 20 * time.Millisecond
	logger, err := m.openLog("machine.samples")
	for previous := readCounters(processes); logFailure("samples", err) == nil && ctx.Err() == nil; {
		var stall time.Duration
		for now, second := time.Now(), time.Now().Unix(); now.Unix() == second; now = time.Now() {
			time.Sleep(timerInterval)
			stall = max(stall, time.Since(now)-timerInterval)
		}
		current, increases := readCounters(processes), map[string]float64{"stall_ms": float64(stall.Milliseconds())}
		for name, value := range current {
			increases[name] = math.Round(100*(value-previous[name])) / 100
		}
		logger.Info("sample", "values", increases)
		previous = current
	}
}

// sampleMetrics logs some metrics of the local node or gateway every 2 s.
func (m *machine) sampleMetrics(ctx context.Context, role string, portOffset int) {
	logger, err := m.openLog(role + ".samples")
	localClient := m.createLocalClient("generator", portOffset)
	for logFailure("metrics", err) == nil && timeutil.SleepFor(ctx, 2*time.Second) {
		if response, err := localClient.Send(ctx, http.MethodGet, "/metrics", nil); err == nil && response.StatusCode == http.StatusOK {
			values := map[string]float64{}
			for _, match := range metricPattern.FindAllStringSubmatch(string(response.Body), -1) {
				values[match[1]], _ = strconv.ParseFloat(match[2], 64)
			}
			logger.Info("sample", "values", values)
		}
	}
}

// recordProfiles profiles the first three nodes and one gateway, in the steady phase, twice in an outage, and in the recovery.
func (m *machine) recordProfiles(ctx context.Context, load announcement) {
	role, portOffset := "node", nodePort
	if len(load.GeneratorIndices) > 0 && m.index == load.GeneratorIndices[0] {
		role, portOffset = "gateway", gatewayPort
	} else if m.index < m.nodes.first || m.index >= m.nodes.first+3 {
		return
	}
	for _, phase := range load.Phases {
		for _, second := range map[string][]int{"steady": {10}, "outage": {10, 61}, "recovery": {10}}[phase.Name] {
			if delay := time.Until(phase.StartTime.Add(time.Duration(second) * time.Second)); delay > 0 && timeutil.SleepFor(ctx, delay) {
				m.saveResponse(ctx, m.createLocalClient("admin", portOffset), profilePath, role+"-"+phase.Name+"-"+strconv.Itoa(second)+".pprof")
			}
		}
	}
}

func (m *machine) saveResponse(ctx context.Context, source *client.Client, path, fileName string) {
	response, err := source.Send(ctx, http.MethodGet, path, nil)
	if err == nil {
		err = os.WriteFile(filepath.Join(m.outputDirectory, fileName), response.Body, 0o644)
	}
	_ = logFailure(fileName, err)
}
