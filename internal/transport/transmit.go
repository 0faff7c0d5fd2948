package transport

import "slices"

const (
	// inlineTransmitCount is the number of outboxes that are cheaper to write than to hand to another goroutine.
	inlineTransmitCount = 8
	// transmitGroupCount is the number of outboxes without an event loop that one goroutine writes.
	transmitGroupCount = 32
)

func transmitEach(outboxes []*Outbox) {
	for _, outbox := range outboxes {
		outbox.Transmit()
	}
}

// TransmitAll transmits a few outboxes itself, and spreads many over other goroutines. It may reorder outboxes.
func TransmitAll(outboxes []*Outbox) {
	if len(outboxes) <= inlineTransmitCount {
		transmitEach(outboxes)
	} else {
		TransmitLater(outboxes)
	}
}

// TransmitLater leaves outboxes to their event loops, or to new goroutines. It may reorder outboxes.
func TransmitLater(outboxes []*Outbox) {
	for len(outboxes) > 0 {
		target, count := outboxes[0].loop.Load(), 1
		for index := 1; index < len(outboxes); index++ {
			if outboxes[index].loop.Load() == target {
				outboxes[count], outboxes[index] = outboxes[index], outboxes[count]
				count++
			}
		}
		if target == nil {
			for group := range slices.Chunk(outboxes[:count], transmitGroupCount) {
				go transmitEach(slices.Clone(group))
			}
		} else {
			target.mutex.Lock()
			target.outboxes = append(target.outboxes, outboxes[:count]...)
			target.wakeLocked()
			target.mutex.Unlock()
		}
		outboxes = outboxes[count:]
	}
}
