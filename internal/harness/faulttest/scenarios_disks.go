package faulttest

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/storage/snapshot"
)

// The names of a node's files start with these.
const (
	logPrefix      = "wal-"
	snapshotPrefix = "snapshot-"
)

// prepareDisk returns a function that replaces the data directory of the stopped process id:
// with a copy of its present content if isOld, and otherwise with nothing. The marker stays.
func (r *run) prepareDisk(id string, isOld bool) (replaceDisk func()) {
	directory := r.cluster.GetProcess(id).DataDirectory
	replacement := directory + ".replacement"
	r.requireNoError(os.Mkdir(replacement, 0o700))
	if isOld {
		r.kill(id)
		r.requireNoError(os.CopyFS(replacement, os.DirFS(directory)))
		r.restart(id)
		r.waitUntilHealthy()
	}
	return func() {
		r.addEvent("replace the disk of %s (old: %t)", id, isOld)
		r.requireNoError(os.RemoveAll(directory))
		r.requireNoError(os.Rename(replacement, directory))
	}
}

func runEmptyDisk(r *run) { r.runDiskLoss(false) }

func runOldDisk(r *run) { r.runDiskLoss(true) }

// runDiskLoss puts a write on two members, replaces the disk of one, and cuts off the other. Each of the two is the owner once.
func (r *run) runDiskLoss(isOld bool) {
	r.start(r.newSetup(1))
	for _, isVictimOwner := range chooseForm(r, []bool{r.random.IntN(2) == 0}, []bool{false, true}) {
		// Two outages outlast a TTL. The second begins as soon as every holder has renewed, which must take at most 1 s.
		servedAt := time.Now()
		r.waitForSuccess(3*time.Second, func() error { return r.load.checkRemainingValidity(maxOutage + 2*time.Second) })
		delay := time.Since(servedAt)
		r.expect(delay <= time.Second, "the holders renewed %v after the outage, expected at most 1s", delay)
		_, victim, lagging := r.drawMembers(r.getTarget())
		witness := exclude(r.listNodes(), victim, lagging)[0]
		replaceDisk := r.prepareDisk(victim, isOld)
		if isVictimOwner {
			r.move(r.getTarget(), victim)
		}
		r.isolate(lagging)
		version := r.probe.requireSuccess(newPutRequest(probeKey, valueBytes)).Version
		cutAt := r.isolate(witness)
		r.kill(victim)
		replaceDisk()
		r.restart(victim)
		r.heal(lagging)

		operation, _ := r.probe.call(newGetRequest(probeKey), chooseForm(r, 4*time.Second, maxOutage))
		r.expect(!operation.Outcome.IsAnswer(), "the partition answered without %s: %v", witness, operation)
		r.require(uint64(r.getChildState(lagging).Copies[0].LastIndex) < version, "%s has the write with version %d", lagging, version)
		r.require(r.getChildState(victim).Node.IsRegistered, "%s has not rejoined", victim)
		r.heal(witness)
		r.recorder.addOutage(cutAt)
		response := r.probe.requireSuccess(newGetRequest(probeKey))
		r.expect(response.Version == version, "read version %d after the return of %s, expected %d", response.Version, witness, version)
		r.waitUntilHealthy()
	}
}

