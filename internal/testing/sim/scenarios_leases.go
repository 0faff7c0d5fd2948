package sim

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

func runRepeatedAcquisition(s *simulation) {
	const key, ttl = "lease/{0}", 3 * time.Second
	s.config.leaseTTL = ttl
	s.startCluster()
	s.addLeaseKey(key)
	c := s.addClient()
	request := &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key), Value: s.newValue(),
		TtlMs: clientcore.GetTTLMilliseconds(ttl), IdempotencyKey: []byte("once"),
	}
	first := s.requireAnswer(c, request.CloneVT()).Response
	contender := s.clients[0].startHolder(key, true, func(*holder) {})
	s.runFor(s.drawDuration(ttl/2, ttl*3/4))

	repeatedAt := s.now
	repeated := s.requireAnswer(c, request.CloneVT()).Response
	s.require(repeated.Token == first.Token && repeated.Version == first.Version, "the repetition got %v, expected %v", repeated, first)
	if s.drawBool(0.5) {
		s.getOwner(s.getTarget()).kill(500 * time.Millisecond)
	}
	s.waitUntil(maxOutage+2*ttl, "the contender to acquire", func() bool { return contender.lease != nil })
	validUntil := repeatedAt + clientcore.GetLeaseValidity(ttl)
	s.require(contender.acquiredAt > validUntil,
		"the contender acquired at %v, but the repetition made the lease valid until %v", contender.acquiredAt, validUntil)

	repeated = s.requireAnswer(c, request.CloneVT()).Response
	s.require(repeated.Status == api.Status_STATUS_LEASE_LOST, "a repetition after the end of its lease got %v", repeated)
}

// runRevocation revokes the lease of a holder that cannot hear of it, and then that of a holder that acknowledges it.
func runRevocation(s *simulation) {
	const key = "lease/{0}"
	ttl := s.drawDuration(3*time.Second, 8*time.Second).Truncate(time.Millisecond)
	s.config.leaseTTL = ttl
	s.startCluster()
	isolated, administrator := s.addClient(), s.addClient()
	administrator.startWatcher(key)
	revoke := func(lease *clientcore.Lease) {
		request := &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: []byte(key), Token: lease.Token()}
		response := s.requireAnswer(administrator, request).Response
		s.require(response.Status == api.Status_STATUS_OK, "the revocation of token %d got %v", lease.Token(), response)
	}
	first := s.acquireLease(isolated, key)
	second := s.clients[0].startHolder(key, true, func(*holder) {})
	s.runFor(s.drawDelay(ttl))
	s.isolate(&isolated.endpoint, indefinitely)
	revoke(first.lease)
	s.runFor(s.drawDelay(ttl / 2))
	if s.drawBool(0.5) {
		s.getOwner(s.getTarget()).kill(500 * time.Millisecond)
	}
	s.waitUntil(maxOutage+2*ttl, "the waiter to acquire", func() bool { return second.lease != nil })
	s.require(first.endCount == 1, "two holders: token %d is granted while its holder relies on the revoked token %d",
		second.lease.Token(), first.lease.Token())

	third := s.clients[1].startHolder(key, true, func(*holder) {})
	s.runFor(2 * time.Second)
	revoke(second.lease)
	s.waitUntil(ttl, "the holder to learn of the revocation", func() bool { return second.endCount == 1 })
	s.require(third.lease == nil, "the next waiter acquired at %v, before the acknowledgement", third.acquiredAt)
	second.client.run(func() { second.lease.Release(s.config.callTimeout, func(clientcore.Result) {}) })
	s.require(s.runUntil(ttl/4, func() bool { return third.lease != nil }), "the acknowledgement did not free the key in %v", ttl/4)
}

func runExitedWaiter(s *simulation) {
	const key = "lease/{0}"
	s.config.leaseTTL = time.Minute
	s.startCluster()
	first, exited := s.acquireLease(s.clients[0], key), s.addClient()
	s.clients[0].startWatcher(key)
	exited.startHolder(key, true, func(*holder) {})
	s.waitUntil(maxOutage, "the waiter to join the queue", func() bool { return s.counters["client.sent.OPERATION_LOCK_WAIT"] > 0 })
	exited.pause(indefinitely, false)
	next := s.clients[1].startHolder(key, true, func(*holder) {})
	s.runFor(s.drawDelay(2 * api.GrantTimeout))
	first.release()
	timeout := api.GrantTimeout + time.Second
	if s.drawBool(0.5) {
		s.runFor(s.drawDelay(api.GrantTimeout))
		s.getOwner(s.getTarget()).kill(500 * time.Millisecond)
		timeout += maxOutage
	}
	s.require(s.runUntil(timeout, func() bool { return next.lease != nil }), "an unrenewed grant kept the lease for %v", timeout)
	s.runFor(2 * api.GrantTimeout)
	response := s.requireAnswer(s.clients[0], newGetRequest(key)).Response
	s.require(response.Token == next.lease.Token(), "a renewed grant has become %v, expected token %d", response, next.lease.Token())
}
