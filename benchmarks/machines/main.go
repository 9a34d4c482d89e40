// Command machines runs one machine's part in a benchmark on separate machines, or reports the results. See README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
)

// indexRange is a range of machine indices, written as FIRST-LAST.
type indexRange struct{ first, count int }

func (r *indexRange) String() string { return "" }
func (r *indexRange) Type() string   { return "FIRST-LAST" }

func (r *indexRange) Set(text string) error {
	var last int
	if _, err := fmt.Sscanf(text, "%d-%d", &r.first, &last); err != nil || r.first < 0 || last < r.first {
		return errors.New("expected a range such as 5-24")
	}
	r.count = last - r.first + 1
	return nil
}

func (r *indexRange) containsIndex(index int) bool {
	return index >= r.first && index < r.first+r.count
}

func (r *indexRange) listIndices() (indices []int) {
	for offset := range r.count {
		indices = append(indices, r.first+offset)
	}
	return indices
}

// machine has the flags. All but index and the directories must be equal on all machines.
type machine struct {
	index, operatorIndex, firstPort                                          int
	controllers, nodes, generators, repositories                             indexRange
	hostPattern, executable, secretDirectory, dataDirectory, outputDirectory string
	rackCount, shardCount, connectionCount, spareCount, feedShardCount       int
	writeRate, fillGigabytes                                                 float64
	steadyDuration, outageDuration, recoveryTimeout                          time.Duration
	faults                                                                   []string
	searchRates                                                              []float64
	searchP99                                                                time.Duration
	embeddedGatewayCount                                                     int
	backupRate, password                                                     string
}

func main() {
	var m machine
	pflag.IntVar(&m.index, "index", 0, "index of this machine")
	pflag.StringVar(&m.hostPattern, "host-pattern", "localhost", "host name of a machine, in which %d stands for its index")
	pflag.IntVar(&m.firstPort, "port", 12000, "machine i listens on the 5 ports from port+5*i")
	pflag.Var(&m.controllers, "controllers", "machines with a controller")
	pflag.Var(&m.nodes, "nodes", "machines with a node")
	pflag.Var(&m.generators, "generators", "machines with a gateway and a load generator")
	pflag.Var(&m.repositories, "repositories", "machines that store the backup")
	pflag.IntVar(&m.operatorIndex, "operator", 0, "machine that administers the cluster and consumes the feed")
	pflag.StringVar(&m.executable, "executable", "syncset", "the server's binary")
	pflag.StringVar(&m.secretDirectory, "secret-dir", "", "directory that create-secrets wrote")
	pflag.StringVar(&m.dataDirectory, "data-dir", "", "directory for the data of nodes, controllers and the backup")
	pflag.StringVar(&m.outputDirectory, "output-dir", "", "directory for results, which go to machine-INDEX in it")
	pflag.IntVar(&m.rackCount, "racks", 10, "racks, each a consecutive part of --nodes")
	pflag.IntVar(&m.shardCount, "shards", 3000, "shards of the index")
	pflag.IntVar(&m.connectionCount, "connections", 20_000, "connections of all generators")
	pflag.IntVar(&m.spareCount, "spare-generators", 0, "most generators that the calibration may drop")
	pflag.Float64Var(&m.writeRate, "rate", 350_000, "writes per second of all generators, with two reads per seven writes")
	pflag.Float64Var(&m.fillGigabytes, "fill-gb", 0, "GB of tables per node to write first and keep out of the page cache; with 0, there are no cold reads")
	pflag.DurationVar(&m.steadyDuration, "steady", 40*time.Second, "measured time before the first fault")
	pflag.StringSliceVar(&m.faults, "faults", nil, "a unique name for each fault; they are 20 s apart")
	pflag.DurationVar(&m.outageDuration, "outage", 0, "if set, add the phases backup, outage and recovery, with an outage of this duration")
	pflag.DurationVar(&m.recoveryTimeout, "recovery-timeout", 2*time.Minute, "longest wait after the outage for the copies and the backup")
	pflag.StringVar(&m.backupRate, "backup-rate", "128mb", "max_snapshot_bytes_per_sec of the repository")
	pflag.IntVar(&m.feedShardCount, "feed-shards", 256, "shards that the feed consumer follows")
	pflag.Float64SliceVar(&m.searchRates, "search-rates", nil, "instead of all other steps, try these descending values of --rate for --steady each, until one meets --search-p99")
	pflag.DurationVar(&m.searchP99, "search-p99", 100*time.Millisecond, "highest p99 of a generator that the search accepts")
	pflag.IntVar(&m.embeddedGatewayCount, "search-gateways", 6, "gateways inside each generator of the search")
	isReport := pflag.Bool("report", false, "only print a report of the machine-INDEX directories in --output-dir")
	pflag.Parse()
	runCommand := m.runRoles
	if *isReport {
		runCommand = func() error { return writeReport(os.Stdout, m.outputDirectory) }
	}
	if err := runCommand(); err != nil {
		log.Fatal(err)
	}
}

// runRoles returns after the generators and the operator have finished. A machine with another role runs until a signal.
func (m *machine) runRoles() error {
	if m.controllers.count == 0 || m.nodes.count < m.rackCount || m.generators.count <= m.spareCount || m.outageDuration > 0 && m.repositories.count == 0 ||
		slices.Contains([]string{m.secretDirectory, m.dataDirectory, m.outputDirectory}, "") {
		return errors.New("expected the three directories, --controllers, --nodes for all --racks, more --generators than spares, and --repositories for an outage")
	}
	m.outputDirectory = filepath.Join(m.outputDirectory, formatMachineName(m.index))
	password, err := os.ReadFile(filepath.Join(m.secretDirectory, "password"))
	if err := errors.Join(err, os.MkdirAll(m.outputDirectory, 0o755), os.MkdirAll(m.dataDirectory, 0o755)); err != nil {
		return err
	}
	m.password = strings.TrimSpace(string(password))
	logger, err := m.openLog("driver.log")
	if err != nil {
		return err
	}
	slog.SetDefault(logger)
	slog.Info("driver started", "arguments", os.Args[1:])
	ctx, cancel := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer cancel()
	processes, err := m.startServers()
	if err != nil {
		return err
	}
	go m.sampleMachine(ctx, processes)
	var clientRoles errgroup.Group
	if m.generators.containsIndex(m.index) {
		clientRoles.Go(func() error { return logFailure("generator", m.runGenerator(ctx)) })
	}
	if m.index == m.operatorIndex {
		clientRoles.Go(func() error { return logFailure("operator", m.runOperator(ctx)) })
	}
	if m.searchRates == nil {
		go func() { _ = logFailure("schedule", m.writeSchedule(ctx)) }()
	}
	if m.controllers.containsIndex(m.index) || m.nodes.containsIndex(m.index) || m.repositories.containsIndex(m.index) {
		<-ctx.Done()
	}
	return clientRoles.Wait()
}

func formatMachineName(index int) string { return fmt.Sprint("machine-", index) }

// openLog appends, because the same command restarts a machine after a power loss.
func (m *machine) openLog(name string) (*slog.Logger, error) {
	file, err := os.OpenFile(filepath.Join(m.outputDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return slog.New(slog.NewJSONHandler(file, nil)), err
}

// logCompletion records that one machine has finished its part of a task that began at startTime.
func logCompletion(task, machineName string, startTime time.Time) {
	slog.Info(completionMessage, "name", task, "machine", machineName, "seconds", time.Since(startTime).Seconds())
}

func logFailure(step string, err error) error {
	if err != nil {
		slog.Error("step failed", "step", step, "error", err)
	}
	return err
}