// runControllerDisk commits an epoch on the leader and one follower only. If that follower forgets it,
// and elects a leader together with the third member, a failover issues the epoch's number again.
func runControllerDisk(r *run) {
	r.start(r.newSetup(1))
	for _, isOld := range []bool{false, true} {
		victim := exclude(r.listControllers(), r.getStatus().LeaderName)[0]
		replaceDisk := r.prepareDisk(victim, isOld)
		leader := r.getStatus().LeaderName
		r.require(leader != victim, "%s became the leader after its restart", victim)
		lagging := exclude(r.listControllers(), leader, victim)[0]
		r.kill(lagging)
		_, successor, _ := r.drawMembers(r.getTarget())
		r.move(r.getTarget(), successor)

		r.pause(leader)
		r.kill(victim)
		replaceDisk()
		r.restart(victim, lagging)
		before, killedAt := r.observer.getCounts(), r.kill(successor)
		r.sleep(chooseForm(r, 4*time.Second, maxOutage))
		r.expect(r.observer.getCounts().epochCount == before.epochCount && !r.getChildState(lagging).Controller.HasLeader,
			"the controller went on without %s", leader)
		r.expect(r.getChildState(victim).Controller.WaitingFor != "", "%s takes part in Raft with its replaced disk", victim)
		r.resume(leader)
		r.recorder.addOutage(killedAt)
		r.requireService(r.readClock())
		r.restart(successor)
		r.waitUntilHealthy()
	}
}

// newSmallLogSetup makes the nodes save snapshots and recycle log segments several times a second.
func (r *run) newSmallLogSetup() setup {
	s := r.newSetup(4)
	s.Tuning = node.Tuning{SegmentBytes: 64 << 10, MinLogBytes: 128 << 10, ChunkBytes: 4 << 10}
	return s
}

func runPowerLoss(r *run) {
	s := r.newSmallLogSetup()
	s.TracksUnsynced = true
	r.start(s)
	moments := []faultfs.PowerLoss{
		{Operation: faultfs.OperationWrite, NamePrefix: logPrefix},
		{Operation: faultfs.OperationWrite, NamePrefix: snapshotPrefix},
		{Operation: faultfs.OperationUnlink, NamePrefix: logPrefix},
		{Operation: faultfs.OperationUnlink, NamePrefix: snapshotPrefix},
	}
	lostCount := 0
	for round := range chooseForm(r, 1, 8) * len(moments) {
		first := pick(r.random, r.listNodes()...)
		share := pick(r.random, 0, 0.5, 1, 1)
		others := r.listProcesses(func(p localcluster.Process) bool { return p.ID != first && (round == 0 || r.random.Float64() < share) })
		lostCount += r.cutPower(first, moments[round%len(moments)], others)
		r.requireService(r.readClock())
		r.waitUntilHealthy()
		r.sleep(500 * time.Millisecond)
	}
	r.expect(lostCount > 0, "no power loss cost an unsynced change")
	r.addCount("lost_disk_change_count", lostCount)
}

// cutPower cuts the power of first at moment, and then that of others at their next write. It restarts them all,
// and returns the number of changes that their disks lost.
func (r *run) cutPower(first string, moment faultfs.PowerLoss, others []string) int {
	moment.Timeout, moment.Seed = requestTimeout, r.random.Uint64()
	r.addEvent("arm a power loss of %s: %+v", first, moment)
	damage, err := r.getChild(first).CutPower(r.ctx, moment)
	r.requireNoError(err)
	r.require(damage.IsTriggered, "%s never reached the moment of its power loss, %+v", first, moment)
	cutAt := r.readClock()
	damages := make([]faultfs.Damage, len(others))
	var tasks sync.WaitGroup
	for index, id := range others {
		loss := faultfs.PowerLoss{Operation: faultfs.OperationWrite, Timeout: 20 * time.Millisecond, Seed: r.random.Uint64()}
		tasks.Go(func() {
			var err error
			damages[index], err = r.getChild(id).CutPower(r.ctx, loss)
			r.requireNoError(err)
		})
	}
	tasks.Wait()
	victims := append([]string{first}, others...)
	r.powerOff(victims...)
	r.sleep(time.Duration(r.random.IntN(1000)) * time.Millisecond)
	r.restart(victims...)
	if len(others) > 0 {
		r.recorder.addOutage(cutAt)
	}
	for _, other := range damages {
		damage.LostChangeCount += other.LostChangeCount
	}
	return damage.LostChangeCount
}

