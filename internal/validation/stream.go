package validation

import (
	"cmp"

	"github.com/epochkv/epochkv/api"
)

func checkStreamChange(change *api.StreamChange) *rejection {
	if len(change.GetWatches()) == 0 {
		if change.GetStreamId() == 0 || change.AdditionNumber != 0 || len(change.Positions) > 0 {
			return rejectAsInvalid("a stream change without watches needs a stream_id, and no addition_number or positions")
		}
		return checkLimit("stream change", len(change.RemovedIds), "removed IDs", api.MaxAddedPairs)
	}
	if change.AdditionNumber == 0 || len(change.RemovedIds) > 0 || change.AcknowledgedBytes != 0 || change.IsClosed {
		return rejectAsInvalid("a stream change with watches needs an addition_number, and no removed_ids, acknowledged_bytes or is_closed")
	}
	pairCount, partitionCount := 0, 0
	for index, watch := range change.Watches {
		if watch == nil || int(watch.PositionsIndex) >= len(change.Positions) {
			return rejectAsInvalid("watch %d has positions_index %d, but the stream change has %d positions",
				index, watch.GetPositionsIndex(), len(change.Positions))
		}
		if len(watch.Key) == 0 && !watch.IsPrefix {
			return rejectEmptyKey()
		}
		if rejected := checkLimit("key", len(watch.Key), "bytes", api.MaxKeyBytes); rejected != nil {
			return rejected
		}
		pairCount += len(change.Positions[watch.PositionsIndex].GetPartitions())
	}
	for _, positions := range change.Positions {
		if rejected := checkPositions(positions); rejected != nil {
			return rejected
		}
		partitionCount += len(positions.GetPartitions())
	}
	return cmp.Or(
		checkLimit("stream change", len(change.Watches), "watches", api.MaxAddedWatches),
		checkLimit("stream change", len(change.Positions), "positions", api.MaxAddedWatches),
		checkLimit("stream change", max(pairCount, partitionCount), "pairs of watch and partition", api.MaxAddedPairs))
}

func checkPositions(positions *api.Positions) *rejection {
	partitions, versions := positions.GetPartitions(), positions.GetVersions()
	if len(versions) != 0 && len(versions) != len(partitions) {
		return rejectAsInvalid("positions have %d versions for %d partitions", len(versions), len(partitions))
	}
	for index := 1; index < len(partitions); index++ {
		if partitions[index] <= partitions[index-1] {
			return rejectAsInvalid("partition %d follows partition %d, expected ascending order",
				partitions[index], partitions[index-1])
		}
	}
	return nil
}
