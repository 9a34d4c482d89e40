# A small search got 503 although all of its results had arrived

**Found by** `TestFloodOfIndexedSearchesIsRefusedBeforeItsReads` on a busy machine, before the change was released. Four admitted searches got 503 where 0.5.0 answered 200

**Cause.** The new check of the deadline also failed the few steps that merge an empty result

**Fix.** A search may take 12 steps after its deadline

**Test.** `TestSmallSearchAnswersIfItsResultsArriveAtTheDeadline` delays the results past the deadline
