package formatcompat

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// version4Fixture was written with TLS, so its outcomes and revocations belong to the identity adminName.
	version4Fixture = "format-4"
	adminName       = "operator"
	// delayedPartition ends with a lease delay of storedLeaseDelay. Its version jumps drop its lease history.
	delayedPartition = 5
	storedLeaseDelay = 23*time.Hour + 30*time.Minute
	// attachedKeyCount spreads a session's leases over the partitions.
	attachedKeyCount = 4
)

// enableTLSAndZones issues new certificates, because a fixture holds none: they would expire.
func (c *cluster) enableTLSAndZones() {
	directory := c.t.TempDir()
	authority, err := security.CreateAuthority(filepath.Join(directory, "ca"), 2*time.Hour)
	check(c.t, err)
	memberDirectory, adminDirectory := filepath.Join(directory, "member"), filepath.Join(directory, adminName)
	check(c.t, authority.Issue(memberDirectory, security.Identity{Name: "member", Role: security.RoleMember}, []string{"127.0.0.1"}, time.Hour))
	check(c.t, authority.Issue(adminDirectory, security.Identity{Name: adminName, Role: security.RoleAdmin}, nil, time.Hour))
	c.memberSecurity, err = daemon.LoadSecurity(memberDirectory, c.logger)
	check(c.t, err)
	c.adminTLS, err = client.LoadTLS(adminDirectory)
	check(c.t, err)
	c.hasZones = true
}

func (c *cluster) shortenLeaseDelay(delay time.Duration) {
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_SHORTEN_LEASE_DELAY, Partition: delayedPartition, LeaseDelayMs: new(uint64(delay.Milliseconds())),
	})
	check(c.t, err)
}

// writeVersion4Forms stores a session with its attachments, transfers, a reservation, shared keys, and changes of the namespace.
func (c *cluster) writeVersion4Forms(generation string) {
	acquire := func(name, holder string, options ...client.Option) client.Result {
		return c.execute(client.OpAcquire(generation+"/"+name, holder, api.MaxTTL, []byte(holder), options...))
	}
	inSession, err := c.client.FindSession(c.ctx, generation+"/session", acquire("session", "host", client.AsSession()).Token)
	check(c.t, err)
	for index := range attachedKeyCount {
		acquire(fmt.Sprint("attached/", index), "host", inSession)
	}
	c.execute(client.OpPut(generation+"/attached/plain", []byte("address"), inSession))

	for _, name := range []string{"offered", "claimed"} {
		c.execute(client.OpTransfer(generation+"/"+name, acquire(name, "predecessor").Token, "successor"))
	}
	c.execute(client.OpClaim(generation+"/claimed", "successor"))

	acquire("reservation", "holder")
	c.execute(client.OpRevoke(generation + "/reservation"))

	acquire("semaphore", "first", client.WithPermits(3))
	acquire("semaphore", "attached", client.WithPermits(3), inSession)
	revoked := acquire("semaphore", "revoked", client.WithPermits(3))
	c.execute(client.OpRevoke(generation+"/semaphore", client.WithToken(revoked.Token)))

	acquire("shared", "first", client.WithPermits(api.SharedPermitCount))
	acquire("shared", "second", client.WithPermits(api.SharedPermitCount))
	c.enqueueWaiter(generation + "/shared")

	c.writeNamespace(generation)
}

// version4State holds what a list of the records does not show.
type version4State struct {
	// Leases holds the lease history of some keys, which includes the holders of a shared one.
	Leases    map[string][]client.LeaseInfo
	Namespace namespaceState
}

func (c *cluster) readVersion4State() version4State {
	state := version4State{Leases: map[string][]client.LeaseInfo{}, Namespace: readNamespace(c.t, c.client)}
	for _, generation := range listGenerations() {
		for _, name := range []string{"semaphore", "shared", "offered", "claimed", "reservation"} {
			key := generation + "/" + name
			history, err := c.client.GetLeaseHistory(c.ctx, key)
			check(c.t, err)
			for _, lease := range history.Leases {
				lease.Remaining, lease.Age = 0, 0
				lease.AcquiredAt, lease.EndedAt = lease.AcquiredAt.UTC(), lease.EndedAt.UTC()
				state.Leases[key] = append(state.Leases[key], lease)
			}
		}
	}
	return state
}

