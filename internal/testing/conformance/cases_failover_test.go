package conformance

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/admin"
)

// runOwnerFault requires a recovery while the fault lasts, and service after its end.
func runOwnerFault(r *run, startFault, endFault func(owner string)) {
	l, owner := r.startLoad(keptTTL), r.locatePartition(targetKey).Owner
	startFault(owner)
	l.requireRecovery()
	// A new client must get past the failed endpoint too.
	r.connect().requireSuccess(command{Op: "put", Key: targetKey, Value: "from a new client"})
	endFault(owner)
	l.waitForProgress()
	l.finish()
}

func runPausedOwner(r *run) {
	runOwnerFault(r,
		func(owner string) { r.requireNoError(r.cluster.Signal(owner, syscall.SIGSTOP)) },
		func(owner string) { r.requireNoError(r.cluster.Signal(owner, syscall.SIGCONT)) })
}

func runCutOwner(r *run) {
	runOwnerFault(r, func(owner string) { r.network.Isolate(owner) }, r.network.Heal)
}

func runKilledOwner(r *run) {
	runOwnerFault(r, func(owner string) { r.cluster.Kill(owner) }, func(owner string) { r.requireNoError(r.cluster.Restart(owner)) })
}

// runZoneLoss cuts the power of the zone with the controller's leader, so its peers see only silence.
func runZoneLoss(r *run) {
	l := r.startLoad(keptTTL)
	status, err := r.cluster.Admin().GetStatus(r.ctx)
	r.requireNoError(err)
	var lost []string
	for _, process := range r.cluster.ListProcesses() {
		if process.Zone == r.cluster.GetProcess(status.LeaderName).Zone {
			lost = append(lost, process.ID)
		}
	}
	r.require(slices.ContainsFunc(l.leases, func(kept *lease) bool { return slices.Contains(lost, r.locatePartition(kept.Key).Owner) }),
		"the processes %v own no lease", lost)
	r.network.Isolate(lost...)
	r.cluster.Kill(lost...)
	l.requireRecovery()
	l.finish()
}

// runSplits splits and moves partitions under the load, and behind the routes of an idle client.
func runSplits(r *run) {
	l, idle := r.startLoad(keptTTL), r.connect()
	idle.requireSuccess(command{Op: "list", Key: recordedPrefix})
	for _, key := range []string{targetKey, targetKey, "{1}", "{2}"} {
		_, err := r.cluster.Admin().SplitPartition(r.ctx, r.locatePartition(key).Partition, admin.Wait{})
		r.requireNoError(err)
	}
	target := r.locatePartition(targetKey)
	successor := slices.DeleteFunc(r.listNodes(), func(node string) bool { return node == target.Owner })[0]
	_, err := r.cluster.Admin().MovePartition(r.ctx, target.Partition, successor, admin.Wait{})
	r.requireNoError(err)
	l.requireRecovery()
	l.finish()
	records := idle.requireSuccess(command{Op: "list", Key: recordedPrefix}).Records
	r.require(len(records) == 2*loadTagCount, "a list with routes from before the splits has %d records, expected %d", len(records), 2*loadTagCount)
}

// runReconnect closes the connections of all clients, and refuses new ones for outageDuration.
func runReconnect(r *run) {
	const (
		outageDuration = 5 * time.Second
		ttl            = 3 * outageDuration
		// The idle clients send nothing but renewals.
		idleClientCount = 32
	)
	l := r.startLoad(ttl)
	for index := range idleClientCount {
		l.leases = append(l.leases, r.connectThrough(loadLinkName).acquire(ttl, command{Key: fmt.Sprint("worker/", index)}))
	}
	r.resetLinks(loadLinkName)
	r.sleep(outageDuration / 2)
	answerCount := l.answerCount.Load()
	r.sleep(outageDuration / 2)
	r.require(l.answerCount.Load() == answerCount, "the clients got answers during the outage")
	r.network.Heal(loadLinkName)
	l.requireRecovery()
	l.finish()
}
