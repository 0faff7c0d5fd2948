package sim

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/sessions"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// readWallClock returns the true time. Every machine has it, whatever its monotonic clock does.
func (s *simulation) readWallClock() time.Time {
	return time.Date(2027, time.March, 1, 0, 0, 0, 0, time.UTC).Add(s.now)
}

// acceptLoss waits until the target partition has restarted from what remains, and its lease delay has started.
func (s *simulation) acceptLoss(leaseDelay time.Duration) {
	s.restartLostPartition(targetKey, leaseDelay)
	_, err := sessions.RevokeAll(sessionRevoker{s.addClient(), maxOutage})
	s.require(err == nil, "the revocation of all sessions failed: %v", err)
}

// restartLostPartition waits until the partition of key has restarted from what remains.
func (s *simulation) restartLostPartition(key string, leaseDelay time.Duration) {
	clear(s.observer.stateHashes)
	info := s.locateKey(key)
	epoch, recovery := info.Active.Number, &wire.Recovery{LeaseDelayMs: uint64(leaseDelay.Milliseconds()), WallTimeUs: s.readWallClock().UnixMicro()}
	s.requestChange(&wire.AdminRequest{AcceptLoss: &wire.AcceptLossRequest{Partition: info.Partition, Recovery: recovery}})
	s.waitUntil(maxOutage, "a new epoch", func() bool { return s.locateKey(key).GetActive().GetNumber() > epoch })
}

// runLostLease loses the grant of a lock, of which the surviving copy has the previous holder and a waiter. Until the
// lost holder's deadline, neither they nor a contender may hold it, whatever happens to the partition or the controller.
func runLostLease(s *simulation) {
	const key, ttl = "probe/{0}/lock", 40 * time.Second
	s.config.partitionCount, s.config.nodeCount, s.config.clientCount = 1, 5, 0
	s.startCluster()
	c := s.addClient()
	call := func(operation api.Operation, token uint64, ttl time.Duration) *api.Response {
		request := &api.Request{Operation: operation, Key: []byte(key), Token: token, TtlMs: uint32(ttl.Milliseconds())}
		if response := c.call(request, 300*time.Millisecond).Response; response.GetStatus() == api.Status_STATUS_OK {
			return response
		}
		return nil
	}
	owner, replica, survivor := s.getTargetMembers()
	first, waiter := call(api.Operation_OPERATION_LEASE_ACQUIRE, 0, 10*time.Second), call(api.Operation_OPERATION_LOCK_ENQUEUE, 0, ttl)
	s.require(first.GetToken() != 0 && waiter.GetTicket() != 0, "the holder got %v and the waiter %v, expected two successes", first, waiter)
	s.runFor(time.Second)
	s.isolate(&survivor.endpoint, indefinitely)
	s.requireAnswer(c, &api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, Key: []byte(key), Ticket: waiter.Ticket})
	s.requireAnswer(c, &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte(key), Token: first.Token})
	deadline := s.now + ttl*99/100 // A holder allows 1% for the drift of clocks.
	lost := s.requireAnswer(c, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(key), TtlMs: uint32(ttl.Milliseconds())})
	survivor.cutPower(time.Second) // Its connections would deliver the lost entries once the cut ends.
	for _, m := range []*machine{owner, replica} {
		m.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	}
	s.runFor(2 * time.Second)
	s.isolate(&survivor.endpoint, 0)
	s.acceptLoss(ttl)
	s.recorder, c = newRecorder(s), s.addClient()
	s.waitUntilHealthy()
	for range 3 {
		s.schedule(s.drawDelay(ttl/2), func() {
			pick(s.random, s.requestSplit, func() { s.getOwner(s.getTarget()).cutPower(time.Second) },
				func() { s.getOwner(s.getTarget()).kill(time.Second) }, func() { s.controllers[0].cutPower(time.Second) })()
		})
	}
	var next *api.Response
	for next == nil {
		s.require(s.now < deadline+ttl+maxOutage, "no progress: the lease delay has not ended")
		// The waiter's grant would show in a read.
		holder := c.call(newGetRequest(key), 300*time.Millisecond).Response
		if next = call(api.Operation_OPERATION_LEASE_RENEW, first.Token, 0); holder.GetToken() > first.Token {
			next = holder
		} else if next == nil {
			next = call(api.Operation_OPERATION_LEASE_ACQUIRE, 0, time.Second)
		}
	}
	s.require(s.now >= deadline && next.Token > lost.Response.Token, "two holders: token %d at %v, beside the lost token %d until %v",
		next.Token, s.now, lost.Response.Token, deadline)
	s.recorder = newRecorder(s)
}