func readStoredState(t *testing.T, directory string) (state version4State) {
	readJSON(t, filepath.Join(directory, stateFile), &state)
	return state
}

func expectSameJSON(t *testing.T, subject string, actual, expected any) {
	t.Helper()
	if actual, expected := encodeJSON(t, actual), encodeJSON(t, expected); !bytes.Equal(actual, expected) {
		t.Errorf("%s: %s, expected %s", subject, actual, expected)
	}
}

// checkVersion4Forms compares the stored state, and then continues to use each form. It ends the lease delay.
func (c *cluster) checkVersion4Forms() {
	state := c.readVersion4State()
	expectSameJSON(c.t, "state", state, readStoredState(c.t, c.directory))
	c.checkLeaseDelay()
	c.shortenLeaseDelay(0)
	for _, generation := range listGenerations() {
		prefix := generation + "/"
		if ended := state.Leases[prefix+"reservation"]; len(ended) != 1 || ended[0].RevokedBy != adminName {
			c.t.Errorf("%s: lease history %+v, expected one revocation by %q", generation, ended, adminName)
		}
		// A revoked lease still occupies the key, or the third permit.
		c.expectHeld(client.OpAcquire(prefix+"reservation", "next", time.Minute, nil))
		c.expectHeld(client.OpAcquire(prefix+"semaphore", "next", time.Minute, nil, client.WithPermits(3)))

		c.execute(client.OpClaim(prefix+"offered", "successor"))
		for _, reader := range state.Leases[prefix+"shared"] {
			c.execute(client.OpRelease(prefix+"shared", reader.Token))
		}
		if next := c.execute(client.OpGet(prefix + "shared")); next.Holder != "waiter" {
			c.t.Errorf("%+v after the release of its readers, expected the waiter", next.Record)
		}
		c.checkSessionEnd(prefix)
	}
	c.checkDeletedNamespace()
}

// checkLeaseDelay waits for the status to show the hours of storedLeaseDelay.
func (c *cluster) checkLeaseDelay() {
	c.waitForStatus(func(status *wire.ClusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem *wire.Problem) bool {
			return problem.Code == "lease_delay" && strings.Contains(problem.Description, "for another 23h")
		})
	})
}

func (c *cluster) expectHeld(acquisition client.Operation) {
	c.t.Helper()
	if result, err := c.client.Execute(c.ctx, acquisition); !errors.Is(err, client.ErrLeaseHeld) {
		c.t.Errorf("acquisition %+v has error %v, expected %v", result.Record, err, client.ErrLeaseHeld)
	}
}

// checkSessionEnd releases the session under prefix, and waits until its keys and its permit have ended.
func (c *cluster) checkSessionEnd(prefix string) {
	c.execute(client.OpRelease(prefix+"session", c.execute(client.OpGet(prefix+"session")).Token))
	c.waitUntil(func() bool {
		isAttached := func(record client.Record) bool { return record.Session == prefix+"session" }
		return !slices.ContainsFunc(listRecords(c.t, c.client), isAttached) &&
			c.execute(client.OpGet(prefix+"semaphore")).Sharing.HolderCount == 2
	})
}

// getRestoredRecords returns what a backup keeps of records: every lease as an ordinary one, and no attached plain key or shared key.
func getRestoredRecords(records []client.Record) (restored []client.Record) {
	for _, record := range records {
		if record.Token != 0 || record.Session == "" && record.Sharing.HolderCount == 0 {
			record.Session, record.IsSession, record.IsOffered = "", false, false
			restored = append(restored, record)
		}
	}
	return restored
}
