// Package sessions ends the sessions of a cluster after an accepted loss.
//
// That loss can include attached leases, on which their holders rely for as long as their sessions last. So the partition
// suspends its lease delay until RevokeAll has ended them. See journal/sessions-and-accepted-loss.md and spec/session.pml.
package sessions

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/routing"
)

// Cluster is a client with the administrator role.
type Cluster interface {
	// VisitPartitions is as in package fanout.
	VisitPartitions(visit fanout.Visitor) error
	// RevokeLeases revokes the key and token of each of leases, and returns an error or nil for each.
	RevokeLeases(leases []*api.Record) []error
}

// RevokeAll revokes every session, and then starts the lease delay of each loss that was accepted before the call.
// It returns the number of revoked sessions, also with an error. That matches ErrUnknown if any write may have applied.
func RevokeAll(cluster Cluster) (count int, err error) {
	r := &revocation{cluster: cluster, versions: map[routing.Partition]uint64{}}
	for _, visit := range []fanout.Visitor{r.readVersion, r.revokeSessions, r.startLeaseDelay} {
		if err = cluster.VisitPartitions(visit); err != nil {
			break
		}
	}
	return int(r.count.Load()), r.writes.ClassifyError(err)
}

type revocation struct {
	cluster Cluster
	count   atomic.Int64
	writes  fanout.WriteTracker
	// versions holds the version of each partition before the first session was listed. mutex guards its writes.
	versions map[routing.Partition]uint64
	mutex    sync.Mutex
}

// probePartition returns the partition of send, and its version.
func probePartition(send fanout.Sender) (routing.Partition, uint64, error) {
	request := &api.Request{Operation: api.Operation_OPERATION_PROBE}
	response, err := send(request)
	return routing.Partition(request.Partition), response.GetCommitVersion(), err
}

func (r *revocation) readVersion(send fanout.Sender) error {
	partition, version, err := probePartition(send)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.versions[partition] = version
	return err
}

func (r *revocation) revokeSessions(send fanout.Sender) (err error) {
	for page := (&api.Response{HasMore: true}); page.HasMore; {
		page, err = send(&api.Request{
			Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SESSIONS, KeysOnly: true, StartAfter: page.NextStartAfter,
		})
		if err != nil {
			return err
		}
		for _, leaseErr := range r.cluster.RevokeLeases(page.Records) {
			if r.writes.RecordResult(leaseErr); leaseErr == nil {
				r.count.Add(1)
			} else if !errors.Is(leaseErr, clientcore.ErrLeaseLost) && !errors.Is(leaseErr, clientcore.ErrNotFound) {
				err = cmp.Or(err, leaseErr)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *revocation) startLeaseDelay(send fanout.Sender) error {
	partition, _, err := probePartition(send)
	if err != nil {
		return err
	}
	request := &api.Request{Operation: api.Operation_OPERATION_START_LEASE_DELAY}
	for ; partition != 0; partition = partition.Parent() { // The children of a split continue its versions.
		request.AfterVersion = max(request.AfterVersion, r.versions[partition])
	}
	_, err = send(request)
	r.writes.RecordResult(err)
	return err
}
