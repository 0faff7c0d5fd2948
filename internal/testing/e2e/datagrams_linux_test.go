package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/security"
)

// readEveryNode reads enough keys under own/ to reach each owner.
func (u tenant) readEveryNode() error {
	for index := range 32 {
		if _, err := u.client.Get(u.cluster.ctx, fmt.Sprint("own/", index)); !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (u tenant) waitForSessions(expectedCount float64) {
	u.cluster.t.Helper()
	waitUntil(u.cluster.t, fmt.Sprint("the nodes had ", expectedCount, " sessions"), func() bool {
		return u.sumNodeMetric("datagram_sessions") == expectedCount
	})
}

func TestDatagramsHaveTheRightsOfTheirTicket(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	monitor, user := c.issue("monitor", "--role", "admin"), c.issue("user", "--role", "client", "--write", "own/")
	values := map[string]string{"own/small": "v", "own/medium": strings.Repeat("v", 5000), "own/large": strings.Repeat("v", 50000)}
	for key, value := range values {
		c.put(key, value)
	}
	check(t, c.client.Close())
	poller, err := client.NewPoller(2, 0)
	check(t, err)
	t.Cleanup(poller.Close)

	for _, config := range []client.Config{{TCPOnly: true}, {SingleConnection: true}, {}, {Poller: poller}} {
		config.Endpoints, config.TLS = c.ListEndpoints(), user.tlsConfig
		c.client = c.newClient(config)
		previousCount := monitor.sumNodeMetric("datagram_requests_total")
		for range 50 {
			expectDenial(t, "a write of another prefix", getError(c.client.Put(c.ctx, "other", nil)), "other")
		}
		for _, key := range []string{"own/small", "own/medium", "own/large", "own/large"} {
			c.expectValue(key, values[key])
		}
		if count := monitor.sumNodeMetric("datagram_requests_total") - previousCount; (config.TCPOnly || config.SingleConnection) != (count == 0) {
			t.Errorf("%v requests over UDP with TCPOnly %t and SingleConnection %t", count, config.TCPOnly, config.SingleConnection)
		}
		check(t, c.client.Close())
		monitor.waitForSessions(0)
	}
}

func TestTenantBeyondItsSessionsUsesTCP(t *testing.T) {
	t.Parallel()
	const maxCount = 3
	c := startSecureCluster(t, fmt.Sprint("--max-client-connections=", maxCount))
	monitor, heavy := c.issue("monitor", "--role", "admin"), c.issue("heavy", "--role", "admin")
	// A client that is past its first connection has a session with each node, unless that is refused.
	readTwice := func(u tenant) { check(t, errors.Join(u.readEveryNode(), u.readEveryNode())) }
	for range maxCount + 1 {
		readTwice(c.newTenant(heavy.directory, heavy.tlsConfig))
	}
	readTwice(monitor)
	monitor.waitForSessions(3 * (maxCount + 1))
}

func TestRestartsOfNodesAndControllersCostNoTicket(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	monitor, user := c.issue("monitor", "--role", "admin"), c.issue("user", "--role", "client", "--write", "own/")
	user.client = c.newClient(client.Config{Endpoints: []string{c.GetProcess("n1").ListenAddress}, TLS: user.tlsConfig})
	check(t, user.readEveryNode())
	countBefore := monitor.sumNodeMetric("tickets_issued_total")
	for _, ids := range [][]string{{"c1", "c2", "c3"}, {"n2", "n3"}} {
		c.Kill(ids...)
		c.restart(ids...)
		check(t, user.readEveryNode())
	}
	if count := monitor.sumNodeMetric("tickets_issued_total"); countBefore != 1 || count != 1 || monitor.sumNodeMetric("datagram_requests_total") == 0 {
		t.Errorf("%v tickets before the restarts and %v after them, expected 1, and requests over UDP", countBefore, count)
	}
}

func TestTicketEndsWithItsCertificate(t *testing.T) {
	t.Parallel()
	c := startSecureCluster(t)
	monitor, renewed := c.issue("monitor", "--role", "admin"), c.issue("a", "--role=admin")
	expiring, renewing := c.issue("b", "--role=admin", "--valid-for=6s"), c.issue("a", "--role=admin", "--valid-for=6s")
	check(t, errors.Join(expiring.readEveryNode(), renewing.readEveryNode()))
	for _, name := range []string{security.KeyFile, security.CertificateFile} {
		check(t, os.Rename(filepath.Join(renewed.directory, name), filepath.Join(renewing.directory, name)))
	}
	waitUntil(t, "the expired certificate was rejected", func() bool {
		check(t, renewing.readEveryNode())
		return errors.Is(expiring.readEveryNode(), client.ErrPermissionDenied)
	})
	time.Sleep(time.Second)
	previousCount := monitor.sumNodeMetric("datagram_requests_total")
	if check(t, renewing.readEveryNode()); monitor.sumNodeMetric("datagram_requests_total") == previousCount {
		t.Error("the client with the renewed certificate sent no request over UDP")
	}
}

func TestTicketEndsWithItsAuthority(t *testing.T) {
	t.Parallel()
	c, otherDirectory, identityDirectory := startSecureCluster(t), t.TempDir(), t.TempDir()
	authority, err := security.CreateAuthority(otherDirectory, time.Hour)
	check(t, err)
	check(t, authority.Issue(identityDirectory, security.Identity{Name: "other", Role: security.RoleAdmin}, nil, 30*time.Minute))
	trustAuthorities(t, identityDirectory, c.GetAuthorityDirectory())
	trustAuthorities(t, c.GetIdentityDirectory(security.RoleMember), c.GetAuthorityDirectory(), otherDirectory)
	time.Sleep(reloadTime)
	tlsConfig, err := client.LoadTLS(identityDirectory)
	check(t, err)
	user := c.newTenant(identityDirectory, tlsConfig)
	monitor, bystander := c.issue("monitor", "--role", "admin"), c.issue("bystander", "--role", "admin")
	check(t, errors.Join(user.readEveryNode(), bystander.readEveryNode()))
	trustAuthorities(t, c.GetIdentityDirectory(security.RoleMember), c.GetAuthorityDirectory())
	waitUntil(t, "the ticket was refused", func() bool { return errors.Is(user.readEveryNode(), client.ErrPermissionDenied) })
	waitUntil(t, "the withdrawal of the cluster key replaced the other ticket", func() bool {
		check(t, bystander.readEveryNode())
		return monitor.sumNodeMetric("tickets_issued_total") > 2
	})
}

func TestLeasesSurviveWhileUDPIsBlocked(t *testing.T) {
	t.Parallel()
	f, config := &firewall{t: t}, localcluster.Config{Layout: localcluster.GetDefaultLayout()}
	config.UsesTLS, config.Advertise = true, f.addProcess
	c := startClusterWithConfig(t, config)
	user := c.issue("user", "--role=admin")
	var leases []*client.Lease
	for phase, isBlocking := range []bool{false, true, false} {
		f.isBlocking.Store(isBlocking)
		returnedCount := f.returnedCount.Load()
		worker := c.newClient(client.Config{Endpoints: f.nodeAddresses, TLS: user.tlsConfig})
		for index := range 15 {
			lease, err := worker.Lock(c.ctx, fmt.Sprint("lease/", phase, "/", index), client.LeaseOptions{TTL: 8 * time.Second})
			check(t, err)
			leases = append(leases, lease)
		}
		// Only a renewal that is sent in this phase can move a deadline that far.
		threshold := time.Now().Add(8 * time.Second)
		for _, lease := range leases {
			waitUntil(t, "the lease was renewed", func() bool { return lease.Err() != nil || lease.Deadline().After(threshold) })
			check(t, lease.Err())
		}
		if hasReturned := f.returnedCount.Load() > returnedCount+10; hasReturned == isBlocking {
			t.Errorf("in phase %d with isBlocking %t, hasReturned is %t", phase, isBlocking, hasReturned)
		}
	}
	if user.sumNodeMetric("joined_connections_total") == 0 {
		t.Error("no connection was opened by a join")
	}
}
