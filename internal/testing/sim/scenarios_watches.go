package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv"
)

// runSparseWatches injects random faults beside watches that have few events.
func runSparseWatches(s *simulation) {
	s.config = s.drawSwarmConfig()
	s.config.partitionCount, s.config.tagCount, s.config.keysPerTag = s.drawInt(4, maxPartitionCount-1), 12, 1
	s.config.thinkTime = pick(s.random, 300*time.Millisecond, 2*time.Second)
	s.launchCluster()
	s.startLoad()
	s.clients[0].runContender(2)
	for range s.drawInt(2, 6) {
		w := s.clients[0].startWatcher(pick(s.random, "", dataPrefix, dataPrefix+"{1", dataPrefix+"{2"))
		if s.drawBool(0.3) {
			w.runResumptions()
		}
	}
	s.runFor(s.drawDuration(time.Second, 6*time.Second))
	newInjector(s).run()
}

func (s *simulation) startEstablishedWatcher(c *client, prefix string) *watcher {
	w := c.startWatcher(prefix)
	s.waitUntil(maxOutage, "the start of a watch", func() bool { return w.operation.Detail.IsEstablished })
	return w
}

// runIdleWatchers keeps watches of unused prefixes beside writes that overflow the history between two updates.
func runIdleWatchers(s *simulation) {
	const watcherCount, idleDuration = 40, 20 * time.Second
	s.config.partitionCount, s.config.nodeTuning.HistoryBytes = 12, 1024
	s.startCluster()
	c := s.addClient()
	for index := range watcherCount {
		s.startEstablishedWatcher(c, fmt.Sprintf("idle/%d/", index))
		s.runFor(s.drawDelay(50 * time.Millisecond))
	}
	s.runFor(maxOutage)
	responseCount := 0
	c.dropsResponse = func(*machine, *api.Response) bool {
		responseCount++
		return false
	}
	s.runFor(idleDuration)
	// Each node sends its progress every 2 s, and answers at most two acknowledgments, each with a further update.
	maxResponseCount := len(s.nodes) * (int(idleDuration/(2*time.Second)) + 4)
	s.require(responseCount <= maxResponseCount, "the idle watches had %d responses, expected at most %d", responseCount, maxResponseCount)
	for _, w := range s.watchers {
		s.requireEvent(s.clients[0], w, w.prefix+"{0}")
		s.require(w.startCount == 1, "the idle watch of %q lost its history", w.prefix)
	}
}

// runReopenedStreams gives idle watches their first events while their client loses and reopens its streams.
func runReopenedStreams(s *simulation) {
	s.config.partitionCount, s.config.nodeTuning.HistoryBytes = 6, 1<<20
	s.startCluster()
	s.stopLoad()
	c, writer := s.addClient(), s.clients[0]
	var keys []string
	for index := range 40 {
		w := s.startEstablishedWatcher(c, fmt.Sprintf("reopened/%d/", index))
		for keyIndex := range 4 {
			keys = append(keys, fmt.Sprint(w.prefix, keyIndex))
		}
	}
	for _, m := range s.nodes {
		// Events then fall between the end of the old stream and the opening of the next.
		s.delayLink(&c.endpoint, &m.endpoint, 150*time.Millisecond, indefinitely)
	}
	var finalWrites []*api.Request
	for _, key := range keys {
		s.runFor(s.drawDelay(30 * time.Millisecond))
		if address := pick(s.random, s.nodes...).address; s.drawBool(0.1) {
			c.run(func() {
				c.Disconnect(address)
				c.session.HandleLinkFailure(address, true, errCancelled)
			})
		}
		s.requireAnswer(writer, s.newPutRequest(key))
		finalWrites = append(finalWrites, s.newPutRequest(key))
	}
	// A later event of each key extends the check for gaps to its first.
	s.requireAnswers(writer, finalWrites)
	s.runFor(time.Second)
}

