package sim

import (
	"slices"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// checkReadIndexItems holds a request for a read index to the rules of a confirmation, and checks that the owner grants
// one only to a replica with which it forms a quorum of an activated epoch.
func (o *observer) checkReadIndexItems(from *machine, message *wire.PeerMessage) {
	for request := range slices.Chunk(message.ReadIndexRequests, 3) {
		o.checkConfirmation(from, request[0], request[1])
		// findCopy would miss a promise from the present iteration.
		var promised uint64
		for _, view := range from.process.node.AppendCopyViews(nil) {
			if uint64(view.Partition) == request[0] {
				promised = uint64(view.Promised)
			}
		}
		o.simulation.require(promised == request[1],
			"%s has promised epoch %d, but requests the read index %v", from.name, promised, request)
	}
	for grant := range slices.Chunk(message.ReadIndexes, 4) {
		id, epoch, index := routing.Partition(grant[0]), grant[1], grant[3]
		if index == 0 {
			continue
		}
		o.checkOwnership(from, message, uint64(id), epoch)
		info, _ := o.partitions.Get(id)
		isExcluded := !o.isRolledBack() && info.GetActive().GetNumber() == epoch && info.Exclusion.GetIsConfirmed() && info.Exclusion.Member == message.To
		isMember := slices.Contains(o.tracker.FindEpoch(id, epoch).Members, message.To)
		o.simulation.require(o.isActivated[partitionKey{id, epoch}] && isMember && !isExcluded,
			"%s grants node %d the read index %v, but they are no quorum of %v", from.name, message.To, grant, info)
	}
}
