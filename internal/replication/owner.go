package replication

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	memberCount = 3
	quorumSize  = 2
	// requestTimeout is the time after which a seal, fetch, confirmation or probe is repeated.
	requestTimeout = 50 * time.Millisecond
	// inSyncInterval is the age of the index that a follower must have reached to count as nearly in sync.
	inSyncInterval = 100 * time.Millisecond
)

// The phases of an owner, in order.
const (
	PhaseNone        = wire.OwnerPhase_OWNER_PHASE_NONE
	PhaseSealing     = wire.OwnerPhase_OWNER_PHASE_SEALING
	PhaseFetching    = wire.OwnerPhase_OWNER_PHASE_FETCHING
	PhaseReplicating = wire.OwnerPhase_OWNER_PHASE_REPLICATING
	PhasePrepared    = wire.OwnerPhase_OWNER_PHASE_PREPARED
	PhaseServing     = wire.OwnerPhase_OWNER_PHASE_SERVING
	PhaseStalled     = wire.OwnerPhase_OWNER_PHASE_STALLED
)

// owner is the state of the node that leads an epoch.
type owner struct {
	phase wire.OwnerPhase
	// previous is the epoch that was active when epoch began, or nil.
	epoch, previous *wire.EpochInfo
	// exclusion is that of the active epoch: of epoch in PhaseServing, and of previous until then.
	exclusion *wire.Exclusion
	adoption  adoption
	// requestedAt is the time of the last seal, fetch or confirmation request.
	requestedAt   time.Duration
	progressCount uint64
	provisional   provisionalService

	// startIndex is the index of the epoch-start entry, or 0 before it is appended.
	startIndex ids.LogIndex
	// inheritedIndex ends the entries that the owner appended while it served the parent. A child serves once they have committed.
	inheritedIndex ids.LogIndex
	durableIndex   ids.LogIndex
	followers      []follower

	inSyncIndex, nextInSyncIndex ids.LogIndex
	inSyncCheckedAt              time.Duration
	pace                         pace
	// appendedBytes is the size of the entries since the last Flush.
	appendedBytes int
	// committedAt is the last Tick at which no entry waited, or the commit index had risen, to trackedCommitIndex.
	committedAt        time.Duration
	trackedCommitIndex ids.LogIndex

	// neededRound is the highest round for which a read waits, and confirmedRound the highest that a quorum confirmed.
	neededRound, confirmedRound uint64
	needsConfirmation           bool
	// confirmedAt is the time at which confirmedRound last rose.
	confirmedAt time.Duration

	// hashIndex and stateHash go to the followers without hasStateHash in the next Flush, if hashIndex is not 0.
	hashIndex        ids.LogIndex
	stateHash        uint64
	hashConfirmation hashConfirmation
}

func newOwner(self ids.Node, active, target *wire.EpochInfo) *owner {
	o := &owner{phase: PhaseSealing, epoch: target, previous: active}
	for _, member := range target.Members {
		if ids.Node(member) != self && !slices.Contains(target.LostNodes, member) {
			o.followers = append(o.followers, follower{node: ids.Node(member), isMember: true})
		}
	}
	o.addLeavingMembers()
	return o
}

func (o *owner) clone() *owner {
	clone := *o
	clone.followers = slices.Clone(o.followers)
	for index := range clone.followers {
		// A follower that is addressed anew learns of the split, and needs no transfer of the parent's.
		clone.followers[index].incarnation = 0
	}
	return &clone
}

func (o *owner) findFollower(node ids.Node) *follower {
	for index := range o.followers {
		if o.followers[index].node == node {
			return &o.followers[index]
		}
	}
	return nil
}

// findCountedFollower returns nil unless node is a follower that can be part of a quorum.
func (o *owner) findCountedFollower(node ids.Node) *follower {
	if f := o.findFollower(node); f != nil && (f.isMember || f.isLeaving) {
		return f
	}
	return nil
}

