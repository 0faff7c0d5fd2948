package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/wire"
)

// replicaReader sends GETs with allow_replica to any node under any route, as no real client would.
// The answers join the history, and must not come from an epoch that was old when they were requested.
type replicaReader struct {
	*client
	clusterID, lastCallID uint64
	// routes holds the latest active epochs that it has seen of each key.
	routes map[string][]*wire.PartitionInfo
}

func (s *simulation) addReplicaReader() *replicaReader {
	// Its call IDs are above those of the client's own session.
	r := &replicaReader{client: s.addClient(), lastCallID: 1 << 48, routes: map[string][]*wire.PartitionInfo{}}
	r.run(func() {
		r.session.Do(newGetRequest(targetKey), 0, func(result clientcore.Result) { r.clusterID = result.Response.GetClusterId() })
	})
	return r
}

// sendRead sends a GET of key to m under the route in info. The result's Response is set when one arrives.
func (r *replicaReader) sendRead(m *machine, info *wire.PartitionInfo, key string) *clientcore.Result {
	s, request, result := r.simulation, newGetRequest(key), &clientcore.Result{FirstAttemptAt: r.Now()}
	r.lastCallID++
	request.ClusterId, request.Partition, request.Epoch = r.clusterID, info.Partition, info.Active.Number
	request.CallId, request.AllowReplica = r.lastCallID, true
	r.noteLowestEpoch(request)
	c := &connection{simulation: s, client: &r.endpoint, machine: m, onFailure: func(bool, error) {}}
	c.onResponse = func(response *api.Response) {
		result.Response = response
		r.checkEpoch(m.name, response)
		if response.Status == api.Status_STATUS_OK || response.Status == api.Status_STATUS_NOT_FOUND {
			s.recorder.recordCall(r.client, request, *result)
		}
	}
	c.send(request)
	return result
}

func (r *replicaReader) runRandomReads() {
	const routeCount = 3
	s := r.simulation
	r.runAfterThinking(s.config.thinkTime/8, r.runRandomReads)
	if r.clusterID == 0 {
		return
	}
	key := s.drawKey(s.drawTag())
	info, routes := s.locateKey(key), r.routes[key]
	if info.GetActive() == nil {
		return
	}
	if len(routes) == 0 || routes[0].Active.Number != info.Active.Number {
		r.routes[key] = slices.Insert(routes[:min(len(routes), routeCount-1)], 0, info)
	}
	info = pick(s.random, info, pick(s.random, r.routes[key]...))
	r.sendRead(pick(s.random, s.nodes...), info, key)
}

// runRandomReplicaReads is the random scenario with clients that spread all reads, whatever the owners ask for.
func runRandomReplicaReads(s *simulation) {
	s.startRandomLoad()
	s.config.spreadsAllReads = true
	s.addReplicaReader().runRandomReads()
	newInjector(s).run()
}

// runReadAtOldReplica reads at the replicas of an epoch whose owner has not heard of its successor.
func runReadAtOldReplica(s *simulation) {
	owner, first, second := s.startThreeNodes()
	oldInfo, reader := s.getTarget(), s.addReplicaReader()
	s.requireAnswer(reader.client, s.newPutRequest(probeKey))
	result := reader.sendRead(first, oldInfo, probeKey)
	s.runFor(time.Second)
	s.require(result.Response.GetVersion() != 0, "%s answered a read with %v, expected the record", first.name, result.Response)

	s.waitForNextEpoch(func() { s.cutMachine(owner, s.machines, indefinitely) })
	s.requireAnswer(s.addClient(), s.newPutRequest(probeKey))
	replica := first
	if s.getOwner(s.getTarget()) == first {
		replica = second
	}
	s.cutMachine(owner, []*machine{replica}, 0)
	for range 20 {
		s.runFor(50 * time.Millisecond)
		reader.sendRead(replica, oldInfo, probeKey)
	}
}

// runReadBeforeCommit reads at a replica that has received a write which no disk ever stores.
func runReadBeforeCommit(s *simulation) {
	_, replica, _ := s.startThreeNodes()
	reader := s.addReplicaReader()
	version := s.requireAnswer(reader.client, s.newPutRequest(probeKey)).Response.Version
	for _, m := range s.nodes {
		m.stallDisk(indefinitely)
	}
	reader.call(s.newPutRequest(probeKey), 20*time.Millisecond)
	result := reader.sendRead(replica, s.getTarget(), probeKey)
	s.runFor(50 * time.Millisecond)
	s.require(result.Response.GetVersion() <= version, "the partition answered %v before that version committed", result.Response)
	for _, m := range s.nodes {
		m.cutPower(time.Second)
	}
}

