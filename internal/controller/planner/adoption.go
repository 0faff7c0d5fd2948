package planner

import (
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// adoptionKey identifies a partition of one placement. While the map is empty, reports can show several placements.
type adoptionKey struct {
	partition routing.Partition
	placement uint64
}

// ProposeAdoptions proposes the activations and splits that report shows and the map lacks.
func (b *Proposer) ProposeAdoptions(report *wire.Report) {
	for _, copyReport := range report.Copies {
		b.proposeAdoption(routing.Partition(copyReport.Partition), copyReport.Records.GetActive(), copyReport.Records.GetResetEpoch())
	}
	for _, id := range report.SplitPartitions {
		if p, exists := b.Partitions.Get(routing.Partition(id)); exists {
			b.proposeAdoption(p.GetID().Children()[0], p.Info.Active, p.Info.ResetEpoch)
		}
	}
}

func (b *Proposer) proposeAdoption(id routing.Partition, active *wire.EpochInfo, resetEpoch uint64) {
	if active == nil || !b.Layout.IsValid(id) || !b.NeedsAdoption(id, active) {
		return
	}
	b.hasSeenLostActivation = true
	key := adoptionKey{id, active.Placement}
	if b.proposedAdoptions[key] >= active.Number {
		return
	}
	b.proposedAdoptions[key] = active.Number
	command := b.GetCommand()
	command.Adoptions = append(command.Adoptions, &wire.Adoption{Partition: uint64(id), Active: active, ResetEpoch: resetEpoch})
	b.logger.Warn("adopting an epoch that the map lacks", "partition", id, "epoch", active.Number)
}