// getCountedIndex returns the index up to which member counts toward a quorum.
func (c *Copy) getCountedIndex(member ids.Node) ids.LogIndex {
	if member == c.config.Self {
		return c.owner.durableIndex
	}
	if f := c.owner.findCountedFollower(member); f != nil && f.isCurrent {
		return f.matchIndex
	}
	return 0
}

// getCountedRound returns the round up to which member has confirmed the epoch.
func (c *Copy) getCountedRound(member ids.Node) uint64 {
	if member == c.config.Self {
		return math.MaxUint64
	}
	if f := c.owner.findCountedFollower(member); f != nil {
		return f.confirmedRound
	}
	return 0
}

// getQuorumValue returns the highest value that some node in each possible seal has reached. Until o knows that its epoch
// is active, a later one may seal the previous epoch instead, with two members or with its owner alone.
func getQuorumValue[T cmp.Ordered](o *owner, getValue func(ids.Node) T) T {
	excluded := o.exclusion.GetMember()
	if o.phase == PhaseServing {
		return getMedian(o.epoch.Members, excluded, getValue)
	}
	value := getMedian(o.epoch.Members, 0, getValue)
	return min(value, getMedian(o.previous.Members, excluded, getValue), getValue(ids.Node(o.previous.Owner)))
}

// getMedian returns the highest value that two of members, other than excluded, have reached.
func getMedian[T cmp.Ordered](members []uint32, excluded uint32, getValue func(ids.Node) T) T {
	var values [memberCount]T
	for index, member := range members {
		if member != excluded {
			values[index] = getValue(ids.Node(member))
		}
	}
	a, b, c := values[0], values[1], values[2]
	return max(min(a, b), min(max(a, b), c))
}

// getOwner returns the owner state if this node leads epoch.
func (c *Copy) getOwner(epoch uint64) *owner {
	if c.owner == nil || c.owner.epoch.Number != epoch {
		return nil
	}
	return c.owner
}

func (c *Copy) resign() {
	wasServing := c.IsServing()
	c.saveComparisons()
	c.owner = nil
	if wasServing {
		c.stopServing()
	}
}

// IsServing reports whether this node owns the promised epoch, and knows it to be active or serves it provisionally.
func (c *Copy) IsServing() bool {
	o := c.owner
	return o != nil && (o.phase == PhaseServing || o.provisional.hasCommitted) && c.commitIndex >= o.inheritedIndex
}

// GetPhase returns this node's progress as the owner of the promised epoch.
func (c *Copy) GetPhase() (phase wire.OwnerPhase, progressCount uint64) {
	if c.owner == nil {
		return PhaseNone, 0
	}
	return c.owner.phase, c.owner.progressCount
}

// HasQuorum reports whether a serving owner can reach enough current replicas to commit.
func (c *Copy) HasQuorum() bool { return c.HasQuorumAmong(c.config.Peers.IsReachable) }

// HasQuorumAmong is HasQuorum for the replicas that isAvailable accepts.
func (c *Copy) HasQuorumAmong(isAvailable func(ids.Node) bool) bool {
	return c.IsServing() && getQuorumValue(c.owner, func(member ids.Node) int {
		f := c.owner.findCountedFollower(member)
		acceptsEntries := f != nil && f.isCurrent && f.state <= stateProbing && !f.isSuperseded
		return countIf(member == c.config.Self || acceptsEntries && isAvailable(member))
	}) > 0
}

// Propose appends an entry to the log of an owner, and returns its index.
func (c *Copy) Propose(payload []byte) ids.LogIndex {
	c.log.appendEntry(c.state.Promised, payload)
	c.owner.appendedBytes += entryHeaderBytes + len(payload)
	c.requestAcknowledgement(c.config.Self, c.log.LastIndex())
	return c.matchIndex
}

// GetUncommittedBytes returns the size of the entries that are not known to be committed.
func (c *Copy) GetUncommittedBytes() int { return c.log.CountBytes(c.commitIndex, c.log.LastIndex()) }

func (c *Copy) handleOwnDurability(index ids.LogIndex) {
	if c.owner != nil {
		c.owner.durableIndex = index
		c.advanceOwner()
	}
}

