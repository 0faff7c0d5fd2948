package controller

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// A member without a valid marker can have forgotten votes and acknowledgements. Before it takes part in Raft, it
//
//  1. reads the terms of enough members to intersect every majority that it was part of, and picks a higher term;
//  2. fences as many members with that term, which ends every term in which it can have taken part, and reads their positions;
//  3. counts as having voted in that term, and supports no candidate below the highest position, its floor.
//
// spec/controller.pml checks this rule, and spec/membership.pml its form during a change of the group.

const (
	// probeIntervalTicks is the interval at which probes are repeated.
	probeIntervalTicks = 5
	// floorRoundDuration is how long a round collects replies once the member takes part in Raft.
	floorRoundDuration = time.Second
)

// probeRound collects the replies to one probe.
type probeRound struct {
	probe *wire.Probe
	// replies is indexed by the sender's Raft ID.
	replies map[uint64]*wire.ProbeReply
	// pendingGroups are in some member's log, so an absent member can have applied them.
	pendingGroups []*wire.Group
	highestTerm   uint64
	startedAt     time.Duration
	// confirmsMajorityLoss is set if the replies of the previous round suggested such a loss.
	confirmsMajorityLoss bool
}

func (m *Member) startRecovery() {
	if m.store.state.IsRecovering {
		m.logger.Info("no valid marker proves that the data directory is current; asking the other members")
	}
	m.startProbeRound(0)
}

func (m *Member) startProbeRound(fenceTerm uint64) {
	m.recovery = &probeRound{
		probe: &wire.Probe{
			Round: m.random.Uint64(), FenceTerm: fenceTerm, IsRecovering: m.node == nil, ClaimsShutdown: m.node == nil,
		},
		replies: map[uint64]*wire.ProbeReply{}, pendingGroups: m.listPendingGroups(), startedAt: m.host.Now(),
	}
}

// tickRecovery repeats the probes. While the member is below its floor it keeps running fenced rounds, because the
// floor can be an uncommitted position of a member that has since failed, and any such round yields a sufficient floor.
func (m *Member) tickRecovery() {
	isRoundOver := m.recovery == nil || m.host.Now()-m.recovery.startedAt >= floorRoundDuration
	if isRoundOver && m.node != nil && m.store.state.Floor != nil {
		m.startProbeRound(m.getTerm())
	}
	if m.recovery != nil {
		m.sendProbes()
		m.advanceRecovery()
	}
}

func (m *Member) sendProbes() {
	m.recovery.probe.RequestsRelay = m.isConfirmingMarker() && len(m.recovery.replies) > 0
	// A member that is a learner in these groups, or in none, may be the only one that knows the present group.
	addresses := append(m.config.listOtherAddresses(), m.peers.listHeardAddresses(floorRoundDuration)...)
	for _, group := range m.listRelevantGroups() {
		for _, voter := range listVoters(group) {
			addresses = append(addresses, voter.Address)
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != m.config.Address {
			m.send(address, host.ChannelDiscovery, &wire.ConsensusMessage{Probe: m.recovery.probe})
		}
	}
}

// handleProbe replies once the fence, and everything that the member has appended, is durable.
func (m *Member) handleProbe(address string, from uint64, probe *wire.Probe) {
	if m.raiseTerm(probe.FenceTerm) && m.node != nil {
		m.scheduleCampaign(1)
	}
	m.processReady()
	m.store.enqueue(&write{onDurable: func() {
		reply := m.buildProbeReply(probe.Round)
		m.addAttestation(reply, from)
		m.send(address, host.ChannelMain, &wire.ConsensusMessage{ProbeReply: reply})
	}})
}

func (m *Member) sendProbeReply(address string, round uint64) {
	m.send(address, host.ChannelDiscovery, &wire.ConsensusMessage{ProbeReply: m.buildProbeReply(round)})
}

func (m *Member) buildProbeReply(round uint64) *wire.ProbeReply {
	state := m.store.state
	reply := &wire.ProbeReply{
		Round: round, Membership: state.Membership, Group: m.newestGroup, LostIds: state.LostIds, HasLostData: state.HasLostData,
		HasLeader: m.view.leaderID != raft.None,
	}
	if m.machine == nil {
		reply.Membership, reply.PendingGroups = &wire.Membership{Name: m.config.Name}, []*wire.Group{newInitialGroup(m.config.Peers)}
	} else {
		reply.Term, reply.Last, reply.PendingGroups = m.getTerm(), m.store.getLastPosition(), m.listPendingGroups()
	}
	if m.node != nil && state.Floor == nil {
		reply.ProvenDoubt = state.ProvenDoubt
	}
	return reply
}

// listPendingGroups returns the configurations that are durable in the log but not applied.
func (m *Member) listPendingGroups() []*wire.Group {
	return listGroups(m.store.getEntriesAfter(m.applied.Index))
}

// listGroups returns the configurations that entries set.
func listGroups(entries []*raftpb.Entry) []*wire.Group {
	var groups []*wire.Group
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, group, err := decodeGroupChange(entry)
			assertSuccess(err)
			group.PendingAt = &wire.RaftPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
			groups = append(groups, group)
		}
	}
	return groups
}

