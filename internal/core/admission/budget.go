package admission

import "time"

const (
	// One operation may be refused on arrival for every completionsPerRefusal completed ones, after an
	// initial refusalBurstSize.
	completionsPerRefusal = 16
	refusalBurstSize      = 256
	// Each creditInterval counts as one completed operation.
	creditInterval = time.Millisecond
)

// refusalBudget bounds the CPU time spent on refusals. One costs over half as much as a served request,
// so clients that resend at once would otherwise keep a node overloaded after the cause has ended.
type refusalBudget struct {
	// debt is in completed operations.
	debt int
}

// chargeRefusal reports whether operationCount operations may be refused, and if so records that.
func (b *refusalBudget) chargeRefusal(operationCount int) (isAllowed bool) {
	if isAllowed = b.debt < refusalBurstSize*completionsPerRefusal; isAllowed {
		b.debt += operationCount * completionsPerRefusal
	}
	return isAllowed
}

func (b *refusalBudget) creditOperations(operationCount int) {
	b.debt = max(0, b.debt-operationCount)
}

func (b *refusalBudget) creditTime(elapsed time.Duration) {
	b.creditOperations(int(elapsed / creditInterval))
}
