package mutation

func init() {
	mutations = append(mutations, mutation{name: "accept a data loss after a copy has returned", scenario: "accept_data_loss_after_a_return", patches: []patch{
		{"cluster/data_loss.go", "s.ExpectShard(request, id)", ""},
	}}, mutation{name: "recover without the stamps that other nodes have", scenario: "recovery_finds_old_disks_by_peer_stamps", patches: []patch{
		{"cluster/recovery.go", "e.adoptPeerStamps(reports)", ""},
	}})
}
