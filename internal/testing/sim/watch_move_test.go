//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore"
)

func TestWatchResumesAfterAMoveToANodeWithoutACopy(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		c := &s.config
		c.partitionCount, c.nodeCount, c.rackCount, c.workerCount, c.nodeTuning.HistoryBytes = 1, 4, 4, 0, 1<<20
		s.startCluster()
		watching := s.addClient()
		startWatch := func(cursor clientcore.Cursor) (watch *clientcore.Watch) {
			watching.run(func() {
				watch = watching.session.Watch(clientcore.WatchOptions{Key: []byte(probeKey), After: cursor}, func() {})
			})
			s.runFor(time.Second)
			return watch
		}
		first := startWatch(clientcore.Cursor{})
		cursor, newOwner := first.Cursor(), s.findOutsider()
		watching.run(func() { first.Cancel(errCancelled) })
		s.requireAnswer(s.clients[0], s.newPutRequest(probeKey))
		s.waitForNextEpoch(func() { s.requestMove(newOwner) })

		resumed := startWatch(cursor)
		events, err := resumed.Take()
		s.require(err == nil && len(events) == 1, "the watch has the events %v and the error %v, expected one event", events, err)
		watching.run(func() { resumed.Cancel(errCancelled) })
	})
}
