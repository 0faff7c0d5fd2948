//go:build !race

package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	attachedKey = hostPrefix + "job"
	// attachedKeyTimeout is the documented bound on the time for which a key outlasts its session.
	attachedKeyTimeout = 15 * time.Second
)

// requireLease runs the simulation until c holds the lease of key.
func (c *client) requireLease(key string, options clientcore.LeaseOptions) (lease *clientcore.Lease) {
	options.Key, options.Holder = []byte(key), []byte(c.name)
	c.run(func() {
		c.session.Acquire(options, func(acquired *clientcore.Lease, _ clientcore.Result) { lease = acquired })
	})
	c.simulation.waitUntil(maxOutage, "the lease of "+key, func() bool { return lease != nil })
	return lease
}

func (c *client) requireSession(key string, ttl time.Duration) *clientcore.Lease {
	return c.requireLease(key, clientcore.LeaseOptions{TTL: ttl, IsSession: true})
}

func (c *client) closeSession(session *clientcore.Lease) {
	var result clientcore.Result
	c.run(func() { session.Release(maxOutage, func(released clientcore.Result) { result = released }) })
	c.simulation.waitUntil(maxOutage, "the end of the session", func() bool { return result.Response != nil })
	c.simulation.require(result.Err == nil, "the release of the session has failed: %v", result.Err)
}

// isFreedWithin reports whether key has no record after at most timeout.
func (s *simulation) isFreedWithin(key string, timeout time.Duration) bool {
	reader := s.addClient()
	for deadline := s.now + timeout; s.now < deadline; s.runFor(time.Second) {
		if errors.Is(s.requireAnswer(reader, newGetRequest(key)).Err, clientcore.ErrNotFound) {
			return true
		}
	}
	return false
}

// findHostKey returns the first key with hostPrefix and name that isMatch accepts.
func (s *simulation) findHostKey(name string, isMatch func(key string) bool) string {
	for index := 0; ; index++ {
		s.require(index < 10_000, "no key %q matches", name)
		if key := fmt.Sprint(hostPrefix, name, index); isMatch(key) {
			return key
		}
	}
}

// loseAttachedGrant cuts a client off for outage when the grant of its lock is in transit.
// It passes report the failure if the key then stays held without a handle.
func loseAttachedGrant(t *testing.T, report func(string, ...any), outage time.Duration, waits bool) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.clientCount = 0
		s.startCluster()
		c := s.addClient()
		session := c.requireSession(hostPrefix+"session", 10*time.Minute)
		var healedAt time.Duration // The session's first renewal is not due yet, so the next token is that of the grant.
		c.dropsResponse = func(_ *machine, response *api.Response) bool {
			if healedAt == 0 && response.Token != 0 {
				healedAt = s.now + outage
			}
			return s.now < healedAt
		}
		c.dropsRequest = func(*api.Request) bool { return s.now < healedAt }
		var lease *clientcore.Lease
		c.run(func() {
			options := clientcore.LeaseOptions{Key: []byte(attachedKey), Holder: []byte(c.name), TTL: s.config.leaseTTL, Session: session, Waits: waits}
			c.session.Acquire(options, func(acquired *clientcore.Lease, _ clientcore.Result) { lease = acquired })
		})
		s.waitUntil(maxOutage, "the grant", func() bool { return healedAt != 0 })
		s.runFor(outage + maxOutage)
		if lease == nil && session.Err() == nil && !s.isFreedWithin(attachedKey, attachedKeyTimeout) && lease == nil {
			report("the key is held without a handle %v after an outage of %v", s.now-healedAt, outage)
		}
	})
}

func TestAttachedLockSurvivesAShortOutage(t *testing.T) {
	loseAttachedGrant(t, t.Errorf, 5*time.Second, true)
}

func TestAttachedLockHasAHandleOrIsFreeAfterALongOutage(t *testing.T) {
	t.Parallel()
	for name, waits := range map[string]bool{"Lock": true, "TryLock": false} {
		t.Run(name, func(t *testing.T) {
			loseAttachedGrant(t, t.Errorf, 40*time.Second, waits)
		})
	}
}

func TestAttachedLockIsFreedAfterAFailedReleaseByToken(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.clientCount = 0
		s.startCluster()
		c := s.addClient()
		session := c.requireSession(hostPrefix+"session", time.Minute)
		lease := c.requireLease(attachedKey, clientcore.LeaseOptions{TTL: s.config.leaseTTL, Session: session})
		healedAt := s.now + 3*time.Second
		c.dropsRequest = func(*api.Request) bool { return s.now < healedAt }
		release := &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: []byte(attachedKey), Token: lease.Token()}
		s.require(c.call(release, time.Second).Err != nil, "the release has succeeded in a cut")
		if !s.isFreedWithin(attachedKey, 2*s.config.leaseTTL) && lease.Err() != nil && session.Err() == nil {
			t.Errorf("the key is held %v after the cut, although its handle has ended with %q", s.now-healedAt, lease.Err())
		}
	})
}

func TestEndedSessionFreesItsKeyAcrossACutLink(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.clientCount, s.config.nodeCount, s.config.partitionCount = 0, 6, 2
		s.startCluster()
		keyOwner := s.getOwner(s.locateKey(attachedKey))
		sessionKey := s.findHostKey("session", func(key string) bool { return !slices.Contains(s.getMembers(s.locateKey(key)), keyOwner) })
		c := s.addClient()
		session := c.requireSession(sessionKey, 4*time.Second)
		c.requireLease(attachedKey, clientcore.LeaseOptions{TTL: s.config.leaseTTL, Session: session})
		s.cutLinks([]*endpoint{&keyOwner.endpoint}, []*endpoint{&s.getOwner(s.locateKey(sessionKey)).endpoint}, indefinitely)
		c.closeSession(session)
		if !s.isFreedWithin(attachedKey, 2*attachedKeyTimeout) {
			t.Errorf("the key is held %v after the end of its session, expected at most %v", 2*attachedKeyTimeout, attachedKeyTimeout)
		}
	})
}

