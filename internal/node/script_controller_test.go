package node_test

import (
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// The scripts' controller keeps to the safety rules of the real one, and has none of its judgment:
// it begins any epoch, so that the nodes alone must keep a bad choice from doing harm.

// register gives m's process an incarnation, and the partitions in which it takes part.
func (c *cluster) register(m *machine) {
	c.revision++
	reply := &wire.RegisterReply{Node: m.number, Incarnation: c.revision, PreviousIncarnation: m.incarnation, RootCount: uint32(layout)}
	if m.incarnation, reply.ClusterVersion = c.revision, c.clusterVersion; !c.isEarlierRelease {
		reply.ClusterVersion = max(c.clusterVersion, uint32(ids.MinClusterVersion))
	}
	m.receive(encodeMessage(c.t, &wire.Envelope{ClusterId: clusterID, RegisterReply: reply}))
	c.sendMap(m, slices.DeleteFunc(c.partitions.List(), func(info *wire.PartitionInfo) bool {
		return !slices.Contains(replication.ListParticipants(info), m.number)
	}))
}

func (c *cluster) buildMapUpdate(infos []*wire.PartitionInfo, isQueryReply bool) *wire.Envelope {
	update := &wire.MapUpdate{
		Revision: c.revision, Partitions: infos, IsQueryReply: isQueryReply, ClusterVersion: c.clusterVersion,
	}
	for _, m := range c.machines {
		update.Nodes = append(update.Nodes, &wire.NodeInfo{Node: m.number, Revision: m.incarnation, Name: m.name, Address: m.name, Incarnation: m.incarnation})
	}
	return &wire.Envelope{ClusterId: clusterID, MapUpdate: update}
}

func (c *cluster) sendMap(m *machine, infos []*wire.PartitionInfo) {
	c.enqueue(controllerName, m.name, c.buildMapUpdate(infos, false))
	c.deliverBetween(controllerName, m.name)
}

func (c *cluster) notify(machines []*machine) {
	for _, m := range machines {
		c.sendMap(m, c.partitions.List())
	}
}

func (c *cluster) publish(info *wire.PartitionInfo) {
	c.revision++
	info.Revision = c.revision
	c.partitions.Set(routing.Partition(info.Partition), info)
}

func (c *cluster) beginEpoch(info *wire.PartitionInfo, owner *machine, members []*machine, isSplit bool) {
	info.Target = &wire.EpochInfo{
		Number: uint64(replication.GetLatestEpoch(info)) + 1, Owner: owner.number, OwnerIncarnation: owner.incarnation,
		LostNodes: slices.Clone(c.lostNodes), IsSplit: isSplit,
	}
	for _, m := range members {
		info.Target.Members = append(info.Target.Members, m.number)
	}
	c.publish(info)
}

// activateEpoch activates the latest begun epoch if its owner asks for that, and reports whether it did.
func (c *cluster) activateEpoch(info *wire.PartitionInfo) bool {
	target := info.Target
	if target == nil {
		return false
	}
	owner := c.machines[target.Owner-1]
	if owner.node == nil || !slices.ContainsFunc(owner.node.ListCopyReports(), func(report *wire.CopyReport) bool {
		return report.Partition == info.Partition && report.OwnerPhase == wire.OwnerPhase_OWNER_PHASE_PREPARED && report.InfoRevision == info.Revision &&
			!replication.HasRival(report.Records, target)
	}) {
		c.printLine("epoch %d is not prepared", target.Number)
		return false
	}
	c.printLine("epoch %d is active", target.Number)
	info.Active, info.Target, info.Learners, info.IsComplete = target, nil, nil, false
	if !target.IsSplit {
		c.publish(info)
		return true
	}
	target.IsSplit = false
	for _, id := range routing.Partition(info.Partition).Children() {
		child := info.CloneVT()
		child.Partition = uint64(id)
		c.publish(child)
	}
	return true
}

func (c *cluster) backUpController() {
	c.mapBackup = nil
	for _, info := range c.partitions.List() {
		c.mapBackup = append(c.mapBackup, info.CloneVT())
	}
}

// rollBackController returns to the map of backUpController. Revisions keep rising.
func (c *cluster) rollBackController() {
	c.partitions = routing.NewTable[*wire.PartitionInfo](layout)
	for _, info := range c.mapBackup {
		c.publish(info.CloneVT())
	}
}

// adoptActivation makes the epoch active that m reports to have been activated.
func (c *cluster) adoptActivation(info *wire.PartitionInfo, m *machine) {
	for _, report := range m.node.ListCopyReports() {
		if report.Partition == info.Partition && replication.HasLaterActivation(report.Records, info.Active) {
			info.Active = report.Records.Active.CloneVT()
			c.printLine("epoch %d is adopted", info.Active.Number)
			c.publish(info)
		}
	}
}

// finishChange takes the latest begun epoch as far as machines can take it, and reports whether it became active.
func (c *cluster) finishChange(info *wire.PartitionInfo, machines []*machine) bool {
	c.notify(machines)
	c.settle(machines, settleDuration)
	if !c.activateEpoch(info) {
		return false
	}
	c.notify(machines)
	c.settle(machines, settleDuration)
	return true
}

func (c *cluster) listMembers(info *wire.PartitionInfo) (members []*machine) {
	for _, number := range info.Active.Members {
		members = append(members, c.machines[number-1])
	}
	return members
}
