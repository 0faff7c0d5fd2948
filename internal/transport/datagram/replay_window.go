package datagram

const replayWindowLength = 64

// replayWindow accepts each sequence number at most once, as section 3.4.3 of RFC 4303 describes.
type replayWindow struct {
	// Bit N of seen stands for the sequence number highest - N.
	seen    uint64
	highest uint32
}

// markSeen records the sequence number of an authentic packet. isNew is false for a duplicate, or one left of the window.
func (w *replayWindow) markSeen(sequence uint32) (isNew bool) {
	if sequence > w.highest {
		w.seen, w.highest = w.seen<<(sequence-w.highest), sequence
	}
	age := w.highest - sequence
	isNew = age < replayWindowLength && w.seen&(1<<age) == 0
	w.seen |= 1 << age
	return isNew
}
