//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestLateAttemptWithAnIdempotencyKeyAppliesNothing(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		c := &s.config
		c.partitionCount, c.nodeCount, c.rackCount, c.clientCount = 1, 4, 4, 0
		s.startCluster()
		writer, request := s.addClient(), s.newPutRequest(probeKey)
		request.IdempotencyKey = []byte("delayed")
		var lateAttempt *api.Request
		writer.dropsResponse = func(*machine, *api.Response) bool {
			lateAttempt = request.CloneVT() // The request is as it was sent only until its response is handled.
			return false
		}
		firstVersion := s.requireAnswer(writer, request).Response.Version
		writer.dropsResponse = nil
		lastVersion := s.requireAnswer(writer, s.newPutRequest(probeKey)).Response.Version
		changes := []func(){
			func() { s.requestMove(s.findOutsider()) },
			func() { s.getOwner(s.getTarget()).cutPower(time.Second) },
		}

		var response *api.Response
		for s.now < 2*api.IdempotencyRetention {
			// A restart renews the outcome's retention, so the changes end.
			if s.now < 2*time.Minute || response.Status == api.Status_STATUS_OUTCOME_EXPIRED {
				s.waitForNextEpoch(pick(s.random, changes...))
			}
			wasExpired := response.GetStatus() == api.Status_STATUS_OUTCOME_EXPIRED
			s.runFor(30 * time.Second)
			response = s.deliverAttempt(lateAttempt)
			s.require(response.Status == api.Status_STATUS_OUTCOME_EXPIRED || response.Version == firstVersion,
				"the late attempt got %v, expected version %d or an expired outcome", response, firstVersion)
			version := s.requireAnswer(writer, newGetRequest(probeKey)).Response.Version
			s.require(version == lastVersion, "the key has version %d, expected %d", version, lastVersion)
			if wasExpired {
				return
			}
		}
		s.fail("the outcome has not expired: %v", response)
	})
}
