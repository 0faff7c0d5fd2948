//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Every copy is lost as soon as the raise is acknowledged. The cut keeps the owner from reporting an immediate raise.
func TestAcceptedLossPassesAVersionRaisedDuringAControllerOutage(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.partitionCount, s.config.nodeCount, s.config.clientCount = 1, 3, 0
		s.startCluster()
		s.cutLinks(getEndpoints(s.nodes), getEndpoints(s.controllers), s.drawDuration(500*time.Millisecond, 2*time.Second))
		raised := &api.Response{Status: api.Status_STATUS_OVERLOADED}
		for deadline := s.now + maxOutage; raised.Status != api.Status_STATUS_OK; {
			s.require(s.now < deadline, "RAISE_VERSION got %v after %v, expected OK", raised, maxOutage)
			s.runFor(10 * time.Millisecond)
			raised = s.deliverAttempt(&api.Request{
				Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: ids.GetVersionFloor(s.readWallClock()),
				LeaseDelayMs: new(uint64),
			})
		}
		for _, m := range s.nodes {
			m.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
		}
		s.findLeader().cutPower(time.Second)
		s.acceptLoss(0)
		version := s.requireAnswer(s.addClient(), s.newPutRequest(targetKey)).Response.Version
		s.require(version > raised.Version, "version %d after the accepted loss, expected above %d", version, raised.Version)
	})
}
