package operations

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"syncset/internal/certificates"
	"syncset/internal/core/protocol"
	"syncset/internal/transport"
)

const (
	// stormVariable has the number of gateways, the TLS directory and the controllers' addresses.
	stormVariable  = "SYNCSET_GATEWAY_STORM"
	stormReadyText = "all gateways have a state"
)

// BenchmarkStartingGateways is the child process of BenchmarkGatewayStorm, which kills it.
func BenchmarkStartingGateways(b *testing.B) {
	values := strings.Split(os.Getenv(stormVariable), ",")
	gatewayCount, err := strconv.Atoi(values[0])
	if err != nil {
		b.Skip("only BenchmarkGatewayStorm runs this")
	}
	tlsConfig, err := certificates.LoadMemberDirectory(values[1])
	requireNoError(b, err)
	endpoint, err := transport.Listen(transport.Options{TLS: tlsConfig})
	requireNoError(b, err)
	f := &fleet{controlPlane: &controlPlane{b: b, endpoint: endpoint, addresses: values[2:]}}
	for index := range gatewayCount {
		f.gateways = append(f.gateways, f.startMember(&protocol.Node{Id: rand.Uint64() | protocol.GatewayIDFlag, Name: fmt.Sprint("starting", index)}))
	}
	measureWait(b, time.Now(), func() bool {
		return !slices.ContainsFunc(f.gateways, func(m *fleetMember) bool { return m.state.Load() == nil })
	})
	fmt.Println(stormReadyText)
	time.Sleep(phaseTimeout)
}

// BenchmarkGatewayStorm restarts one of 1,000 nodes, or silences a rack, with and without 1,000 gateways that have just
// started. It fails if another node is declared down. Run it with -benchtime=1x.
func BenchmarkGatewayStorm(b *testing.B) {
	for _, gatewayCount := range []int{0, 1000} {
		b.Run(fmt.Sprint("restart-", gatewayCount), func(b *testing.B) { measureGatewayStorm(b, gatewayCount, (*fleet).restartNode) })
		b.Run(fmt.Sprint("rack-", gatewayCount), func(b *testing.B) { measureGatewayStorm(b, gatewayCount, (*fleet).silenceRack) })
	}
}

// measureGatewayStorm reports the duration of runFault, which returns the number of nodes that it has failed.
func measureGatewayStorm(b *testing.B, gatewayCount int, runFault func(*fleet) int) {
	const settleDuration, faultDelay = 5 * time.Second, 500 * time.Millisecond
	f := startFleet(b, 1000, 20, 20_000)
	time.Sleep(settleDuration)
	// The gateways have their own process with a low priority, so that they do not starve the nodes.
	command := exec.CommandContext(b.Context(), "nice", os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkStartingGateways$", "-test.benchtime=1x")
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d,%s,%s", stormVariable, gatewayCount, f.tlsDirectory, strings.Join(f.addresses, ",")))
	output, err := command.StdoutPipe()
	requireNoError(b, err)
	requireNoError(b, command.Start())
	b.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	stormTime := time.Now()
	time.Sleep(time.Until(stormTime.Add(faultDelay)))
	faultTime := time.Now()
	failedCount := runFault(f)
	reportMilliseconds(b, time.Since(faultTime), "fault")
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), stormReadyText); {
		if !lines.Scan() {
			b.Fatal("the gateways' process has failed")
		}
	}
	reportMilliseconds(b, time.Since(stormTime), "gateways-ready")
	response, err := f.gateways[0].client.ExecuteAdmin(b.Context(), &protocol.AdminRequest{Operation: &protocol.AdminRequest_GetStatus{GetStatus: true}})
	requireNoError(b, err)
	downCount, electionCount := 0, 0
	for _, event := range response.Status.Events {
		switch {
		case event.TimeMs < stormTime.UnixMilli():
		case event.Kind == "node_down":
			downCount += int(event.Count)
		case event.Kind == "leader_elected":
			electionCount++
		}
	}
	if downCount > failedCount {
		b.Errorf("%d nodes were declared down, expected at most %d", downCount, failedCount)
	}
	b.ReportMetric(float64(electionCount), "elections")
	b.ReportMetric(0, "ns/op")
}

// restartNode returns once the new process has its state.
func (f *fleet) restartNode() int {
	f.nodes[0].client.Close()
	restarted := f.startMember(f.nodes[0].record)
	measureWait(f.b, time.Now(), func() bool { return restarted.state.Load() != nil })
	return 1
}

// silenceRack returns once a running gateway knows all removals and promotions.
func (f *fleet) silenceRack() int {
	observer, lostCount := f.gateways[0], len(f.nodes)/rackCount
	isLost := func(m *fleetMember) bool { return m.record.Rack == f.nodes[0].record.Rack }
	suspects, faultTime := f.listSuspects(observer.state.Load(), slices.DeleteFunc(slices.Clone(f.nodes), func(m *fleetMember) bool { return !isLost(m) })), time.Now()
	for _, m := range slices.Concat(f.nodes, f.gateways) {
		if isLost(m) {
			m.isSilent.Store(true)
		} else {
			go f.reportSuspicions(m, suspects[m.record.Id], faultTime)
		}
	}
	observer.waitForRackRemoval(f.b, lostCount)
	return lostCount
}