func (m *Member) handleRecoveryReply(from uint64, reply *wire.ProbeReply) {
	m.noteAppliedGroup(reply.Group)
	m.publishView()
	m.shutDownIfRemoved()
	round := m.recovery
	if round == nil || reply.Round != round.probe.Round || round.replies[from] != nil || m.isStopped {
		return
	}
	round.replies[from] = reply
	round.pendingGroups = append(round.pendingGroups, reply.PendingGroups...)
	round.highestTerm = max(round.highestTerm, reply.Term)
	m.advanceRecovery()
}

// listRelevantGroups returns the configurations under which an entry can have committed last, by ascending version.
func (m *Member) listRelevantGroups() []*wire.Group {
	groups := []*wire.Group{m.newestGroup}
	for _, group := range m.recovery.pendingGroups {
		if group.Version > m.newestGroup.Version {
			groups = append(groups, group)
		}
	}
	slices.SortStableFunc(groups, func(a, b *wire.Group) int { return cmp.Compare(a.Version, b.Version) })
	return groups
}

// listAwaitedMembers returns the names of the silent voters of a relevant group in which too few have replied.
// Enough is a majority of the group that excludes this member, or else every other voter that is not declared lost.
func (m *Member) listAwaitedMembers() []string {
	for _, group := range m.listRelevantGroups() {
		voters, replyCount := listVoters(group), 0
		var silent []string
		for _, voter := range voters {
			if reply := m.recovery.replies[voter.Id]; reply != nil {
				if !m.isSecondLoss(reply) {
					replyCount++
				}
			} else if voter.Id != m.getID() && !m.peers.isLost(voter.Id) {
				silent = append(silent, voter.Name)
			}
		}
		neededCount := getMajority(len(voters))
		if m.isConfirmingMarker() {
			neededCount = m.countMarkerConfirmations(voters)
		}
		if replyCount < neededCount && len(silent) > 0 {
			return silent
		}
	}
	// A disk from the time when the member was alone does not know the members that were added since.
	if len(m.recovery.replies) == 0 && !m.isConfirmingMarker() {
		return m.config.listOtherAddresses()
	}
	return nil
}

// isSecondLoss reports whether this member and the sender of reply have both lost data. They can have been in one majority,
// so the reply does not help to intersect it.
func (m *Member) isSecondLoss(reply *wire.ProbeReply) bool {
	return m.store.state.HasLostData && reply.HasLostData && !m.isConfirmingMarker()
}

func (m *Member) advanceRecovery() {
	m.voidSupersededMarker()
	if m.removalCommit == nil && m.canResumeAfterShutdown() {
		m.resumeAfterShutdown()
		return
	}
	round := m.recovery
	if m.removalCommit != nil || len(m.listAwaitedMembers()) > 0 {
		return
	}
	if m.isConfirmingMarker() {
		m.resumeWithMarker()
		return
	}
	if round.probe.FenceTerm == 0 {
		m.raiseGeneration()
		m.startProbeRound(max(round.highestTerm, m.getTerm()) + 1)
		m.tickRecovery()
		return
	}
	state, floor := m.store.state, m.computeFloor()
	if m.hasMajorityLoss(floor) {
		m.awaitMajority()
		return
	}
	m.hasLostMajority = false
	if m.node == nil {
		state.Term, state.Vote, state.Floor, state.IsRecovering = max(state.Term, round.probe.FenceTerm), m.getID(), floor, false
		state.Shutdown, state.ProvenDoubt = nil, m.proveFloor(floor)
		m.logger.Info("recovered", "term", state.Term, "floor_term", floor.GetTerm(), "floor_index", floor.GetIndex())
		// Raft's votes and acknowledgements queue behind this write.
		m.store.saveState()
		m.startRaft()
		round.probe.IsRecovering = false
	} else if isBelow(floor, state.Floor) {
		state.Floor, state.ProvenDoubt = floor, m.proveFloor(floor)
	}
	m.clearFloorIfReached()
}

