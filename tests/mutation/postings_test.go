package mutation

// postingsSeedStep is the simulator's postingsSeedInterval.
const postingsSeedStep = 31

func init() {
	mutations = append(mutations, mutation{name: "prefer a member with postings to the longest unverified log", seedStep: postingsSeedStep, patches: []patch{
		{promotionSource, "if reply.GetPosition().Compare(candidateReply.GetPosition()) > 0 {", "if reply == nil {"},
	}})
}
