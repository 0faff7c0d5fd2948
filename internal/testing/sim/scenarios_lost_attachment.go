package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/sessions"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// sessionRevoker implements sessions.Cluster. Each of its calls has timeout.
type sessionRevoker struct {
	client  *client
	timeout time.Duration
}

func (r sessionRevoker) VisitPartitions(visit fanout.Visitor) error {
	var partitions []uint64
	for _, info := range r.client.simulation.observer.partitions.List() {
		partitions = append(partitions, info.Partition)
	}
	for _, partition := range partitions {
		if err := visit(func(request *api.Request) (*api.Response, error) {
			request.Partition = partition
			result := r.client.call(request, r.timeout)
			return result.Response, result.Err
		}); err != nil {
			return err
		}
	}
	return nil
}

func (r sessionRevoker) RevokeLeases(leases []*api.Record) (errs []error) {
	for _, lease := range leases {
		revocation := &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: lease.Key, Token: lease.Token}
		errs = append(errs, r.client.call(revocation, r.timeout).Err)
	}
	return errs
}

const lostAttachmentTTL = 6 * time.Second

// lostAttachment has a lease in one partition, its session in another, and a contender for that lease.
// Like a script, the holder relies on both for a TTL after each successful renewal, even after a gap.
type lostAttachment struct {
	*simulation
	jobKey, sessionKey     string
	holder, contender      *client
	token                  uint64
	reliesUntil, regranted time.Duration
}

// runLostAttachment loses an attached lease. The partition of its session serves, is cut off, or is lost too.
// Its disks then return, perhaps after a rollback of the controller, or its own loss is accepted.
func runLostAttachment(s *simulation) {
	s.config.partitionCount, s.config.nodeCount, s.config.clientCount = 2, 6, 0
	s.startCluster()
	l := &lostAttachment{simulation: s, holder: s.addClient(), contender: s.addClient()}
	l.attachLease()
	jobNodes, sessionNodes := s.getMembers(s.locateKey(l.jobKey)), s.getMembers(s.locateKey(l.sessionKey))
	s.require(!slices.ContainsFunc(jobNodes, func(m *machine) bool { return slices.Contains(sessionNodes, m) }), "the partitions share a node")
	recoverSession := pick(s.random,
		func([]*machine) func() { return func() {} }, l.isolateNodes, l.removeDisks, l.removeDisks, l.loseTwoDisks)(sessionNodes)
	for _, m := range jobNodes {
		m.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	}
	s.runFor(2 * time.Second)
	s.backUpControllers()
	s.restartLostPartition(l.jobKey, lostAttachmentTTL)
	l.contend()

	operator := sessionRevoker{s.addClient(), time.Second}
	if s.drawBool(0.5) {
		_, _ = sessions.RevokeAll(operator) // It fails unless the session's partition serves.
	}
	for range s.drawInt(0, 3) {
		s.runFor(s.drawDelay(lostAttachmentTTL / 2))
		pick(s.random, jobNodes...).cutPower(time.Second)
	}
	s.runFor(s.drawDelay(lostAttachmentTTL))
	recoverSession()
	s.runFor(s.drawDelay(lostAttachmentTTL))
	s.waitUntil(settleTimeout, "the revocation of all sessions", func() bool {
		_, err := sessions.RevokeAll(operator)
		return err == nil
	})
	s.waitUntil(2*lostAttachmentTTL+maxOutage, "the end of the lease delay", func() bool { return l.regranted != 0 })
	s.runFor(lostAttachmentTTL)
	s.recorder = newRecorder(s)
}

func (l *lostAttachment) attachLease() {
	for index := 0; l.sessionKey == ""; index++ {
		if key := fmt.Sprint(hostPrefix, index); index == 0 {
			l.jobKey = key
		} else if l.locateKey(key).Partition != l.locateKey(l.jobKey).Partition {
			l.sessionKey = key
		}
	}
	session := l.requireAnswer(l.holder, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(l.sessionKey), TtlMs: uint32(lostAttachmentTTL.Milliseconds()), IsSession: true,
	}).Response
	result := l.requireAnswer(l.holder, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(l.jobKey),
		SessionKey: []byte(l.sessionKey), SessionToken: session.Token, SessionProof: session.SessionProof,
	})
	l.require(result.Err == nil, "the attachment failed: %v", result.Err)
	l.token = session.Token
	l.renewSession()
	l.runFor(time.Second)
}

func (l *lostAttachment) renewSession() {
	l.holder.runAfter(l.drawDelay(300*time.Millisecond), func() {
		deadline := l.now + lostAttachmentTTL*99/100 // A holder allows 1% for the drift of clocks.
		renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(l.sessionKey), Token: l.token}
		l.holder.session.Do(renewal, time.Second, func(result clientcore.Result) {
			if result.Err == nil {
				l.reliesUntil = deadline
				l.requireOneHolder()
			}
			if !errors.Is(result.Err, clientcore.ErrLeaseLost) {
				l.renewSession()
			}
		})
	})
}

func (l *lostAttachment) contend() {
	l.contender.runAfter(l.drawDelay(300*time.Millisecond), func() {
		acquisition := &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte(l.jobKey), TtlMs: 1000}
		l.contender.session.Do(acquisition, time.Second, func(result clientcore.Result) {
			if result.Err != nil {
				l.contend()
				return
			}
			l.regranted = l.now
			l.requireOneHolder()
		})
	})
}

func (l *lostAttachment) requireOneHolder() {
	l.require(l.regranted == 0 || l.regranted >= l.reliesUntil,
		"two holders: token %d of the session is valid until %v, and its lost lease was granted again at %v", l.token, l.reliesUntil, l.regranted)
}

// The following methods make the partition on nodes unavailable, and return a function that makes it serve again.

func (l *lostAttachment) isolateNodes(nodes []*machine) func() {
	isolate := func(duration time.Duration) {
		for _, m := range nodes {
			l.isolate(&m.endpoint, duration)
		}
	}
	isolate(indefinitely)
	return func() { isolate(0) }
}

func (l *lostAttachment) removeDisks(nodes []*machine) func() {
	for _, m := range nodes {
		m.kill(time.Millisecond)
		m.takeBackup()
		m.replaceDisk(vfs.NewMemory(l.random), time.Millisecond)
	}
	return func() {
		rollsBack := l.drawBool(0.5)
		if rollsBack {
			l.rollBackControllers(listMembers(l.controllers), l.drawBool(0.5))
		}
		for _, m := range nodes {
			m.restoreBackup(time.Millisecond)
		}
		if rollsBack {
			l.endRollbacks()
		}
	}
}

func (l *lostAttachment) loseTwoDisks(nodes []*machine) func() {
	nodes[0].cutPower(time.Millisecond)
	for _, m := range nodes[1:] {
		m.replaceDisk(vfs.NewMemory(l.random), time.Millisecond)
	}
	return func() { l.restartLostPartition(l.sessionKey, lostAttachmentTTL) }
}
