//go:build !race

package sim

import (
	"cmp"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// lossyHost discards a client's frames during a cut and keeps the connection, as the proxy of `epochkv verify` does.
// The simulator's own connections only delay them.
type lossyHost struct{ *client }

func (h lossyHost) Send(address string, request *api.Request) {
	target := &h.simulation.machinesByAddress[address].endpoint
	if !h.simulation.isActive(h.getLink(target).cutUntil) {
		h.client.Send(address, request)
	}
}

func (s *simulation) addLossyClient() *client {
	endpoints := listAddresses(s.nodes)
	c := s.addClientWith(endpoints, false)
	host := lossyHost{c}
	c.session = clientcore.New(host, clientcore.Config{
		Endpoints: endpoints, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		OnResult: func(request *api.Request, result clientcore.Result) { s.recorder.recordCall(c, request, result) },
	})
	c.dropsResponse = func(sender *machine, _ *api.Response) bool {
		return s.isActive(sender.getLink(&c.endpoint).cutUntil)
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

// runOpenLoop starts an operation every 10 ms on average, without waiting for the previous one.
func (c *client) runOpenLoop() {
	c.startOperation(c.simulation.drawTag(), func() {})
	c.runAfterThinking(10*time.Millisecond, c.runOpenLoop)
}

// runOpenReadLoop is runOpenLoop for a client that never sees one of its writes commit.
func (c *client) runOpenReadLoop() {
	s, startedAt := c.simulation, c.simulation.now
	c.session.Do(newGetRequest(probeKey), 0, func(clientcore.Result) { s.longestWait = max(s.longestWait, s.now-startedAt) })
	c.runAfterThinking(30*time.Millisecond, c.runOpenReadLoop)
}

// runCut cuts and heals a subset of one member's links flapCount times, and then cuts it until probe has been served.
func (s *simulation) runCut(probe *client, subset int, isOwner bool, flapCount int, drawInt func(low, high int) int) {
	victim, first, second := s.getTargetMembers()
	if !isOwner {
		victim, first = first, victim
	}
	groups := [][]*endpoint{{&first.endpoint}, {&second.endpoint}, getEndpoints(s.controllers), s.listEndpoints()[len(s.machines):]}
	for range flapCount {
		duration := time.Duration(drawInt(100, 999)) * time.Millisecond
		s.cutSubset(&victim.endpoint, groups, subset, duration)
		s.runFor(duration)
		s.discardDelayedMessages()
		s.runFor(duration)
	}
	s.cutSubset(&victim.endpoint, groups, subset, indefinitely)
	s.runFor(time.Second)
	s.requireAnswer(probe, s.newPutRequest(probeKey))
	s.requireAnswer(probe, newGetRequest(probeKey))
	s.cutSubset(&victim.endpoint, groups, subset, 0)
	s.discardDelayedMessages()
	s.waitUntilHealthy()
}

const maxCutWait = 5 * time.Second

// startSuccessiveCuts starts a cluster and its load. probe is idle, and reader only reads.
func (s *simulation) startSuccessiveCuts() (probe, reader *client) {
	c := &s.config
	c.partitionCount, c.clientCount, c.tagCount = 1, 0, 64
	c.nodeTuning.AppendBytes, c.nodeTuning.LogMemoryBytes, c.nodeTuning.MinLogBytes = 1<<16, 1<<20, 1<<20
	s.startCluster()
	probe, caller, reader := s.addLossyClient(), s.addLossyClient(), s.addLossyClient()
	caller.run(caller.runOpenLoop)
	reader.run(reader.runOpenReadLoop)
	return probe, reader
}

// runSuccessiveCuts follows the full form of `epochkv verify --scenario one-way-cut`. A call that is not resent while
// its path works meets one cut after another.
func runSuccessiveCuts(s *simulation, drawInt func(low, high int) int) {
	probe, _ := s.startSuccessiveCuts()
	for range 8 {
		subset := drawInt(1, 255)
		s.runCut(probe, subset, true, 0, drawInt)
		s.runCut(probe, subset, false, 0, drawInt)
		s.runCut(probe, drawInt(1, 255), true, 8, drawInt)
	}
	s.stopLoad()
	s.requireNoFailedCall(maxCutWait)
}

func TestSuccessiveCutsDelayNoCallForLong(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, 4); seed++ {
		if err := Run(Scenario{run: func(s *simulation) { runSuccessiveCuts(s, s.drawInt) }}, seed, nil).Err; err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

// recordedCuts holds what seed 923 drew in version 0.1.0, where a call waited 5.7 s in the seventh round.
// A line is a round: the subset of the lasting cuts, the subset that flaps, and the milliseconds of each flap.
var recordedCuts = []int{
	35, 37, 528, 369, 856, 530, 853, 498, 264, 965,
	118, 254, 460, 211, 696, 662, 945, 229, 498, 189,
	28, 137, 429, 699, 257, 232, 964, 835, 347, 836,
	93, 185, 421, 717, 811, 293, 571, 349, 641, 829,
	43, 178, 995, 323, 569, 762, 692, 757, 264, 310,
	73, 109, 264, 307, 735, 296, 517, 880, 657, 390,
	216, 194, 751, 430, 274, 182, 145, 210, 972, 443,
	249, 5, 811, 556, 899, 843, 311, 190, 297, 146,
}

func TestRecordedCutsDelayNoCallForLong(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) { runSuccessiveCuts(s, replayDraws(recordedCuts)) }}, cmp.Or(*seedCount, 10))
}

// replayDraws returns a replacement for drawInt that returns values in turn.
func replayDraws(values []int) func(low, high int) int {
	index := -1
	return func(int, int) int {
		index++
		return values[index]
	}
}

// These cuts delayed a reader by 10.6 s. Its owner had asked for a short pause, and each batch was due during a cut.
// The wait for that batch's response then outlasted the time in which the path worked.
func TestFlappingCutKeepsNoThrottleClosed(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		const subset = 184
		durations := []int{224, 693, 609, 724, 283, 741, 342, 792}
		probe, reader := s.startSuccessiveCuts()
		isLost := reader.dropsResponse
		reader.dropsResponse = func(sender *machine, response *api.Response) bool {
			if response.CommitVersion != 0 {
				response.RetryAfterMs = 20
			}
			return isLost(sender, response)
		}
		s.runFor(time.Second)
		s.runCut(probe, subset, true, len(durations), replayDraws(durations))
		s.stopLoad()
		s.requireNoFailedCall(maxCutWait)
	}}, cmp.Or(*seedCount, 10))
}