// runReadAtDivergentReplica reads at a former owner, whose log is longer than the read index but has other entries.
func runReadAtDivergentReplica(s *simulation) {
	s.config.usesDatagrams = true // A stream would deliver the entries that truncate the log first.
	former, _, _ := s.startThreeNodes()
	reader := s.addReplicaReader()
	s.requireAnswer(reader.client, s.newPutRequest(probeKey))
	s.waitForNextEpoch(func() {
		s.cutMachine(former, s.nodes, indefinitely)
		writes := make([]*api.Request, 100)
		for index := range writes {
			writes[index] = s.newPutRequest(probeKey)
		}
		s.sendStaleRequests(former, s.getTarget(), writes...)
	})
	s.killControllers(5 * time.Second) // They would exclude the former owner.
	s.runFor(300 * time.Millisecond)
	s.cutMachine(former, s.nodes, 0)
	for range 300 {
		reader.sendRead(former, s.getTarget(), probeKey)
		s.runFor(time.Millisecond)
	}
}

// readKeys reads keys in turn, 3,000 times a second, and returns how many reads each of machines has answered as a replica.
func (s *simulation) readKeys(keys []string, duration, maxWait time.Duration, machines ...*machine) (counts []int) {
	const readInterval = time.Second / 3000
	for _, m := range machines {
		counts = append(counts, -int(m.process.node.GetStats().ReplicaReads))
	}
	for index := range int(duration / readInterval) {
		c, startedAt := s.clients[index%len(s.clients)], s.now
		c.run(func() {
			c.session.Do(newGetRequest(keys[index%len(keys)]), 0, func(result clientcore.Result) {
				s.require(result.Response != nil && s.now-startedAt <= maxWait,
					"a read ended with %v after %v, expected an answer within %v", result.Err, s.now-startedAt, maxWait)
			})
		})
		s.runFor(readInterval)
	}
	for index, m := range machines {
		counts[index] += int(m.process.node.GetStats().ReplicaReads)
	}
	return counts
}

// runHotKey checks that replicas get reads only for a hot partition, and only while they are fast.
func runHotKey(s *simulation) {
	const promptWait = 50 * time.Millisecond
	s.config.partitionCount, s.config.nodeTuning.AppendBytes, s.config.nodeTuning.LogMemoryBytes = 3, 4096, 1<<20
	s.startCluster()
	_, first, second := s.getTargetMembers()
	counts := s.readKeys(s.listKeyPerPartition(), 3*time.Second, promptWait, s.nodes...)
	s.require(slices.Max(counts) == 0, "replicas answered %v reads of an even load, expected none", counts)

	hotKeys := []string{targetKey}
	s.readKeys(hotKeys, 3*time.Second, promptWait)
	counts = s.readKeys(hotKeys, time.Second, maxOutage, first, second)
	s.require(slices.Min(counts) > 850 && slices.Max(counts) < 1150, "the replicas answered %v of 3,000 reads, expected a third each", counts)

	pick(s.random, func() { delayPackets(first, s.now+time.Minute) }, func() { first.cutPower(indefinitely) })()
	s.readKeys(hotKeys, 2*time.Second, 2*time.Second)
	counts = s.readKeys(hotKeys, time.Second, promptWait, second)
	s.require(counts[0] > 1300, "%s answered %d of 3,000 reads, expected half", second.name, counts[0])
	s.runFor(promptWait)
}

// runReadBehindLateIndex reads at a replica after a write, while the read index of a read before it is on its way.
func runReadBehindLateIndex(s *simulation) {
	owner, replica, _ := s.startThreeNodes()
	reader := s.addReplicaReader()
	s.requireAnswer(reader.client, s.newPutRequest(probeKey))
	s.runFor(time.Second)
	s.delayLink(&owner.endpoint, &replica.endpoint, 80*time.Millisecond, time.Second)
	reader.sendRead(replica, s.getTarget(), probeKey)
	s.runFor(10 * time.Millisecond)
	s.requireAnswer(reader.client, s.newPutRequest(probeKey))
	reader.sendRead(replica, s.getTarget(), probeKey)
	s.runFor(time.Second)
}

// runReadInProvisionalEpoch reads at every node in an epoch that its owner serves, but that is not activated.
func runReadInProvisionalEpoch(s *simulation) {
	_, replica, _ := s.startThreeNodes()
	reader := s.addReplicaReader()
	s.requireAnswer(reader.client, s.newPutRequest(probeKey))
	s.runUntilStep(epochtrace.StepSeal, func() { s.requestMove(replica) })
	route := &wire.PartitionInfo{Partition: s.getTarget().Partition, Active: s.getTarget().Target}
	s.cutLinks(getEndpoints(s.controllers), []*endpoint{&replica.endpoint}, 3*time.Second)
	for range 20 {
		s.runFor(100 * time.Millisecond)
		for _, m := range s.nodes {
			reader.sendRead(m, route, probeKey)
		}
	}
	s.require(replica.process.node.GetStats().ProvisionalEpochs > 0, "%s has not served provisionally", replica.name)
}