func TestEndedSessionFreesItsKeyAfterASplitAndAMove(t *testing.T) {
	const liveSessionCount = 50
	t.Parallel()
	// About one seed in seven refreshes the map by chance.
	runSeeds(t, Scenario{run: func(s *simulation) {
		s.config.clientCount, s.config.nodeCount, s.config.partitionCount, s.config.policy.MaxSharedPartitions = 0, 6, 2, 1
		s.startCluster()
		parent, keyPartition := s.getTarget(), s.locateKey(attachedKey).Partition
		halves := routing.Partition(parent.Partition).Children()
		findKey := func(name string, partition routing.Partition) string {
			hashes := routing.Layout(s.config.partitionCount).Range(partition)
			return s.findHostKey(name, func(key string) bool { return hashes.Contains(routing.HashKey([]byte(key))) })
		}
		if keyPartition == parent.Partition {
			keyPartition ^= 1
		}
		jobKey := findKey("job", routing.Partition(keyPartition))
		s.require(!slices.Contains(s.getMembers(parent), s.getOwner(s.locateKey(jobKey))), "the key's owner has a copy of the sessions")
		c := s.addClient()
		options := clientcore.LeaseOptions{TTL: s.config.leaseTTL}
		for index := range liveSessionCount {
			options.Session = c.requireSession(findKey(fmt.Sprint("live", index, "-"), halves[0]), 2*time.Second)
			c.requireLease(findKey(fmt.Sprint("job", index, "-"), routing.Partition(keyPartition)), options)
			s.runFor(2 * time.Second / liveSessionCount)
		}
		sessionKey := findKey("ended", halves[1])
		options.Session = c.requireSession(sessionKey, 20*time.Second)
		c.requireLease(jobKey, options)
		// A query of the client would refresh the map of the key's owner.
		s.cutLinks([]*endpoint{&c.endpoint}, getEndpoints(s.getMembers(s.locateKey(jobKey))), indefinitely)
		s.runFor(2 * time.Second)
		s.splitTarget()
		s.waitUntilHealthy()
		successor := s.getMembers(s.locateKey(sessionKey))[1]
		s.requestChange(wire.NewMoveRequest(uint64(halves[1]), successor.name))
		s.waitUntil(maxOutage, "the move", func() bool { return s.getOwner(s.locateKey(sessionKey)) == successor })
		c.closeSession(options.Session)
		s.runFor(2 * attachedKeyTimeout)
		if s.requireAnswer(s.addClient(), newGetRequest(jobKey)).Err == nil {
			t.Errorf("the key is held %v after the end of its session, expected at most %v", 2*attachedKeyTimeout, attachedKeyTimeout)
		}
	}}, cmp.Or(*seedCount, 4))
}

func TestSessionClosedAfterAChangeOfOwnerFreesItsKeyAtOnce(t *testing.T) {
	t.Parallel()
	for name, changeOwner := range map[string]func(s *simulation, sessionKey string){
		"move": func(s *simulation, sessionKey string) {
			info := s.locateKey(sessionKey)
			members := s.getMembers(info)
			successor := members[slices.IndexFunc(members, func(member *machine) bool { return member != s.getOwner(info) })]
			s.requestChange(wire.NewMoveRequest(info.Partition, successor.name))
			s.waitUntil(maxOutage, "the move", func() bool { return s.getOwner(s.locateKey(sessionKey)) == successor })
		},
		"failover": func(s *simulation, sessionKey string) {
			owner := s.getOwner(s.locateKey(sessionKey))
			owner.kill(indefinitely)
			s.waitUntil(maxOutage, "the failover", func() bool { return s.getOwner(s.locateKey(sessionKey)) != owner })
		},
		"split": func(s *simulation, _ string) { s.splitTarget() },
	} {
		for _, maxSharedPartitions := range []int{1, 2048} {
			t.Run(fmt.Sprint(name, "/", maxSharedPartitions), func(t *testing.T) {
				runWithTwoSeeds(t, func(s *simulation) {
					s.config.policy.MaxSharedPartitions = maxSharedPartitions
					s.closeSessionAfterChange(changeOwner)
				})
			})
		}
	}
}

// closeSessionAfterChange requires that a session which is closed just after changeOwner frees its key within a second.
func (s *simulation) closeSessionAfterChange(changeOwner func(s *simulation, sessionKey string)) {
	s.config.clientCount, s.config.nodeCount, s.config.partitionCount = 0, 6, 2
	s.startCluster()
	sessionKey := s.findHostKey("session", func(key string) bool { return s.locateKey(key).Partition == s.getTarget().Partition })
	jobKey := s.findHostKey("job", func(key string) bool { return s.locateKey(key).Partition != s.getTarget().Partition })
	c := s.addClient()
	session := c.requireSession(sessionKey, time.Minute)
	c.requireLease(jobKey, clientcore.LeaseOptions{TTL: s.config.leaseTTL, Session: session})
	// A query of the client would refresh the map of the key's owner.
	s.cutLinks([]*endpoint{&c.endpoint}, getEndpoints(s.getMembers(s.locateKey(jobKey))), indefinitely)
	s.runFor(2 * time.Second)
	changeOwner(s, sessionKey)
	c.closeSession(session)
	s.runFor(time.Second)
	s.require(errors.Is(s.requireAnswer(s.addClient(), newGetRequest(jobKey)).Err, clientcore.ErrNotFound), "the key is held 1 s after the end of its session")
}
