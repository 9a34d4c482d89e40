package replication

import (
	"math/rand/v2"
	"slices"
	"testing"

	"syncset/internal/core/protocol"
)

func generateLoggedWrite(random *rand.Rand) protocol.LoggedWrite {
	generateNumber := func() uint64 { return random.Uint64() >> random.IntN(65) }
	write := protocol.LoggedWrite{
		Request:  protocol.RequestID{Origin: random.Uint64N(3), Number: 1 << random.IntN(64)},
		Position: protocol.Position{Term: generateNumber(), SeqNo: generateNumber()},
		Version:  generateNumber(), Item: uint32(generateNumber()), Operation: protocol.Operation(random.IntN(2)), Gateway: generateNumber(),
	}
	if random.IntN(3) == 0 {
		write.Outcome, write.CarrierSeqNo = protocol.Outcome(random.IntN(3)), max(1, generateNumber())
	}
	return write
}

// The lists share blocks, so an operation on one could overwrite another.
func TestWriteListsMatchSlices(t *testing.T) {
	const listCount, maxLength = 3, 1000
	random := rand.New(rand.NewPCG(1, 2))
	var lists [listCount]writeList
	var models [listCount][]protocol.LoggedWrite
	for step := range 2000 {
		target, source := random.IntN(listCount), random.IntN(listCount)
		switch operation := random.IntN(4); {
		case operation == 0 && len(models[source])+len(models[target]) < maxLength:
			lists[target], models[target] = concatWrites(lists[target], lists[source]), slices.Concat(models[target], models[source])
		case operation == 1 && source != target:
			count := random.IntN(len(models[source]) + 1)
			lists[target] = lists[source].removeFirst(count)
			models[target], models[source] = slices.Clone(models[source][:count]), models[source][count:]
		default:
			for range random.IntN(60) {
				write := generateLoggedWrite(random)
				lists[target].appendWrite(&write)
				models[target] = append(models[target], write)
			}
		}
		for index, model := range models {
			list, startIndex, request := &lists[index], random.IntN(len(model)+1), generateLoggedWrite(random).Request
			entries := slices.DeleteFunc(slices.Clone(model), func(write protocol.LoggedWrite) bool { return write.CarrierSeqNo != 0 })
			if list.writeCount != len(model) || list.entryCount != len(entries) {
				t.Fatalf("step %d: writeCount=%d and entryCount=%d, expected %d and %d", step, list.writeCount, list.entryCount, len(model), len(entries))
			}
			if actual := slices.Collect(list.decodeFrom(startIndex)); !slices.Equal(actual, model[startIndex:]) {
				t.Fatalf("step %d: decodeFrom(%d) yields %v, expected %v", step, startIndex, actual, model[startIndex:])
			}
			expected := slices.DeleteFunc(slices.Clone(model), func(write protocol.LoggedWrite) bool { return write.Request != request })
			if actual := list.appendMatches(nil, request); !slices.Equal(actual, expected) {
				t.Fatalf("step %d: request %v matches %v, expected %v", step, request, actual, expected)
			}
		}
	}
}
