//go:build !race

package sim

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/session"
)

// lossyHost discards a client's frames during a cut and keeps the connection, as the proxy of `epochkv verify` does.
// The simulator's own connections only delay them.
type lossyHost struct {
	*client
	// targets maps a call ID to the node to which it was sent.
	targets map[uint64]*endpoint
}

func (h lossyHost) Send(address string, request *api.Request) {
	target := &h.simulation.machinesByAddress[address].endpoint
	if !h.simulation.isActive(h.getLink(target).cutUntil) {
		h.targets[request.CallId] = target
		h.client.Send(address, request)
	}
}

func (s *simulation) addLossyClient() *client {
	endpoints := listAddresses(s.nodes)
	c := s.addClientWith(endpoints, false)
	host := lossyHost{c, map[uint64]*endpoint{}}
	c.session = session.New(host, session.Config{
		Endpoints: endpoints, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		OnResult: func(request *api.Request, result session.Result) { s.recorder.recordCall(c, request, result) },
	})
	c.dropsResponse = func(response *api.Response) bool {
		return s.isActive(host.targets[response.CallId].getLink(&c.endpoint).cutUntil)
	}
	return c
}

// discardDelayedMessages drops the messages between members that a cut has held back.
func (s *simulation) discardDelayedMessages() {
	for _, m := range s.machines {
		for _, l := range m.links {
			for channel := range l.streams {
				l.streams[channel].backlog = nil
			}
		}
	}
}

// runSuccessiveCuts follows the full form of `epochkv verify --scenario one-way-cut`: each cut lasts until a probe
// has been served, and the next follows at once. A call that is not resent in time thus meets one cut after another.
func runSuccessiveCuts(s *simulation) {
	const cutCount, maxWait = 60, 3 * time.Second
	c := &s.config
	c.partitionCount, c.clientCount, c.tagCount = 1, 0, 64
	c.nodeTuning.AppendBytes, c.nodeTuning.LogMemoryBytes, c.nodeTuning.MinLogBytes = 1<<16, 1<<20, 1<<20
	s.startCluster()
	probe, caller := s.addLossyClient(), s.addLossyClient()
	var runOpenLoop func()
	runOpenLoop = func() {
		caller.startOperation(s.drawTag(), func() {})
		caller.runAfterThinking(10*time.Millisecond, runOpenLoop)
	}
	caller.run(runOpenLoop)
	subsets := s.random.Perm(255)
	for index := range cutCount {
		victim, first, second := s.getTargetMembers()
		if index%2 == 1 {
			victim, first = first, victim
		}
		groups := [][]*endpoint{{&first.endpoint}, {&second.endpoint}, getEndpoints(s.controllers), {&probe.endpoint, &caller.endpoint}}
		subset := subsets[index/2] + 1
		s.cutSubset(&victim.endpoint, groups, subset, indefinitely)
		s.runFor(time.Second)
		s.requireAnswer(probe, s.newPutRequest(probeKey))
		s.requireAnswer(probe, newGetRequest(probeKey))
		s.cutSubset(&victim.endpoint, groups, subset, 0)
		s.discardDelayedMessages()
		s.waitUntilHealthy()
	}
	s.requireNoFailedCall(maxWait)
}

func TestSuccessiveCutsDelayNoCallForLong(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, 4); seed++ {
		if err := Run(Scenario{run: runSuccessiveCuts}, seed, nil).Err; err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}
