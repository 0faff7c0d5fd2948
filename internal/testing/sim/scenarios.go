package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// Scenario is a way to set up a cluster and to inject faults. Every run ends with the same healing and checks.
// A directed scenario also asserts that its fault happened, and that the result is the expected one.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// ListScenarios returns the random scenario, followed by the directed ones.
func ListScenarios() []Scenario {
	return []Scenario{
		{"random", runRandom},
		Scenario{"random-datagrams", runRandom}.WithDatagrams(),
		{"random-replica-reads", runRandomReplicaReads},
		{"random-rollbacks", runRandomRollbacks},
		{"random-rollbacks-with-disk-loss", runRandomRollbacksWithDiskLoss},
		{"former-members-after-rollback", runFormerMembersAfterRollback},
		{"removed-replicas", runRemovedReplicas},
		{"removed-pending-members", runRemovedPendingMembers},
		{"emptied-former-member", runEmptiedFormerMember},
		{"emptied-between-losses", runEmptiedBetweenLosses},
		{"unreported-activation", runUnreportedActivation},
		{"restart-before-adoption", runRestartBeforeAdoption},
		{"superseded-first-placement", runSupersededFirstPlacement},
		{"lost-split-known-to-outsider", runLostSplitKnownToOutsider},
		{"restored-controller-marker", runRestoredControllerMarker},
		{"lost-registrations", runLostRegistrations},
		{"read-at-old-replica", runReadAtOldReplica},
		{"read-before-commit", runReadBeforeCommit},
		{"read-behind-late-index", runReadBehindLateIndex},
		{"read-in-provisional-epoch", runReadInProvisionalEpoch},
		{"read-at-divergent-replica", runReadAtDivergentReplica},
		{"hot-key", runHotKey},
		{"owner-pause", runOwnerPause},
		{"rack-loss", runRackLoss},
		{"split-move", runSplitMove},
		{"double-change", runDoubleChange},
		{"empty-disk", runEmptyDisk},
		{"old-disk", runOldDisk},
		{"accepted-loss", runAcceptedLoss},
		{"lost-lease", runLostLease},
		{"lost-attachment", runLostAttachment},
		{"controller-disk", runControllerDisk},
		{"absent-node", runAbsentNode},
		{"remaining-pair", runRemainingPair},
		{"readmitted-node", runReadmittedNode},
		{"owner-with-excluded-node", runOwnerWithExcludedNode},
		{"seal-by-excluded-node", runSealByExcludedNode},
		{"unconfirmed-exclusion", runUnconfirmedExclusion},
		{"absent-controller", runAbsentController},
		{"reused-shutdown", runReusedShutdown},
		{"power-loss", runPowerLoss},
		{"bad-disk", runBadDisk},
		{"stalled-disk", runStalledDisk},
		{"silent-stalled-owner", runSilentStalledOwner},
		{"one-way-cut", runOneWayCut},
		{"address-swap", runAddressSwap},
		{"controller-outage", runControllerOutage},
		{"lost-reply", runLostReply},
		{"overload", runOverload},
		{"reconnect-storm", runReconnectStorm},
		{"isolated-holder", runIsolatedHolder},
		{"paused-waiter", runPausedWaiter},
		{"slow-watcher", runSlowWatcher},
		{"rolling-restart", runRollingRestart},
		{"short-timeout", runShortTimeout},
		{"silent-endpoint", runSilentEndpoint},
		{"resumed-watch", runResumedWatch},
		{"fences", runFences},
		{"namespaces", runNamespaces},
		{"permits", runPermits},
		{"ordered-writes", runOrderedWrites},
		{"sparse-watches", runSparseWatches},
		{"reopened-streams", runReopenedStreams},
		{"lagging-watches", runLaggingWatches},
		{"idle-watchers", runIdleWatchers},
		{"watch-at-old-owner", runWatchAtOldOwner},
		{"watch-beside-outage", runWatchBesideOutage},
		{"slow-node-packets", newSlowNodeScenario(delayPackets)},
		{"slow-node-pauses", newSlowNodeScenario(newPeriodicPause(200*time.Millisecond, time.Second))},
		{"slow-node-cpu", newSlowNodeScenario(newPeriodicPause(80*time.Millisecond, 100*time.Millisecond))},
		{"slow-node-fleet", runSlowNodeUnderFleet},
		{"slow-node-starved", runStarvedNode},
		{"slow-node-bursts", runShortBursts},
		{"slow-nodes-all", runAllNodesSlow},
		{"node-return", runNodeReturn},
		{"slow-catch-up", runSlowCatchUp},
		{"lagging-survivor", runLaggingSurvivor},
		{"relay-without-copies", runRelayWithoutCopies},
		{"owner-without-quorum", runOwnerWithoutQuorum},
		{"saturated-move", runSaturatedMove},
		{"staggered-outage", runStaggeredOutage},
		{"outage-in-change", runOutageInChange},
		{"superseded-provisional-owner", runSupersededProvisionalOwner},
		{"provisional-without-quorum", runProvisionalWithoutQuorum},
		{"split-known-to-outsider", runSplitKnownToOutsider},
		{"unreachable-leader", runUnreachableLeader},
		{"leader-without-commits", runLeaderWithoutCommits},
		{"faulty-minority", runFaultyMinority},
		{"drain-before-placement", runDrainBeforePlacement},
		{"late-admin-attempt", runLateAdminAttempt},
		{"idle-owner", runIdleOwner},
		{"double-restart", runDoubleRestart},
		{"forgotten-seal", runForgottenSeal},
		{"former-member", runFormerMember},
		{"erased-former-member", runErasedFormerMember},
		{"delayed-deletion-order", runDelayedDeletionOrder},
		{"low-marker", runLowMarker},
		{"delayed-appends", runDelayedAppends},
		{"duplicate-snapshot", runDuplicateSnapshot},
		{"expired-ticket", runExpiredTicket},
		{"exited-waiter", runExitedWaiter},
		{"random-sessions", runRandomSessions},
		{"host-faults", runHostFaults},
		{"revocation", runRevocation},
		{"repeated-acquisition", runRepeatedAcquisition},
		{"unknown-keyed-write", runUnknownKeyedWrite},
		{"read-flood", runReadFlood},
		{"packet-flood", runPacketFlood},
		{"cpu-starvation", runCPUStarvation},
		{"renewal-overload", runRenewalOverload},
		{"unfair-flood", runUnfairFlood},
		{"slow-learner", runSlowLearner},
		{"too-slow-learner", runTooSlowLearner},
	}
}

