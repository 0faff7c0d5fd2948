package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxOutage is the time for which a failover may delay a request.
const maxOutage = 10 * time.Second

// heal ends all faults, and restarts every process that is down.
func (s *simulation) heal() {
	s.log("all faults end")
	s.isHealed, s.observer.onStep = true, nil
	for _, m := range s.machines {
		m.heal()
	}
	for _, c := range s.clients {
		c.dropsResponse, c.isRejected = nil, false
		c.resume()
	}
	s.operator.confirmNewCluster()
}

// finish heals the cluster, demands progress, and checks the history.
func (s *simulation) finish() {
	s.heal()
	s.waitUntil(settleTimeout, "the operator's calls", func() bool { return s.operator.activeCount == 0 })
	reader := s.addClient()
	s.requireService(reader)
	s.stopLoad()
	s.waitUntilHealthy()
	s.requireExpiry(reader)
	s.requireWatchProgress(reader)
	s.requireCallProgress()
	s.readFinalState(reader)
	s.waitUntil(settleTimeout, "all copies to reach one index", s.areCopiesInSync)
	for _, c := range s.clients {
		// Close ends the remaining calls, which adds them to the history.
		c.isDead = true
		c.session.Close()
	}
	s.recorder.check()
	for _, m := range s.machines {
		m.isRetired = true
		m.stop(0)
	}
	s.runFor(0)
	s.counters.add("simulated_seconds", uint64(s.now.Seconds()))
}

// requireAnswer fails unless the owner answers request within maxOutage.
func (s *simulation) requireAnswer(c *client, request *api.Request) clientcore.Result {
	result := c.call(request, maxOutage)
	if result.Response == nil {
		s.fail("no progress: %s got no answer to %v: %v\n%s", c.name, request, result.Err, s.describeCluster())
	}
	return result
}

// requireService fails unless a key of every tag takes a write within maxOutage from now.
func (s *simulation) requireService(c *client) {
	start := s.now
	for tag := range s.config.tagCount {
		s.requireAnswer(c, s.newPutRequest(s.drawKey(tag)))
	}
	s.require(s.now-start <= maxOutage, "no progress: service took %v to resume, expected at most %v", s.now-start, maxOutage)
}

func (s *simulation) stopLoad() {
	s.isLoadStopped = true
	s.waitUntil(maxOutage, "the workers' last calls", func() bool { return s.activeCallCount == 0 })
	for _, h := range s.holders {
		h.release()
	}
}

// requireExpiry fails unless every lease ends, now that nothing renews it. Each abandoned ticket can add a TTL.
func (s *simulation) requireExpiry(c *client) {
	for _, key := range s.leaseKeys {
		s.waitUntil(maxOutage+time.Duration(len(s.clients))*s.config.leaseTTL, "the expiry of "+key, func() bool {
			if errors.Is(s.requireAnswer(c, newGetRequest(key)).Err, clientcore.ErrNotFound) {
				return true
			}
			s.runFor(s.config.leaseTTL / 4)
			return false
		})
	}
}

// requireWatchProgress fails unless each watcher sees a last write to every key, so that the gap check covers all others.
func (s *simulation) requireWatchProgress(c *client) {
	for _, w := range s.watchers {
		w.client.run(w.takeEvents)
		for _, key := range s.listDataKeys() {
			if strings.HasPrefix(key, w.prefix) {
				s.requireEvent(c, w, key)
			}
		}
	}
	for _, w := range s.watchers {
		w.record()
	}
}

func (s *simulation) requireEvent(c *client, w *watcher, key string) {
	s.waitUntil(maxOutage, "the start of a watch", func() bool { return w.operation.Detail.IsEstablished })
	startCount := w.startCount
	version := s.requireAnswer(c, s.newPutRequest(key)).Response.Version
	isSeen := s.runUntil(maxOutage, func() bool { return w.versions[key] >= version || w.startCount > startCount })
	s.require(isSeen, "no progress: %s's watch of %q lacks version %d of %q", w.client.name, w.prefix, version, key)
}

// readFinalState reads every key, and fails unless a list across all partitions agrees with the reads.
func (s *simulation) readFinalState(c *client) {
	s.recorder.isFinal = true
	readVersions := func() map[string]uint64 {
		versions := map[string]uint64{}
		for _, key := range s.listDataKeys() {
			versions[key] = s.requireAnswer(c, newGetRequest(key)).Response.Version
		}
		return versions
	}
	before, listed, isListed := readVersions(), map[string]uint64{}, false
	c.listKeys(func(records []*api.Record) {
		for _, record := range records {
			listed[string(record.Key)] = record.Version
		}
		isListed = true
	})
	s.require(s.runUntil(maxOutage, func() bool { return isListed }), "no progress: the final list did not end")
	after := readVersions()
	for _, key := range s.listDataKeys() {
		// A delayed write with an unknown outcome can still change a key. The history check covers listed records that are gone again.
		s.require(before[key] != after[key] || after[key] == 0 || listed[key] == after[key], "the final list has version %d of %q, expected %d", listed[key], key, after[key])
	}
}

// areCopiesInSync reports whether all members have applied their owner's whole log, and no other node has a copy.
func (s *simulation) areCopiesInSync() bool {
	infos, copyCount := s.observer.partitions.List(), 0
	for _, m := range listMembers(s.nodes) {
		if m.process != nil {
			copyCount += len(m.process.checkedViews)
		}
	}
	return copyCount == 3*len(infos) && !slices.ContainsFunc(infos, func(info *wire.PartitionInfo) bool {
		lastIndex := s.getOwner(info).findCopy(info.Partition).LastIndex
		return slices.ContainsFunc(s.getMembers(info), func(m *machine) bool {
			view := m.findCopy(info.Partition)
			return !view.IsCurrent || view.AppliedIndex != lastIndex
		})
	})
}