func runBadDisk(r *run) {
	r.start(r.newSmallLogSetup())
	for range chooseForm(r, 1, 5) {
		r.failDisk(faultfs.Faults{IsFull: true})
		r.failDisk(faultfs.Faults{FailsSyncs: true})
		r.flipBytes(logPrefix, func(stats node.Stats) uint64 { return stats.DamagedLogs })
		r.flipBytes(snapshotPrefix, func(stats node.Stats) uint64 { return stats.DamagedCopies })
	}
}

// failDisk gives the target's owner a faulty disk. The node may exit, and is then only restarted.
func (r *run) failDisk(faults faultfs.Faults) {
	id := r.getTarget().Owner
	r.setState(stateMayFail, id)
	r.setDiskFaults(id, faults)
	r.waitUntil(requestTimeout, "the disk fault to hit "+id, func() bool {
		state, _ := r.readChildState(id) // A node that exits has no state.
		return state.DiskFaultCount > 0 || r.getState(id) == stateDown
	})
	hitAt := r.readClock()
	r.sleep(2 * time.Second)
	r.requireService(hitAt)
	r.expect(!faults.FailsSyncs || r.getState(id) == stateDown, "%s goes on after a failed fsync", id)
	r.setDiskFaults(id, faultfs.Faults{})
	r.sleep(200 * time.Millisecond) // An exit that the last fault causes takes a moment.
	if r.getState(id) == stateDown {
		r.restart(id)
	}
	r.setState(stateUp, id)
	r.waitUntilHealthy()
}

// flipBytes damages each of the owner's files with prefix, and requires that the node notices it and recovers.
func (r *run) flipBytes(prefix string, countDamage func(node.Stats) uint64) {
	id := r.getTarget().Owner
	r.waitUntil(requestTimeout, "a snapshot on "+id, func() bool { return r.getChildState(id).Node.SnapshotsSaved > 1 })
	r.kill(id)
	paths, err := filepath.Glob(filepath.Join(r.cluster.GetProcess(id).DataDirectory, prefix+"*"))
	r.requireNoError(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		r.requireNoError(err)
		if len(content) == 0 || strings.HasSuffix(path, snapshot.TemporarySuffix) {
			continue
		}
		// A single byte of a log segment is likely to be padding, and its end may be unused.
		const stride = 61
		start := r.random.IntN(len(content)/2 + 1)
		for offset := start; offset < min(len(content), start+2*4096); offset += stride {
			content[offset] ^= 1 << r.random.IntN(8)
		}
		r.requireNoError(os.WriteFile(path, content, 0o600))
	}
	r.addEvent("flip bits in %d %s files of %s", len(paths), prefix, id)
	r.restart(id)
	r.expect(countDamage(r.getChildState(id).Node) > 0, "%s did not notice the damage to its %s files", id, prefix)
	r.waitUntilHealthy()
	// The repaired copy must be the one that answers.
	if target := r.getTarget(); target.Owner != id {
		r.move(target, id)
	}
}

func runStalledDisk(r *run) {
	s := r.newSetup(1)
	s.leaseTTL = chooseForm(r, 4*time.Second, 10*time.Second)
	r.start(s)
	owner := r.getTarget().Owner
	stall := period{start: r.setDiskFaults(owner, faultfs.Faults{IsStalled: true})}
	r.sleep(2 * s.leaseTTL)
	state := r.getChildState(owner)
	r.require(state.DiskFaultCount > 0 && state.Node.IsDiskStalled, "%s has no stalled write", owner)
	stall.end = r.setDiskFaults(owner, faultfs.Faults{})
	r.sleep(s.leaseTTL) // An expiry that was stuck behind the stall would take effect now.
	r.load.stop()
	longest := r.recorder.measure(stall).Longest
	r.expect(longest < s.leaseTTL, "a request waited %v for the stalled disk, expected less than the TTL of %v", longest, s.leaseTTL)
	r.addDuration("stall_max_wait", longest)
}
