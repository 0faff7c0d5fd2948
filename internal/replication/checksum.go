package replication

import (
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/wire"
)

// ErrChecksum reports a message that has changed on its way from a peer.
var ErrChecksum = errors.New("wrong checksum")

// computeChecksum never returns 0, for which release 0.3.0 skips the check.
func computeChecksum(entries []byte, fields ...uint64) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	sum := xxh3.Hash(entries)
	for _, field := range fields {
		sum = (sum ^ field) * multiplier
		sum ^= sum >> 32
	}
	return max(uint32(sum), 1)
}

// ComputeAppendChecksum covers the fields of m other than its checksum. Doubt has no term of its own, since release 0.4.0 lacks it.
func ComputeAppendChecksum(m *wire.Append) uint32 {
	return computeChecksum(m.Entries,
		m.Partition, m.Epoch, m.PreviousEpoch, m.PreviousIndex, m.CommitIndex, m.ReleaseIndex, m.CatchUpIndex^m.Doubt, m.HashIndex, m.StateHash)
}

func computeFetchReplyChecksum(m *wire.FetchReply) uint32 {
	return computeChecksum(m.Entries, m.Partition, m.Epoch, m.Previous.GetEpoch(), m.Previous.GetIndex(), uint64(countIf(m.IsUnavailable)))
}

// validateReceived checks the entries of a message that has the checksum sent, and whose content has actual.
func validateReceived(entries []byte, sent, actual uint32) error {
	if sent != actual {
		return fmt.Errorf("%w: %08x, expected %08x", ErrChecksum, actual, sent)
	}
	return validateEntries(entries)
}
