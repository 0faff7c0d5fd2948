//go:build !race

package sim

import (
	"testing"
	"time"
)

// runDistantWatch keeps a watch of an unused prefix beside writes that overflow the history.
func runDistantWatch(t *testing.T, roundTripTime time.Duration) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.partitionCount, s.config.nodeTuning.HistoryBytes = 12, 1024
		s.startCluster()
		c := s.addClient()
		w := s.startEstablishedWatcher(c, "idle/")
		s.runFor(time.Second)
		for _, m := range s.nodes {
			s.delayLink(&c.endpoint, &m.endpoint, roundTripTime/2, indefinitely)
			s.delayLink(&m.endpoint, &c.endpoint, roundTripTime/2, indefinitely)
		}
		s.stopLoad()
		for deadline := s.now + 12*time.Second; s.now < deadline; s.runFor(20 * time.Millisecond) {
			request := s.newPutRequest(probeKey)
			request.Value = append(request.Value, make([]byte, 4096)...)
			s.requireAnswer(s.clients[0], request)
		}
		if w.startCount > 1 {
			t.Errorf("the idle watch ended with HISTORY_LOST at a round-trip time of %v", roundTripTime)
		}
		s.requireEvent(s.clients[0], w, "idle/key")
	})
}

func TestIdleWatchKeepsItsHistoryOverAShortRoundTrip(t *testing.T) {
	runDistantWatch(t, 100*time.Millisecond)
}

func TestIdleWatchKeepsItsHistoryOverALongRoundTrip(t *testing.T) {
	runDistantWatch(t, 400*time.Millisecond)
}
