package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/node"
)

// maxClockDrift keeps the rates of any two clocks within the 1% that a lease's margin covers.
const maxClockDrift = 0.0049

// config holds the parameters of one run.
type config struct {
	controllerCount, nodeCount, rackCount, partitionCount int
	// zoneCount is 0 for a cluster without zones.
	zoneCount        int
	nodeTuning       node.Tuning
	controllerTuning controller.Tuning
	policy           fsm.Policy

	// diskQuotaBytes and memoryQuotaBytes are those of each node that starts, or 0.
	diskQuotaBytes, memoryQuotaBytes int64

	// usesReadLeases makes safety depend on the nodes' clocks, which then neither freeze nor jump.
	usesReadLeases bool
	// spreadsAllReads makes clients send reads to both replicas, whichever the owner has selected.
	spreadsAllReads bool

	// latency and diskLatency are means.
	latency, diskLatency time.Duration
	maxDrift             float64
	// batchProbability is the probability that a Flush waits for further inputs.
	batchProbability float64
	// strandDelayProbability is the probability that a shard, the log or a node's own calls fall behind the others.
	strandDelayProbability float64
	// usesDatagrams lets messages between members be lost, duplicated and reordered. Otherwise they use streams.
	usesDatagrams                         bool
	lossProbability, duplicateProbability float64
	// delayProbability is the probability that a message is delayed by up to maxDelay.
	delayProbability float64
	maxDelay         time.Duration
	maxFaultDuration time.Duration

	clientCount, workerCount, tagCount, keysPerTag int
	// thinkTime is the mean time between two operations of a worker.
	thinkTime time.Duration
	// callTimeout bounds an operation. A short one yields many unknown outcomes.
	callTimeout time.Duration
	leaseTTL    time.Duration
	// forwardingProbability is the probability that a client sends everything through one node.
	forwardingProbability float64
}

// drawBaseConfig returns a cluster on a reliable, fast network, whose partitions move only for a reason. Its sizes are tiny,
// so that a few hundred writes cause snapshots, log truncation and catch-up by snapshot.
func (s *scheduler) drawBaseConfig() config {
	r := s.random
	return config{
		controllerCount: 3, nodeCount: 3, rackCount: 3, partitionCount: 2,
		nodeTuning: node.Tuning{
			SegmentBytes: pick[int64](r, 512, 2048, 8192), MinLogBytes: pick[int64](r, 1024, 4096, 16384, 1<<20),
			LogMemoryBytes: pick(r, 1, 512, 4096, 1<<20), MinArchiveBytes: 1, HistoryBytes: pick(r, 1024, 16384, 1<<20),
			AppendBytes: pick(r, 1, 128, 4096), ChunkBytes: pick(r, 256, 1024, 16384), LearnerBytesPerSecond: pick(r, 64<<10, 64<<20),
			HashInterval: pick(r, 50*time.Millisecond, time.Second), RecoveryWorkerCount: 1,
		},
		strandDelayProbability: pick(r, 0, 0.02, 0.2, 0.5),
		controllerTuning:       controller.Tuning{SnapshotEntryCount: pick(r, 2, 8, 2048), SegmentBytes: pick[int64](r, 1024, 8192)},
		policy:                 fsm.Policy{DisablesBalancing: true},
		latency:                s.drawDuration(50*time.Microsecond, time.Millisecond),
		diskLatency:            s.drawDuration(100*time.Microsecond, 2*time.Millisecond),
		maxDrift:               pick(r, 0, maxClockDrift),
		batchProbability:       pick(r, 0, 0.1, 0.9),
		maxFaultDuration:       time.Second,
		clientCount:            3, workerCount: 2, tagCount: 4, keysPerTag: 3,
		thinkTime: 100 * time.Millisecond, callTimeout: 30 * time.Second, leaseTTL: 20 * time.Second,
	}
}

// drawSwarmConfig varies every parameter. Many faults are absent from any one run, which lets the others go deep.
func (s *simulation) drawSwarmConfig() config {
	r, c := s.random, s.drawBaseConfig()
	c.controllerCount, c.nodeCount, c.partitionCount = pick(r, 1, 3, 3, 3, 3, 5), pick(r, 3, 3, 4, 4, 5, 6), pick(r, 1, 1, 2, 3)
	c.rackCount = s.drawInt(1, c.nodeCount)
	c.nodeTuning.MaxPendingCount, c.nodeTuning.MaxPendingBytes = pick(r, 0, 0, 0, 12), pick(r, 0, 0, 0, 2048)
	c.policy = fsm.Policy{
		RepairDelay: pick(r, 0, 200*time.Millisecond, 2*time.Second), BalanceDelay: pick(r, 0, 200*time.Millisecond),
		ChangeTimeout: pick(r, 0, 0, 500*time.Millisecond), PlanTimeout: pick(r, 0, 3*time.Second),
		PinDuration: pick(r, 0, time.Second), MaxSharedPartitions: pick(r, 0, 0, 1), DisablesBalancing: s.drawBool(0.3),
	}
	c.latency, c.diskLatency = s.drawDuration(50*time.Microsecond, 5*time.Millisecond), s.drawDuration(100*time.Microsecond, 10*time.Millisecond)
	c.usesDatagrams, c.usesReadLeases = s.drawBool(0.6), s.drawBool(0.15)
	c.lossProbability, c.duplicateProbability = pick(r, 0, 0, 0.01, 0.1), pick(r, 0, 0.01, 0.1)
	c.delayProbability, c.maxDelay = pick(r, 0, 0.002, 0.03), s.drawDuration(10*time.Millisecond, 3*time.Second)
	c.maxFaultDuration = pick(r, 100*time.Millisecond, time.Second, 3*time.Second, 6*time.Second)
	c.clientCount, c.workerCount, c.tagCount, c.keysPerTag = s.drawInt(2, 4), s.drawInt(1, 2), s.drawInt(1, 6), s.drawInt(1, 3)
	c.thinkTime = s.drawDuration(20*time.Millisecond, 200*time.Millisecond)
	if !s.isUnrestricted && c.thinkTime < 10*max(c.latency, c.diskLatency) {
		// With one entry in flight, a follower could not catch up with this load.
		c.nodeTuning.AppendBytes = max(c.nodeTuning.AppendBytes, 128)
	}
	c.callTimeout = pick(r, 50*time.Millisecond, 500*time.Millisecond, 30*time.Second)
	c.leaseTTL = s.drawDuration(100*time.Millisecond, 2*time.Second).Truncate(time.Millisecond)
	c.forwardingProbability = pick(r, 0, 0, 0.5)
	c.nodeTuning.ActivationTimeout = pick(r, 0, 0, time.Nanosecond)
	c.nodeTuning.MinArchiveBytes = pick(r, 1, 1<<20)
	return c
}

// getNodeTuning scales the recent history with the rest, so that small runs still overflow it.
func (c *config) getNodeTuning() node.Tuning {
	tuning := c.nodeTuning
	if tuning.RecentHistoryBytes == 0 {
		tuning.RecentHistoryBytes = 4 * tuning.HistoryBytes
	}
	return tuning
}
