package datagram

const (
	replayWordCount = 16
	// replayWindowLength exceeds the packets that a client can have in flight, so that no reordering loses one.
	replayWindowLength = 64 * (replayWordCount - 1)
)

// replayWindow accepts each sequence number at most once. It is the ring of words of RFC 6479.
type replayWindow struct {
	highest uint32
	seen    [replayWordCount]uint64
}

// markSeen records the sequence number of an authentic packet. isNew is false for a duplicate, or one left of the window.
func (w *replayWindow) markSeen(sequence uint32) (isNew bool) {
	if sequence > w.highest {
		for offset := range min(sequence/64-w.highest/64, replayWordCount) {
			w.seen[(sequence/64-offset)%replayWordCount] = 0
		}
		w.highest = sequence
	}
	if w.highest-sequence >= replayWindowLength {
		return false
	}
	word, bit := &w.seen[sequence/64%replayWordCount], uint64(1)<<(sequence%64)
	isNew = *word&bit == 0
	*word |= bit
	return isNew
}
