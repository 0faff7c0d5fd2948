package replication

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// sealReply is what a new owner knows of one node that it seals.
type sealReply struct {
	node                           ids.Node
	hasReplied, hasCopy, isCurrent bool
	// isServingOwner is set if the reply came from the incarnation that owned the active epoch.
	isServingOwner bool
}

// sealTally counts the replies of one epoch's members.
type sealTally struct {
	replyCount, copyCount, currentCount int
	// remainingCopyCount and remainingCurrentCount count only the members that a confirmed exclusion leaves.
	remainingCopyCount, remainingCurrentCount int
	hasServingOwner                           bool
	// isAwaitingReply is set while a member that is not lost has not replied.
	isAwaitingReply bool
}

// addSealedMembers adds the members of epoch to the nodes that the owner seals.
func (o *owner) addSealedMembers(epoch *wire.EpochInfo) {
	for _, member := range epoch.Members {
		if !slices.Contains(o.epoch.LostNodes, member) && o.adoption.findReply(ids.Node(member)) == nil {
			o.adoption.replies = append(o.adoption.replies, sealReply{node: ids.Node(member)})
		}
	}
}

func (a *adoption) findReply(node ids.Node) *sealReply {
	index := slices.IndexFunc(a.replies, func(reply sealReply) bool { return reply.node == node })
	if index < 0 {
		return nil
	}
	return &a.replies[index]
}

func (c *Copy) sendSeals() {
	o := c.owner
	o.requestedAt = c.config.Peers.Now()
	seal := &wire.Seal{Partition: uint64(c.partition), Epoch: o.epoch.Number, Target: o.epoch, Active: o.previous}
	for _, reply := range o.adoption.replies {
		switch {
		case reply.hasReplied:
		case reply.node == c.config.Self:
			c.HandleSeal(reply.node, seal)
		default:
			outbox := c.config.Peers.GetOutbox(reply.node)
			outbox.Seals = append(outbox.Seals, seal)
		}
	}
}

// HandleSeal promises and stores a new owner's epoch, and reports the log's last position once all three are durable.
func (c *Copy) HandleSeal(from ids.Node, seal *wire.Seal) {
	switch {
	case seal.Target.GetDoubt() != c.config.Doubt:
		return
	case seal.Target == nil:
		if !c.acceptEpoch(seal.Epoch) {
			return
		}
	case HasLaterActivation(c.state.Records, seal.Active):
		// A promise would only stop the owner of that later epoch.
		c.sendSealReply(from, &wire.SealReply{Partition: uint64(c.partition), Epoch: seal.Epoch, Records: c.state.Records})
		return
	case !c.acceptTarget(seal.Target):
		return
	}
	c.recordActivation(seal.Active, 0)
	if c.config.Peers.Now() >= c.sealsWithheldUntil {
		c.nextSync.sealer, c.needsSync = from, true
	}
}

// WithholdSealReplies makes the copy promise, but not answer, seals until deadline. The new owner repeats them.
func (c *Copy) WithholdSealReplies(deadline time.Duration) { c.sealsWithheldUntil = deadline }

func (c *Copy) replyToSeal(point syncPoint) {
	c.sendSealReply(point.sealer, &wire.SealReply{
		Partition: uint64(c.partition), Epoch: uint64(point.state.Promised), Records: point.state.Records,
		Last: point.last.Encode(), HasCopy: point.state.HasCopy && !point.state.IsPartial, IsCurrent: point.state.IsCurrent,
	})
}

func (c *Copy) sendSealReply(owner ids.Node, reply *wire.SealReply) {
	if owner == c.config.Self {
		c.HandleSealReply(c.config.Self, c.config.Incarnation, reply)
		return
	}
	outbox := c.config.Peers.GetOutbox(owner)
	outbox.SealReplies = append(outbox.SealReplies, reply)
}

// HandleSealReply receives a member's promise, records and last position.
func (c *Copy) HandleSealReply(from ids.Node, incarnation ids.Incarnation, message *wire.SealReply) {
	o := c.getOwner(message.Epoch)
	if o == nil || o.phase != PhaseSealing {
		return
	}
	a, records := &o.adoption, message.Records
	reply := a.findReply(from)
	if reply == nil || reply.hasReplied {
		return
	}
	if HasLaterActivation(records, o.previous) {
		// The next report passes the activation on to the controller.
		c.stall()
		c.recordActivation(records.Active, records.ResetEpoch)
		c.config.Counters.OutdatedSeals++
		return
	}
	*reply = sealReply{
		node: from, hasReplied: true, hasCopy: message.HasCopy, isCurrent: message.IsCurrent,
		isServingOwner: from == ids.Node(o.previous.GetOwner()) && incarnation == ids.Incarnation(o.previous.OwnerIncarnation),
	}
	if last := DecodePosition(message.Last); a.source == 0 || last.IsAfter(a.best) {
		a.best, a.source = last, from
	}
	o.progressCount++
	sealedCount := len(a.replies)
	c.addPendingMoves(records)
	if c.adoptIfSealed(); o.phase == PhaseSealing && len(a.replies) > sealedCount {
		c.sendSeals()
	}
}

