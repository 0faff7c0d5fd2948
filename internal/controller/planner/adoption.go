package planner

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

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
	if b.ClusterVersion < ids.ClusterVersion4 || b.proposedAdoptions[id] >= active.Number {
		return
	}
	b.proposedAdoptions[id] = active.Number
	command := b.GetCommand()
	command.Adoptions = append(command.Adoptions, &wire.Adoption{Partition: uint64(id), Active: active, ResetEpoch: resetEpoch})
	b.logger.Warn("adopting an epoch that the map lacks", "partition", id, "epoch", active.Number)
}
