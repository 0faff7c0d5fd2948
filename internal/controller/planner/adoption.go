package planner

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// ProposeAdoptions proposes the activations and splits that report shows and the map lacks.
func (b *Proposer) ProposeAdoptions(report *wire.Report) {
	for _, copyReport := range report.Copies {
		id, active := routing.Partition(copyReport.Partition), copyReport.Records.GetActive()
		if active == nil || !b.Layout.IsValid(id) || !b.NeedsAdoption(id, active) {
			continue
		}
		b.hasSeenLostActivation = true
		if b.ClusterVersion < ids.ClusterVersion4 || b.proposedAdoptions[id] >= active.Number {
			continue
		}
		b.proposedAdoptions[id] = active.Number
		command := b.GetCommand()
		command.Adoptions = append(command.Adoptions, &wire.Adoption{
			Partition: copyReport.Partition, Active: active, ResetEpoch: copyReport.Records.ResetEpoch,
		})
		b.logger.Warn("adopting an epoch that the map lacks", "partition", id, "epoch", active.Number)
	}
}
