# A majority elects no leader if one voter missed promotions

**Symptom.** A model-run test of the protocol found it. Three of five connected voters elected nobody.

**Cause.** hashicorp/raft refuses a candidate that is no voter in the receiver's own log.

**Fix.** For a candidate with a newer log, the transport replaces the id that the library uses for that check. A removed controller has no newer log,
and is still refused.

**Test.** `TestCandidateWithUnknownPromotionGetsVote` failed without it.

**Cost and limits.** It depends on the library recording a vote under the candidate's address.
