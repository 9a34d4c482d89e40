package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"syncset/internal/tools/audit"
)

func init() { commands["run"] = runLocalCommand }

// runLocalCommand starts a cluster, records load under faults, and checks the record.
func runLocalCommand(ctx context.Context, arguments []string) (err error) {
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	options := addLoadFlags(flags)
	binary := flags.String("binary", "", "syncset executable (default: build the module's)")
	previousBinary := flags.String("upgrade-from", "", "syncset executable of the previous release, which creates the cluster")
	port := flags.Int("port", 16000, "first HTTP port")
	usePartitions := flags.Bool("partitions", false, "also partition, in a new network namespace; needs root, ip and nft")
	isUntimed := flags.Bool("untimed", false, "check the majority-loss scenarios without time limits, on a cluster that suspects no slow process")
	var scenarioNames, additionalDevFlags []string
	flags.Func("dev-flag", "additional argument of syncset dev, such as --controllers=6 (repeatable)", func(value string) error {
		additionalDevFlags = append(additionalDevFlags, value)
		return nil
	})
	flags.Func("scenarios", "comma-separated names from selectScenarios, such as old-disk,overload (default: all)", func(value string) error {
		scenarioNames = strings.Split(value, ",")
		return nil
	})
	_ = flags.Parse(arguments) // ExitOnError
	if *usePartitions && !isInOwnNamespace() {
		return runInNewNamespace(ctx)
	}
	driver := &faultDriver{options: options, usePartitions: *usePartitions, isUntimed: *isUntimed, random: rand.New(rand.NewPCG(options.Seed, 0))}
	if err := driver.selectScenarios(scenarioNames); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "syncset-audit-")
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w; data and logs are in %s", err, directory)
		} else {
			err = os.RemoveAll(directory)
		}
	}()
	if *binary == "" {
		*binary = filepath.Join(directory, "syncset")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", *binary, "./cmd/syncset").CombinedOutput(); err != nil {
			return fmt.Errorf("build ./cmd/syncset (run from the repository root, or set --binary): %w: %s", err, output)
		}
	}
	if *usePartitions {
		if err := runProgram("", "ip", "link", "set", "lo", "up"); err != nil {
			return err
		}
	}
	driver.binary, driver.previousBinary = *binary, *previousBinary
	devFlags := []string{"--gateways=2"}
	if *isUntimed {
		devFlags = append(devFlags, "--node-flag=--failure-timeout=1m", "--controller-flag=--failure-timeout=1m")
	}
	clusterDirectory := filepath.Join(directory, "cluster")
	if err := os.MkdirAll(filepath.Join(clusterDirectory, "repositories"), 0o755); err != nil {
		return err
	}
	processes, err := createCluster(ctx, cmp.Or(*previousBinary, *binary), clusterDirectory, *port, append(devFlags, additionalDevFlags...)...)
	if err != nil {
		return err
	}
	driver.processes = processes
	closeInjectors, err := driver.attachInjectors()
	defer closeInjectors()
	if err != nil {
		return err
	}
	defer killProcesses(processes)
	var urls []string
	for _, node := range append(driver.getProcesses(roleNode), driver.getProcesses(roleGateway)...) {
		urls = append(urls, node.URL)
	}
	password, err := os.ReadFile(filepath.Join(clusterDirectory, "admin-password"))
	if err != nil {
		return err
	}
	client, err := audit.NewClient(urls, filepath.Join(processes[0].getFlag("--tls-dir"), "ca.crt"), "admin", strings.TrimSpace(string(password)))
	if err != nil {
		return err
	}
	driver.Recorder, driver.client = options.newRecorder(client), client
	if err := driver.startCluster(); err != nil {
		return err
	}
	recordError := recordLoad(ctx, driver.Recorder, options.Duration, driver.injectFaults)
	if driver.hasLoadEnded = true; recordError == nil {
		recordError = driver.waitUntilHealthy()
	}
	killProcesses(processes)
	return errors.Join(recordError, runCheckCommand(ctx, []string{options.OutputPath}))
}