// targetKey is the workload's key whose partition a directed scenario disturbs.
const targetKey = dataPrefix + "{0}/a"

// probeKey is in the same partition, but the workload does not use it.
const probeKey = "probe/{0}"

func (s *simulation) getTarget() *wire.PartitionInfo { return s.locateKey(targetKey) }

// getTargetMembers returns the owner of the target partition, and its replicas in random order.
func (s *simulation) getTargetMembers() (owner, first, second *machine) {
	members, index := s.getMembers(s.getTarget()), s.drawInt(1, 2)
	return members[0], members[index], members[3-index]
}

// findOutsider returns a node that is no member of the target partition.
func (s *simulation) findOutsider() *machine {
	members := s.getMembers(s.getTarget())
	return s.nodes[slices.IndexFunc(s.nodes, func(m *machine) bool { return !slices.Contains(members, m) })]
}

// waitForNextEpoch runs change, and waits until the target partition has a later active epoch.
func (s *simulation) waitForNextEpoch(change func()) {
	epoch := s.getTarget().Active.Number
	change()
	s.waitUntil(maxOutage, "a new epoch", func() bool { return s.getTarget().GetActive().GetNumber() > epoch })
}

// requestChange repeats request until the controller accepts it.
func (s *simulation) requestChange(request *wire.AdminRequest) {
	s.operator.repeatUntil(nil, request, func(*wire.AdminReply) bool { return true }, func() {})
}

func (s *simulation) requestSplit() { s.requestChange(wire.NewSplitRequest(s.getTarget().Partition)) }

func (s *simulation) requestMove(owner *machine) {
	s.requestChange(wire.NewMoveRequest(s.getTarget().Partition, owner.name))
}

// requestRandomChange requests a split, a handover or a move of the target partition.
func (s *simulation) requestRandomChange() {
	_, replica, _ := s.getTargetMembers()
	pick(s.random, s.requestSplit, func() { s.requestMove(replica) }, func() { s.requestMove(s.findOutsider()) })()
}

func (s *simulation) splitTarget() {
	parent := s.getTarget().Partition
	s.requestSplit()
	s.waitUntil(maxOutage, "a split", func() bool { return s.getTarget().GetPartition() > parent })
}

// requireNoFailedCall fails if a worker's call has had no answer, or has waited longer than maxWait.
func (s *simulation) requireNoFailedCall(maxWait time.Duration) {
	s.require(s.failedCallCount == 0 && s.longestWait <= maxWait,
		"%d calls failed and the longest took %v, expected none and at most %v", s.failedCallCount, s.longestWait, maxWait)
}

// acquireLease runs the simulation until c holds key.
func (s *simulation) acquireLease(c *client, key string) *holder {
	h := c.startHolder(key, false, func(*holder) {})
	s.require(s.runUntil(maxOutage, func() bool { return h.lease != nil }), "%s did not acquire %q", c.name, key)
	return h
}

// acquireLeases spreads count leases over the clients.
func (s *simulation) acquireLeases(count int) {
	for index := range count {
		s.acquireLease(s.clients[index%len(s.clients)], fmt.Sprintf("lease/%d", index))
	}
}

// requireLeasesHeld waits a whole TTL, in which any missed renewal shows, and fails if a lease has ended.
func (s *simulation) requireLeasesHeld() {
	s.runFor(s.config.leaseTTL)
	for _, h := range s.holders {
		s.require(h.endCount == 0, "the live holder %s lost its lease at %v: %v", h.client.name, h.endedAt, h.lease.Err())
	}
}