// hasMajorityLoss reports whether this member has lost data, and the round's replies do not prove that every commit
// remains. Logs that end at the genesis are those of a new group.
func (m *Member) hasMajorityLoss(floor *wire.RaftPosition) bool {
	hasEntries := max(floor.GetIndex(), m.store.getLastPosition().Index) > genesisIndex
	return m.store.state.HasLostData && hasEntries && !retainsEveryCommit(m.newestGroup, m.recovery.replies)
}

// retainsEveryCommit reports whether the voters of group that have kept their data intersect each of its majorities.
// replies is indexed by Raft ID.
func retainsEveryCommit(group *wire.Group, replies map[uint64]*wire.ProbeReply) bool {
	voters, intactCount := listVoters(group), 0
	for _, voter := range voters {
		if reply := replies[voter.Id]; reply != nil && !reply.HasLostData {
			intactCount++
		}
	}
	return len(voters)-intactCount < getMajority(len(voters))
}

// awaitMajority repeats the round until enough members have their data, or a new group has replaced this one.
// The first repetition is immediate: in a new group, a reply from before a member's first entry can look like a loss.
func (m *Member) awaitMajority() {
	round := m.recovery
	if round.confirmsMajorityLoss && !m.hasLostMajority {
		m.hasLostMajority = true
		m.logger.Warn("a majority of the controller has lost its data; waiting for `epochkv controller recover`")
	}
	if !round.confirmsMajorityLoss || m.host.Now()-round.startedAt >= floorRoundDuration {
		m.startProbeRound(round.probe.FenceTerm)
		m.recovery.confirmsMajorityLoss = true
		m.sendProbes()
	}
}

// computeFloor returns the lowest position that the round proves to cover every commit: in each relevant group, the
// highest among the least advanced voters that intersect every majority. A higher floor, such as the uncommitted
// position of a learner, could rule out every candidate.
func (m *Member) computeFloor() *wire.RaftPosition {
	floor := &wire.RaftPosition{}
	for _, group := range m.listRelevantGroups() {
		if isBelow(floor, group.PendingAt) {
			// The earlier groups have not committed this one, so nobody has applied it.
			continue
		}
		var positions, incompletePositions []*wire.RaftPosition
		for _, voter := range listVoters(group) {
			switch reply := m.recovery.replies[voter.Id]; {
			case reply == nil:
			case m.isSecondLoss(reply):
				incompletePositions = append(incompletePositions, reply.Last)
			default:
				positions = append(positions, reply.Last)
			}
		}
		slices.SortFunc(positions, comparePositions)
		if neededCount := m.countFloorReplies(group); len(positions) >= neededCount {
			positions, incompletePositions = positions[:neededCount], nil
		}
		floor = slices.MaxFunc(append(slices.Concat(positions, incompletePositions), floor), comparePositions)
	}
	return floor
}

// countFloorReplies returns the number of voters of group whose positions cover every commit under it.
func (m *Member) countFloorReplies(group *wire.Group) int {
	voterCount := len(listVoters(group))
	if group == m.newestGroup {
		// Entries after a change can have committed under the group before it. A majority intersects that group's majorities too.
		return getMajority(voterCount)
	}
	return voterCount - getMajority(voterCount) + 1
}

func (m *Member) clearFloorIfReached() {
	if state := m.store.state; m.node != nil && !isBelow(m.store.getLastPosition(), state.Floor) {
		hadLostData := state.HasLostData
		state.Floor, state.HasLostData, m.recovery = nil, false, nil
		if hadLostData {
			m.store.saveState() // An idle controller writes no further record.
		}
	}
}
