package sim

import (
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

func runLostReply(s *simulation) {
	const key, leaseKey = probeKey, "lease/{0}"
	s.config.leaseTTL = 5 * time.Second
	s.startCluster()
	c := s.addClient()
	getVersion := func() uint64 { return s.requireAnswer(c, s.newPutRequest(key)).Response.Version }

	swap := s.newPutRequest(key)
	swap.IfVersion = getVersion()
	s.loseReply(c, swap, 0)
	s.loseReply(c, &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key), IfVersion: getVersion()}, 0)

	// This retry comes after the partition has evicted the outcome.
	swap = s.newPutRequest(key)
	swap.IfVersion = getVersion()
	s.loseReply(c, swap, api.OutcomeRetention+api.MaxSeenVersionAge+5*time.Second)
	s.require(s.counters["client.received.STATUS_OUTCOME_EXPIRED"] > 0, "the outcome of %v was never evicted", swap)

	acquisition := c.abandonLease(leaseKey)
	s.runUntil(maxOutage, func() bool { return acquisition.isDone })
	token := acquisition.Response.GetToken()
	s.loseReply(c, &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(leaseKey), Token: token}, 0)
	response := s.requireAnswer(c, newGetRequest(leaseKey)).Response
	s.require(response.Token == token, "the lease is %v, expected token %d", response, token)
}

// loseReply drops the reply to the committed request, lets another client write the key,
// and lets c retry after delay and a failover or a split. The retry must return the first outcome, or unknown.
func (s *simulation) loseReply(c *client, request *api.Request, delay time.Duration) {
	var first *api.Response
	c.dropsResponse = func(_ *machine, response *api.Response) bool {
		if first == nil && response.Version != 0 {
			first = response
		}
		return first != nil
	}
	call := c.startCall(request, delay+s.config.callTimeout)
	s.require(s.runUntil(maxOutage, func() bool { return first != nil }) && first.Status == api.Status_STATUS_OK, "%v got %v", request, first)
	s.requireAnswer(s.clients[0], s.newPutRequest(string(request.Key)))
	s.runFor(delay)
	if s.drawBool(0.5) {
		s.splitTarget()
	} else {
		s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).kill(500 * time.Millisecond) })
	}
	s.require(!call.isDone, "%v ended without a reply: %v", request, call.Err)
	c.dropsResponse = nil
	s.waitUntil(maxOutage, "the retry", func() bool { return call.isDone })
	s.require(errors.Is(call.Err, clientcore.ErrUnknown) || call.Err == nil && call.Response.Version == first.Version,
		"the retry of %v got %v and error %v, expected %v", request, call.Response, call.Err, first)
	s.waitUntilHealthy()
}

func runReconnectStorm(s *simulation) {
	const outage = 5 * time.Second
	s.config.clientCount, s.config.workerCount, s.config.thinkTime = 40, 1, 2*time.Second
	s.startCluster()
	s.acquireLeases(s.config.clientCount)
	s.runFor(s.drawDuration(time.Second, s.config.leaseTTL/2))
	s.disconnectClients(s.clients, outage)
	s.requireLeasesHeld()
	s.requireNoFailedCall(maxOutage)
}

// disconnectClients resets the connections of clients, and cuts off every client for outage. It returns after that time.
func (s *simulation) disconnectClients(clients []*client, outage time.Duration) {
	s.cutLinks(s.listEndpoints()[len(s.machines):], getEndpoints(s.machines), outage)
	for _, c := range clients {
		s.require(len(c.connections) > 0, "%s has no connection to lose", c.name)
		c.resetConnections()
	}
	s.runFor(outage)
}

func runIsolatedHolder(s *simulation) {
	const key = "lease/0"
	s.config.leaseTTL = s.drawDuration(200*time.Millisecond, 5*time.Second).Truncate(time.Millisecond)
	s.startCluster()
	c := s.addClient()
	h := s.acquireLease(c, key)
	contender := s.clients[0].startHolder(key, true, func(*holder) {})
	s.runFor(s.drawDelay(s.config.leaseTTL))
	if s.drawBool(0.5) {
		s.isolate(&c.endpoint, indefinitely)
	} else {
		c.isRejected = true
	}
	s.waitUntil(2*s.config.leaseTTL, "the contender to acquire", func() bool { return contender.lease != nil })
	deadline := c.clock.toSimulationTime(h.lease.Deadline())
	s.require(h.endCount == 1 && h.endedAt <= deadline && h.endedAt < contender.acquiredAt,
		"the holder was told %d times, at %v; its deadline was %v and the contender acquired at %v", h.endCount, h.endedAt, deadline, contender.acquiredAt)
}

func runPausedWaiter(s *simulation) {
	const key, ttl = "lease/0", time.Second
	s.config.leaseTTL = ttl
	s.startCluster()
	first, c := s.acquireLease(s.clients[0], key), s.addClient()
	waiter := c.startHolder(key, true, func(*holder) {})
	s.waitUntil(ttl, "the waiter to join the queue", func() bool { return s.counters["client.sent.OPERATION_LOCK_WAIT"] > 0 })
	c.pause(indefinitely, false)
	// An early release sends the paused waiter a grant, which then expires. A late one finds its ticket expired.
	s.runFor(pick(s.random, ttl/10, 2*ttl))
	first.release()
	s.runFor(2 * ttl)
	next := s.acquireLease(s.clients[1], key)
	c.resume()
	s.runFor(2 * ttl)
	s.require(waiter.lease == nil && waiter.endCount == 0 && next.endCount == 0, "the resumed waiter did not go back to waiting")
	next.release()
	s.waitUntil(ttl, "the waiter to acquire", func() bool { return waiter.lease != nil })
	s.require(waiter.lease.Token() > next.lease.Token(), "the waiter has token %d, expected more than %d", waiter.lease.Token(), next.lease.Token())
}

func runSlowWatcher(s *simulation) {
	s.config.thinkTime = 20 * time.Millisecond
	s.startCluster()
	w := s.clients[0].startWatcher(pick(s.random, dataPrefix, formatTagPrefix(0)))
	s.waitUntil(maxOutage, "a first event", func() bool { return w.versions[targetKey] != 0 })
	w.stall(indefinitely)
	s.runFor(time.Second)
	s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).kill(time.Second) })
	s.splitTarget()
	s.runFor(time.Second)
	version := s.requireAnswer(s.clients[1], s.newPutRequest(targetKey)).Response.Version
	s.require(w.versions[targetKey] < version, "the watcher kept reading")
}
