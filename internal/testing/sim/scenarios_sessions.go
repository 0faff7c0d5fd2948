package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// hostPrefix starts the keys of the hosts' workload. The history has no model of them, so hostWorkload checks them.
const hostPrefix = "hosts/"

const hostLockCount = 3

// hostWorkload has clients that open sessions, and take exclusive and shared locks with and without them.
type hostWorkload struct {
	*simulation
	hosts     []*sessionHost
	holds     []history.Hold
	isStopped bool
}

type sessionHost struct {
	*client
	workload *hostWorkload
	// session is nil between two sessions. hasMemberRecord is set once its put has succeeded.
	session         *clientcore.Lease
	hasMemberRecord bool
}

// runRandomSessions adds a hostWorkload to the random scenario.
func runRandomSessions(s *simulation) {
	s.startRandomLoad()
	w := s.startHosts(s.drawInt(2, 5))
	newInjector(s).run()
	w.finish()
}

// runHostFaults disturbs only the hosts: it cuts them off, and revokes their sessions.
func runHostFaults(s *simulation) {
	s.config.nodeCount, s.config.partitionCount, s.config.leaseTTL, s.config.thinkTime = 4, 4, 2*time.Second, time.Second
	s.startCluster()
	w, operator := s.startHosts(5), s.addClient()
	for range 12 {
		h := pick(s.random, w.hosts...)
		if s.drawBool(0.5) {
			operator.startCall(&api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: h.getSessionKey()}, s.config.callTimeout)
		}
		s.isolate(&h.endpoint, s.drawDelay(s.config.leaseTTL))
		s.runFor(s.drawDelay(s.config.leaseTTL))
	}
	w.finish()
	s.require(len(w.holds) > 0, "no lock was held")
}

func (s *simulation) startHosts(count int) *hostWorkload {
	w := &hostWorkload{simulation: s}
	for range count {
		h := &sessionHost{client: s.addClient(), workload: w}
		w.hosts = append(w.hosts, h)
		h.openSession()
		h.takeLock()
		h.takeLock()
		h.checkMemberRecord()
	}
	return w
}

func (h *sessionHost) getSessionKey() []byte { return []byte(hostPrefix + "session/" + h.name) }
func (h *sessionHost) getMemberKey() []byte  { return []byte(hostPrefix + "member/" + h.name) }
func getHostLockKey(index int) string        { return fmt.Sprint(hostPrefix, "lock/", index) }

func (h *sessionHost) runLater(mean time.Duration, action func()) {
	h.runAfter(h.workload.drawDelay(mean), func() {
		if !h.workload.isStopped {
			action()
		}
	})
}

func (h *sessionHost) openSession() {
	w := h.workload
	options := clientcore.LeaseOptions{Key: h.getSessionKey(), TTL: w.config.leaseTTL, IsSession: true}
	h.runLater(w.config.leaseTTL/4, func() {
		h.client.session.Acquire(options, func(session *clientcore.Lease, _ clientcore.Result) {
			if session == nil {
				h.openSession()
				return
			}
			h.session, h.hasMemberRecord = session, false
			session.OnEnd = func(error) {
				h.session = nil
				h.openSession()
			}
			h.client.session.Do(&api.Request{
				Operation: api.Operation_OPERATION_PUT, Key: h.getMemberKey(), SessionKey: options.Key, SessionToken: session.Token(),
				SessionProof: session.GetSessionProof(),
			}, w.config.callTimeout, func(result clientcore.Result) {
				h.hasMemberRecord = h.hasMemberRecord || result.Err == nil && h.session == session
			})
			h.runAfter(w.drawDelay(3*w.config.leaseTTL), func() { session.Release(w.config.callTimeout, func(clientcore.Result) {}) })
		})
	})
}

