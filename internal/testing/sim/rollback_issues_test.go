//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestNodeWhoseLostIncarnationOnlyItsPeersKnowKeepsRunning(t *testing.T) {
	t.Run("no lost doubt", func(t *testing.T) { loseIncarnation(t, t.Errorf, false, func(*simulation) {}) })
	t.Run("lost doubt", func(t *testing.T) {
		loseIncarnation(t, t.Errorf, false, func(s *simulation) {
			cutPowerOfAll(s.controllers, 100*time.Millisecond)
			s.runFor(5 * time.Second)
		})
	})
}

func TestNodeKeepsRunningIfARollbackWithoutADoubtLosesItsIncarnation(t *testing.T) {
	issue := xfail.Mark(t)
	loseIncarnation(t, issue.Errorf, true, func(*simulation) {})
}

// loseIncarnation rolls back the effects of injectFault, and then a registration that only the node's peers have stored.
// It passes the exit of that node to reportExit.
func loseIncarnation(t *testing.T, reportExit func(string, ...any), restoresMarkers bool, injectFault func(*simulation)) {
	t.Parallel()
	err := Run(Scenario{run: func(s *simulation) {
		s.startCluster()
		s.backUpControllers()
		injectFault(s)
		_, restarted, _ := s.getTargetMembers()
		restarted.kill(indefinitely)
		// Each leader's skip raises the incarnations of the history that is lost.
		for range 8 {
			s.findLeader().kill(100 * time.Millisecond)
			s.runFor(2 * time.Second)
			s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).kill(time.Millisecond) })
		}
		s.observer.onMessage = func(to *machine, envelope *wire.Envelope) {
			if to == restarted && envelope.RegisterReply.GetIncarnation() != 0 {
				s.observer.onMessage = nil
				s.schedule(0, func() { restarted.kill(indefinitely) })
			}
		}
		restarted.start()
		s.runFor(2 * time.Second)
		peers := getEndpoints(filter(s.nodes, func(m *machine) bool { return m != restarted }))
		s.cutLinks(peers, getEndpoints(s.controllers), 5*time.Second)
		s.rollBackControllers(s.controllers, restoresMarkers)
		restarted.start()
		s.runFor(5 * time.Second)
		s.endRollbacks()
	}}, 1, nil).Err
	if err != nil && strings.Contains(err.Error(), "start the node again") {
		reportExit("%v, expected that the only process of the node keeps running", err)
	} else if err != nil {
		t.Error(err)
	}
}

func TestClientThatAloneKnowsALostSplitIsServed(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		forwarded, outsider := s.loseSplitKnownToOutsider(0)
		outsider.kill(time.Millisecond)
		s.runFor(3 * time.Second)
		if forwarded.countUnanswered(newGetRequest(probeKey)) > 0 {
			t.Errorf("%s got no answer, expected it to return to the parent's route", forwarded.name)
		}
		s.endRollbacks()
	})
}

func TestListAndWatchReturnFromALostSplit(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		c, outsider := s.loseSplitKnownToOutsider(0)
		var watch *clientcore.Watch
		var lister *clientcore.Lister
		c.run(func() {
			watch = c.session.Watch(clientcore.WatchOptions{IsPrefix: true}, func() {})
			lister = c.session.List(clientcore.ListOptions{}, func() {})
		})
		outsider.kill(time.Millisecond)
		isListed := false
		for deadline := s.now + maxOutage; s.now < deadline && (!isListed || !watch.IsStarted()); s.runFor(100 * time.Millisecond) {
			c.run(func() { _, isListed, _ = lister.Take() })
		}
		s.require(isListed && watch.IsStarted(), "after %v, the list's end is %t and the watch's start %t, expected both",
			maxOutage, isListed, watch.IsStarted())
		c.run(func() {
			watch.Cancel(clientcore.ErrClosed)
			lister.Cancel(clientcore.ErrClosed)
		})
		s.endRollbacks()
	})
}