// runLaggingWatches writes bursts that exceed the streams' windows, the watches' buffers and at times the history.
// Meanwhile updates are lost, the watchers stall and resume on other clients, and an owner dies.
func runLaggingWatches(s *simulation) {
	tuning := &s.config.nodeTuning
	s.config.partitionCount, tuning.HistoryBytes, tuning.RecentHistoryBytes = 3, 1024, pick(s.random, 1<<20, 64<<20)
	tuning.AppendBytes, tuning.ChunkBytes, tuning.LogMemoryBytes, tuning.SegmentBytes = 1<<20, 1<<20, 64<<20, 4<<20
	s.startCluster()
	s.stopLoad()
	c, writer := s.addClient(), s.clients[0]
	for _, prefix := range []string{"lag/", "lag/", "lag/{0}"} {
		s.startEstablishedWatcher(c, prefix)
	}
	c.dropsResponse = func(_ *machine, response *api.Response) bool { return response.StreamUpdate != nil && s.drawBool(0.03) }
	writeAll := func(getValueBytes func() int) {
		var requests []*api.Request
		for index := range 8 {
			request := s.newPutRequest(fmt.Sprintf("lag/{%d}%d", index%4, index))
			request.Value, requests = append(request.Value, make([]byte, getValueBytes())...), append(requests, request)
		}
		s.requireAnswers(writer, requests)
	}
	for round := range 16 {
		switch w := pick(s.random, s.watchers...); {
		case round == 8:
			s.getOwner(s.locateKey("lag/{0}")).kill(time.Second)
		case s.drawBool(0.5):
			w.stall(s.drawDelay(3 * time.Second))
		default:
			w.resumeOn(pick(s.random, c, writer))
		}
		writeAll(func() int { return pick(s.random, 0, 0, 0, 0, 0, 0, 200<<10, 600<<10) })
		s.runFor(s.drawDelay(time.Second))
	}
	c.dropsResponse = nil
	s.runFor(maxOutage)
	// A later event of each key extends the check for gaps to the earlier ones.
	writeAll(func() int { return 0 })
	s.runFor(time.Second)
}

// runWatchAtOldOwner starts a watch on a client whose route names a replaced owner.
func runWatchAtOldOwner(s *simulation) {
	s.config.partitionCount = 1
	s.startCluster()
	outdated, owner := s.addClient(), s.getOwner(s.getTarget())
	s.requireAnswer(outdated, newGetRequest(probeKey))
	s.waitForNextEpoch(func() { s.cutBetween(owner, s.machines, indefinitely) })
	version := s.requireAnswer(s.clients[0], s.newPutRequest(probeKey)).Response.Version
	w := s.startEstablishedWatcher(outdated, "probe/")
	s.requireEvent(s.clients[0], w, "probe/later")
	s.require(w.versions[probeKey] == 0, "the watch started in an old epoch, before version %d of %q", version, probeKey)
}

// runWatchBesideOutage kills two nodes. An idle watch must go on in the partitions that still have a quorum.
func runWatchBesideOutage(s *simulation) {
	s.config.nodeCount, s.config.rackCount, s.config.partitionCount = 5, 5, 30
	s.config.nodeTuning.RecentHistoryBytes = kv.DefaultRecentHistoryBytes // The watch must not lose its history.
	s.startCluster()
	s.stopLoad()
	w := s.startEstablishedWatcher(s.addClient(), "probe/")
	owner, replica, _ := s.getTargetMembers()
	var requests []*api.Request
	for index := range 3 * s.config.partitionCount {
		key := fmt.Sprint("probe/", index)
		if members := s.getMembers(s.locateKey(key)); !slices.Contains(members, owner) || !slices.Contains(members, replica) {
			requests = append(requests, s.newPutRequest(key))
		}
	}
	owner.kill(indefinitely)
	replica.kill(indefinitely)
	deadline := s.now + maxOutage
	s.requireAnswers(s.clients[0], requests)
	s.waitUntil(deadline-s.now, "all events", func() bool { return len(w.versions) == len(requests) })
}
