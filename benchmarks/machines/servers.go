package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
)

// The offsets of a machine's ports.
const (
	controllerPort = iota
	transportPort
	nodePort
	gatewayPort
	repositoryPort
	portCount
)

func (m *machine) getPort(index, portOffset int) string {
	return fmt.Sprint(":", m.firstPort+portCount*index+portOffset)
}

func (m *machine) getAddress(index, portOffset int) string {
	return strings.ReplaceAll(m.hostPattern, "%d", strconv.Itoa(index)) + m.getPort(index, portOffset)
}

func (m *machine) getListenAddress(portOffset int) string {
	if m.hostPattern == "localhost" || portOffset == gatewayPort {
		return "127.0.0.1" + m.getPort(m.index, portOffset)
	}
	return "0.0.0.0" + m.getPort(m.index, portOffset)
}

func (m *machine) listAddresses(scheme string, machines indexRange, portOffset int) (addresses []string) {
	for offset := range machines.count {
		addresses = append(addresses, scheme+m.getAddress(machines.first+offset, portOffset))
	}
	return addresses
}

func (m *machine) createClient(username string, timeout time.Duration, urls ...string) *client.Client {
	created, err := client.New(client.Options{URLs: urls, Username: username, Password: m.password, CAFile: m.secretDirectory + "/tls/ca.crt", Timeout: timeout})
	if err != nil {
		log.Fatalf("invalid --secret-dir or --host-pattern: %v", err)
	}
	return created
}

func (m *machine) createClusterClient(timeout time.Duration) *client.Client {
	return m.createClient("admin", timeout, m.listAddresses("https://", m.nodes, nodePort)...)
}

func (m *machine) createLocalClient(username string, portOffset int) *client.Client {
	return m.createClient(username, time.Minute, "https://127.0.0.1"+m.getPort(m.index, portOffset))
}

func (m *machine) getControllersFlag() string {
	return "--controllers=" + strings.Join(m.listAddresses("", m.controllers, controllerPort), ",")
}

func (m *machine) getNodeDirectory() string {
	return filepath.Join(m.dataDirectory, formatMachineName(m.index)+"-node")
}

// getRack returns this machine's rack, if each is a consecutive part of machines.
func (m *machine) getRack(machines indexRange) string {
	return fmt.Sprint("rack", (m.index-machines.first)*m.rackCount/machines.count)
}

// startServers starts the servers of this machine's roles, which end with this process. They inherit SYNCSET_* variables.
func (m *machine) startServers() (processes []*devcluster.Process, err error) {
	name := formatMachineName(m.index)
	startServer := func(role, certificateName string, flags ...string) {
		command := append([]string{m.executable, role, "--name", name, "--log-format=json", "--tls-dir", filepath.Join(m.secretDirectory, certificateName)}, flags...)
		spec := devcluster.Spec{Name: role}
		if role == "controller" {
			spec.Environment = []string{"CPU_PROFILE_PREFIX=" + filepath.Join(m.outputDirectory, role)}
		}
		process := devcluster.NewProcess(spec, command, filepath.Join(m.outputDirectory, role+".log"))
		processes, err = append(processes, process), errors.Join(err, process.Start())
	}
	if m.controllers.containsIndex(m.index) {
		startServer("controller", "tls", "--data-dir", filepath.Join(m.dataDirectory, name+"-controller"),
			"--rack", m.getRack(m.controllers), "--listen", m.getListenAddress(controllerPort), "--advertise", m.getAddress(m.index, controllerPort))
	}
	if m.nodes.containsIndex(m.index) {
		startServer("node", "tls", "--data-dir", m.getNodeDirectory(), m.getControllersFlag(),
			"--rack", m.getRack(m.nodes),
			"--transport-listen", m.getListenAddress(transportPort), "--transport-advertise", m.getAddress(m.index, transportPort),
			"--http-listen", m.getListenAddress(nodePort), "--http-advertise", "https://"+m.getAddress(m.index, nodePort),
			"--s3-endpoint", "http://127.0.0.1"+m.getPort(m.index, repositoryPort), "--s3-region=benchmark",
			"--s3-access-key-id=benchmark", "--s3-secret-key-file", m.secretDirectory+"/password")
		go m.sampleMetrics(context.Background(), "node", nodePort)
	}
	if m.generators.containsIndex(m.index) && m.searchRates == nil || m.index == m.operatorIndex && m.outageDuration > 0 {
		startServer("gateway", "gateway-tls", m.getControllersFlag(), "--http-listen", m.getListenAddress(gatewayPort))
		go m.sampleMetrics(context.Background(), "gateway", gatewayPort)
	}
	if m.repositories.count > 0 {
		err = errors.Join(err, m.startRepository())
	}
	return processes, err
}
