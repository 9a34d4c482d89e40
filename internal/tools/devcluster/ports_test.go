package devcluster

import "testing"

func TestFindFreePortReturnsDisjointRanges(t *testing.T) {
	const nodeCount = 6
	isReturned := map[int]bool{}
	for range 80 {
		firstPort := FindFreePort(nodeCount)
		for port := firstPort; port < firstPort+nodeCount; port++ {
			if isReturned[port] {
				t.Fatalf("port %d was returned twice", port)
			}
			isReturned[port] = true
		}
	}
}
