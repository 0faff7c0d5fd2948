//go:build !race

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
)

func TestOutageWithOnlyASealedReplicaCountsTowardNoTTL(t *testing.T) {
	const ttl = 8 * time.Second
	runWithTwoSeeds(t, func(s *simulation) {
		owner, successor, replica := s.startThreeNodes()
		c, key := s.clients[0], []byte(probeKey)
		grant := s.requireAnswer(c, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: key, TtlMs: uint32(ttl.Milliseconds())}).Response
		s.runUntilStep(epochtrace.StepBegin, func() { s.requestMove(successor) })
		s.cutMachine(successor, []*machine{owner}, indefinitely)
		s.cutLink(&replica.endpoint, &successor.endpoint, indefinitely)
		s.runUntilStep(epochtrace.StepSeal, func() {})
		s.cutLinks(getEndpoints(s.controllers), getEndpoints(s.nodes), indefinitely)
		s.killControllers(ttl + 4*time.Second)
		s.runFor(time.Second)
		s.require(c.call(newGetRequest(probeKey), ttl+time.Second).Response == nil, "the partition served during the outage")
		successor.kill(indefinitely)
		s.discardDelayedMessages()
		s.cutLinks(getEndpoints(s.controllers), getEndpoints(s.nodes), 0)
		err := s.requireAnswer(c, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: key, Token: grant.Token}).Err
		if errors.Is(err, clientcore.ErrLeaseLost) {
			t.Errorf("a lease of %v ended in an outage, after under a second of serving time", ttl)
		} else {
			s.require(err == nil, "the renewal failed: %v", err)
		}
	})
}