// checkMemberRecord repeatedly requires that the attached plain record exists while its session is valid.
func (h *sessionHost) checkMemberRecord() {
	w := h.workload
	h.runLater(w.config.leaseTTL/4, func() {
		session, isExpected := h.session, h.hasMemberRecord
		read := &api.Request{Operation: api.Operation_OPERATION_GET, Key: h.getMemberKey()}
		h.client.session.Do(read, w.config.callTimeout, func(result clientcore.Result) {
			isValid := session != nil && session.Err() == nil && w.recorder.clockJumpAllowance == 0
			w.require(!isValid || !isExpected || !errors.Is(result.Err, clientcore.ErrNotFound),
				"the record of %s ended before its session", h.name)
			h.checkMemberRecord()
		})
	})
}

// takeLock repeatedly waits for a lock.
func (h *sessionHost) takeLock() {
	w := h.workload
	h.runLater(w.config.leaseTTL/8, func() {
		index := w.random.IntN(hostLockCount)
		h.acquire(clientcore.LeaseOptions{
			Key: []byte(getHostLockKey(index)), Waits: w.drawBool(0.8),
			PermitCount: pick(w.random, [hostLockCount][]uint32{{0}, {2, 2, 2, 3}, {0, api.SharedPermitCount, api.SharedPermitCount}}[index]...),
		}, h.takeLock)
	})
}

// acquire completes options, holds that lease for a random time, and then calls onEnd.
func (h *sessionHost) acquire(options clientcore.LeaseOptions, onEnd func()) {
	w := h.workload
	options.Holder, options.TTL = []byte(h.name), w.config.leaseTTL
	if w.drawBool(0.7) {
		options.Session = h.session
	}
	acquisition := h.client.session.Acquire(options, func(lease *clientcore.Lease, _ clientcore.Result) {
		if lease == nil {
			onEnd()
			return
		}
		hold := history.Hold{Key: string(options.Key), Token: lease.Token(), PermitCount: options.PermitCount, Start: w.now}
		lease.OnEnd = func(error) {
			hold.End = min(w.now, h.clock.toSimulationTime(lease.Deadline())) - w.recorder.clockJumpAllowance
			w.holds = append(w.holds, hold)
			w.counters.add("hosts.holds", 1)
			onEnd()
		}
		h.runAfter(w.drawDelay(w.config.leaseTTL), func() { h.giveUp(lease, options.Key) })
	})
	h.runAfter(w.drawDelay(2*w.config.leaseTTL), func() { acquisition.Cancel(errCancelled) })
}

// giveUp releases lease, or transfers it to a random host.
func (h *sessionHost) giveUp(lease *clientcore.Lease, key []byte) {
	w := h.workload
	if lease.IsShared() || w.drawBool(0.6) {
		lease.Release(w.config.callTimeout, func(clientcore.Result) {})
		return
	}
	successor := pick(w.random, w.hosts...)
	lease.Transfer([]byte(successor.name), w.config.callTimeout, func(clientcore.Result) {
		for range 2 {
			successor.runLater(w.config.leaseTTL/4, func() { successor.acquire(clientcore.LeaseOptions{Key: key, Claims: true}, func() {}) })
		}
	})
}

// finish heals the cluster, requires that every key ends once the hosts have stopped, and checks the holds.
func (w *hostWorkload) finish() {
	w.heal()
	w.isStopped = true
	keys := [][]byte{}
	for index := range hostLockCount {
		keys = append(keys, []byte(getHostLockKey(index)))
	}
	for _, h := range w.hosts {
		keys = append(keys, h.getSessionKey(), h.getMemberKey())
	}
	reader, deadline := w.addClient(), w.now+2*settleTimeout+20*w.config.leaseTTL
	for _, key := range keys {
		for !errors.Is(reader.call(&api.Request{Operation: api.Operation_OPERATION_GET, Key: key}, maxOutage).Err, clientcore.ErrNotFound) {
			w.require(w.now < deadline, "key %q remains after its hosts have stopped", key)
			w.runFor(w.config.leaseTTL / 4)
		}
	}
	err := history.CheckHolders(w.holds)
	w.require(err == nil, "%v", err)
}
