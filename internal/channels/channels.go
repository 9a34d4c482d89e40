// Package channels sends on channels without blocking.
package channels

// SendOrDrop sends value unless the channel is full.
func SendOrDrop[Value any](channel chan<- Value, value Value) {
	select {
	case channel <- value:
	default:
	}
}

// SendSignal wakes the receiver of a channel with a capacity of one. A pending signal covers later ones.
func SendSignal(signal chan<- struct{}) {
	SendOrDrop(signal, struct{}{})
}
