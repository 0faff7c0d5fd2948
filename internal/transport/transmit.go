package transport

import "slices"

const (
	// inlineTransmitCount is the number of outboxes that are cheaper to write than to hand to another goroutine.
	inlineTransmitCount = 8
	// transmitGroupCount is the number of outboxes that one new goroutine writes.
	transmitGroupCount = 32
	// burstTransmitCount is the number of outboxes that would occupy an event loop for over a millisecond.
	burstTransmitCount = 128
)

func transmitEach(outboxes []*Outbox) {
	for _, outbox := range outboxes {
		outbox.Transmit()
	}
}

// transmitInGroups leaves outboxes to new goroutines.
func transmitInGroups(outboxes []*Outbox) {
	for group := range slices.Chunk(outboxes, transmitGroupCount) {
		go transmitEach(slices.Clone(group))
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
			transmitInGroups(outboxes[:count])
		} else {
			target.mutex.Lock()
			target.outboxes = append(target.outboxes, outboxes[:count]...)
			target.wakeLocked()
			target.mutex.Unlock()
		}
		outboxes = outboxes[count:]
	}
}
