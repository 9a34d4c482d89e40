package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

const (
	openSearchPackage             = "opensearch=3.5.0"
	openSearchHTTPPortOffset      = 100
	openSearchTransportPortOffset = 200
	// unprivilegedID is the user and group "nobody". OpenSearch does not run as root.
	unprivilegedID = "65534"
)

// openSearchJVMOptions raise the processor count, because it caps the pool of write threads and
// those block in fsync. The runtime's own thread counts are set back to suit 12 cores.
const openSearchJVMOptions = "-XX:+UseTransparentHugePages -XX:ActiveProcessorCount=32 -XX:ParallelGCThreads=8 -XX:ConcGCThreads=2 -XX:CICompilerCount=4"

var openSearchSettings = []string{
	"network.host=127.0.0.1",
	"cluster.routing.allocation.disk.threshold_enabled=false",
	"indices.memory.index_buffer_size=25%",
	"thread_pool.write.size=32",
	"transport.netty.worker_count=4",
}

func startOpenSearch(ctx context.Context, o *options, s *system) error {
	prefix, err := o.resolvePrefix(ctx, openSearchPackage)
	if err != nil {
		return err
	}
	home := filepath.Join(prefix, "libexec", "opensearch")
	if err := os.Mkdir(filepath.Join(home, "plugins"), 0o755); err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("add the plugins directory that the conda package omits: %w", err)
	}
	for index := range memberCount {
		name := fmt.Sprintf("%s%d", openSearchName, index)
		directory := filepath.Join(s.directory, name)
		if err := writeOpenSearchConfig(home, directory); err != nil {
			return err
		}
		command := slices.Clone(s.commandPrefix)
		if os.Geteuid() == 0 {
			if err := runCommand(exec.CommandContext(ctx, "chown", "-R", unprivilegedID+":"+unprivilegedID, directory)); err != nil {
				return err
			}
			command = append(command, "setpriv", "--reuid", unprivilegedID, "--regid", unprivilegedID, "--clear-groups", "--pdeathsig", "keep")
		}
		command = append(command, filepath.Join(home, "bin", "opensearch"))
		for _, setting := range slices.Concat(openSearchSettings, []string{
			"node.name=" + name, "path.data=" + filepath.Join(directory, "data"), "path.logs=" + filepath.Join(directory, "logs"),
			fmt.Sprint("http.port=", o.port+openSearchHTTPPortOffset+index),
			fmt.Sprint("transport.port=", o.port+openSearchTransportPortOffset+index),
			"discovery.seed_hosts=" + strings.Join(listAddresses(o.port+openSearchTransportPortOffset), ","),
			"cluster.initial_cluster_manager_nodes=" + openSearchName + "0",
		}) {
			command = append(command, "-E", setting)
		}
		spec := devcluster.Spec{Name: name, Environment: []string{
			"OPENSEARCH_JAVA_HOME=" + filepath.Join(prefix, "lib", "jvm"),
			"OPENSEARCH_PATH_CONF=" + filepath.Join(directory, "config"),
			"OPENSEARCH_TMPDIR=" + filepath.Join(directory, "tmp"),
			fmt.Sprintf("OPENSEARCH_JAVA_OPTS=-Xms%dg -Xmx%[1]dg %s", o.peerMemoryGiB, openSearchJVMOptions),
		}}
		s.processes = append(s.processes, devcluster.NewProcess(spec, command, directory+".log"))
	}
	if err := checkPortsFree(o.port+openSearchHTTPPortOffset, o.port+openSearchTransportPortOffset); err != nil {
		return err
	}
	return s.startMembers(ctx, func(ctx context.Context) error {
		urls := listAddresses(o.port + openSearchHTTPPortOffset)
		for _, address := range urls {
			if err := devcluster.WaitForListener(ctx, address); err != nil {
				return err
			}
		}
		return s.connectHTTP(ctx, o, client.Options{URLs: urls})
	})
}

// writeOpenSearchConfig copies the stock configuration, without the JVM options that write into the
// installation.
func writeOpenSearchConfig(home, directory string) error {
	configDirectory := filepath.Join(directory, "config")
	if err := errors.Join(os.CopyFS(configDirectory, os.DirFS(filepath.Join(home, "config"))), os.Mkdir(filepath.Join(directory, "tmp"), 0o755)); err != nil {
		return err
	}
	path := filepath.Join(configDirectory, "jvm.options")
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	lines := slices.DeleteFunc(strings.Split(string(content), "\n"), func(line string) bool {
		return strings.Contains(line, "logs/") || strings.Contains(line, "HeapDump")
	})
	return os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o644)
}
