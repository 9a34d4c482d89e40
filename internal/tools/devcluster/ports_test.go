package devcluster

import (
	"testing"

	"syncset/internal/testutil"
)

func TestReservedClustersShareNoPort(t *testing.T) {
	host := DefaultHost
	if address, err := ReserveSubnet(); err == nil {
		host = address.String() // It leaves the ports of DefaultHost to concurrent tests.
	}
	isUsed := map[string]bool{}
	for range 20 {
		options := Options{Host: host, NodeCount: 6, RackCount: 3, ControllerCount: 5}
		testutil.RequireNoError(t, options.ReservePorts())
		var clusterLayout layout
		for range options.NodeCount + options.ControllerCount {
			testutil.RequireNoError(t, clusterLayout.addSpec(&options, RoleNode))
		}
		for index, spec := range clusterLayout.Specs {
			for _, port := range []int{options.Port + index, getFirstInternalPort(options.Port, options.NodeCount) + index} {
				if lockPorts(host, []int{port}) == nil {
					t.Fatalf("port %d of the cluster at port %d is not reserved", port, options.Port)
				}
			}
			for _, address := range []string{spec.ListenAddress, joinAddress(host, options.Port+index)} {
				if isUsed[address] {
					t.Fatalf("two clusters use %s", address)
				}
				isUsed[address] = true
			}
		}
	}
}