// addPendingMoves makes the seal include the members of the other epochs that are pending in records.
func (c *Copy) addPendingMoves(records *wire.EpochRecords) {
	o := c.owner
	others := &wire.EpochRecords{Pending: slices.DeleteFunc(records.CloneVT().GetPending(), func(epoch *wire.EpochInfo) bool {
		return epoch.Number >= o.epoch.Number
	})}
	o.adoption.pendingMoves = AppendPendingMoves(o.adoption.pendingMoves, others, o.previous)
	for _, move := range o.adoption.pendingMoves {
		o.addSealedMembers(move)
	}
}

func (c *Copy) adoptIfSealed() {
	o, a := c.owner, &c.owner.adoption
	if c.hasSealedPendingMoves() && c.completeSeal() {
		o.phase, a.fetchedIndex = PhaseFetching, c.commitIndex
		c.continueAdoption()
	}
}

// tallyReplies counts the replies of the members of epoch. isLost names further nodes whose reply is not awaited.
func (o *owner) tallyReplies(epoch *wire.EpochInfo, isLost func(ids.Node) bool) (tally sealTally) {
	for _, reply := range o.adoption.replies {
		if !slices.Contains(epoch.Members, uint32(reply.node)) {
			continue
		}
		tally.replyCount += countIf(reply.hasReplied)
		tally.copyCount += countIf(reply.hasCopy)
		tally.currentCount += countIf(reply.isCurrent)
		tally.remainingCopyCount += countIf(reply.hasCopy && IsInEveryQuorum(o.exclusion, reply.node))
		tally.remainingCurrentCount += countIf(reply.isCurrent && IsInEveryQuorum(o.exclusion, reply.node))
		tally.hasServingOwner = tally.hasServingOwner || reply.isServingOwner
		tally.isAwaitingReply = tally.isAwaitingReply || !reply.hasReplied && (isLost == nil || !isLost(reply.node))
	}
	return tally
}

// hasSealedPendingMoves reports whether the replies include a log with every entry that a pending move has committed.
func (c *Copy) hasSealedPendingMoves() bool {
	o := c.owner
	return !slices.ContainsFunc(o.adoption.pendingMoves, func(move *wire.EpochInfo) bool {
		// A member whose removal is adopted can have left in an epoch that the controller has lost.
		awaitsAdopted := o.isInDoubt(move) && !o.epoch.AcceptsLoss
		tally := o.tallyReplies(move, func(node ids.Node) bool {
			return c.config.Peers.IsRemoved(node) && (!awaitsAdopted || !c.config.Peers.IsRemovalAdopted(node))
		})
		// No copy is current before a partition's first epoch.
		hasQuorum := tally.currentCount >= quorumSize || o.previous == nil && !o.isInDoubt(move) && tally.replyCount >= quorumSize
		// Two removed members can have left in later epochs, if the controller has lost changes.
		lacksWitness := tally.replyCount < quorumSize && !o.epoch.AcceptsLoss && (o.previous != nil && o.isInDoubt(move) ||
			slices.ContainsFunc(move.Members, func(member uint32) bool { return c.config.Peers.IsRemovalAdopted(ids.Node(member)) }))
		return !hasQuorum && tally.isAwaitingReply || lacksWitness
	})
}

// completeSeal reports whether the replies include a log with every entry that the members of the active epoch have
// committed, and counts the rule that applied.
func (c *Copy) completeSeal() bool {
	o, counters := c.owner, &c.config.Counters
	if o.previous == nil {
		// The members must show that the partition has never been active.
		return !o.tallyReplies(o.epoch, nil).isAwaitingReply
	}
	tally := o.tallyReplies(o.previous, nil)
	hasShortcuts := !o.isInDoubt(o.previous)
	switch {
	case tally.replyCount < quorumSize && tally.isAwaitingReply:
		// The two other members can have had an epoch that the controller has lost, or can get one after it loses this.
		return false
	case tally.currentCount >= quorumSize:
		counters.SealsByCurrentPair++
	case hasShortcuts && tally.hasServingOwner:
		counters.SealsByOwner++
	case hasShortcuts && (tally.remainingCurrentCount > 0 || tally.remainingCopyCount >= quorumSize):
		counters.SealsByExclusion++
	case tally.isAwaitingReply:
		return false
	case tally.copyCount >= quorumSize && tally.replyCount == memberCount:
		counters.SealsByAll++
	case tally.copyCount >= quorumSize:
		counters.SealsByDeclaration++
	case o.epoch.AcceptsLoss:
		counters.SealsWithLoss++
	default:
		return false
	}
	counters.SealsOfPendingMoves += uint64(len(o.adoption.pendingMoves))
	return true
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