// advanceOwner acts on a rise in some member's durable index.
func (c *Copy) advanceOwner() {
	o := c.owner
	switch o.phase {
	case PhaseReplicating:
		c.checkPrepared()
	case PhasePrepared:
		c.commitProvisionally()
	case PhaseServing:
		c.commitIndex = max(c.commitIndex, getQuorumValue(o, c.getCountedIndex))
	default:
	}
}

// RequestConfirmation makes a serving owner ask its replicas to confirm its epoch.
// round is the lowest round that a message sent from now on can have.
func (c *Copy) RequestConfirmation(round uint64) {
	c.owner.neededRound, c.owner.needsConfirmation = round, true
}

// HandleConfirmation receives a replica's answer to the message with round.
func (c *Copy) HandleConfirmation(from ids.Node, epoch, round uint64) {
	if o := c.getOwner(epoch); o != nil && c.IsServing() {
		if f := o.findCountedFollower(from); f != nil && round > o.confirmedRound {
			f.confirmedRound = max(f.confirmedRound, round)
			o.confirmedRound = max(o.confirmedRound, getQuorumValue(o, c.getCountedRound))
			if o.confirmedRound == round {
				o.confirmedAt = c.config.Peers.Now()
			}
		}
	}
}

// GetConfirmedRound returns the round up to which a serving owner may answer reads.
func (c *Copy) GetConfirmedRound() uint64 { return c.owner.confirmedRound }

// sendConfirmationRequests skips a lagging replica, which needs its CPU time to catch up, while the other one is
// in sync and confirms within requestTimeout.
func (c *Copy) sendConfirmationRequests() {
	o := c.owner
	now := c.config.Peers.Now()
	sparesLagging := o.phase == PhaseServing && now-o.confirmedAt < requestTimeout &&
		slices.ContainsFunc(o.followers, func(f follower) bool {
			return f.isMember && f.confirmedRound == o.confirmedRound && f.matchIndex >= o.inSyncIndex
		})
	o.needsConfirmation, o.requestedAt = false, now
	for index := range o.followers {
		if f := &o.followers[index]; (f.isMember || f.isLeaving) && (!sparesLagging || f.matchIndex >= o.inSyncIndex) {
			outbox := c.config.Peers.GetOutbox(f.node)
			outbox.ConfirmRequests = append(outbox.ConfirmRequests, uint64(c.partition), o.epoch.Number)
		}
	}
}

// OfferStateHash gives the next Flush of a serving owner the hash of its state at index. It goes to each follower that
// has had none since the epoch's start, its own restart, its last probe or RepeatStateHash.
func (c *Copy) OfferStateHash(index ids.LogIndex, hash uint64) {
	c.owner.hashIndex, c.owner.stateHash = index, hash
}

// RepeatStateHash makes a serving owner send the next offered hash to all followers.
func (c *Copy) RepeatStateHash() {
	for index := range c.owner.followers {
		c.owner.followers[index].hasStateHash = false
	}
}

// Tick repeats requests that have timed out.
func (c *Copy) Tick() {
	o := c.owner
	if o == nil {
		return
	}
	now := c.config.Peers.Now()
	if now-o.requestedAt >= requestTimeout {
		switch o.phase {
		case PhaseSealing:
			// A member of a pending move can have been declared lost meanwhile.
			if c.adoptIfSealed(); o.phase == PhaseSealing {
				c.sendSeals()
			}
		case PhaseFetching:
			c.repeatFetch()
		case PhaseStalled:
			if o.adoption.needsSnapshot {
				c.sendFetch(snapshotFetchIndex)
			}
		default:
			o.needsConfirmation = o.neededRound > o.confirmedRound
		}
	}
	if now-o.inSyncCheckedAt >= inSyncInterval && o.startIndex > 0 {
		o.inSyncIndex, o.nextInSyncIndex, o.inSyncCheckedAt = o.nextInSyncIndex, c.log.LastIndex(), now
		o.decayAllowances()
	}
	c.checkActivationTimeout(now)
	c.trackCommits(now)
	c.measurePace(now)
	for index := range o.followers {
		c.tickFollower(&o.followers[index], now)
	}
}
