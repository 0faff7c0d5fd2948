package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// leasePageSize is large, because a list of all leases is long and each page costs a request to every partition.
const leasePageSize = 10_000

// LeaseState tells whether a lease is held, or why it ended.
type LeaseState string

// The states of a lease.
const (
	LeaseHeld     LeaseState = "held"
	LeaseReleased LeaseState = "released"
	LeaseExpired  LeaseState = "expired"
	LeaseRevoked  LeaseState = "revoked"
)

// LeaseInfo describes a lease to an observer. A holder must use Lease.Deadline or GetLeaseValidity instead.
type LeaseInfo struct {
	Record
	State LeaseState
	// Remaining is the time after which the lease expires unless it is renewed. An outage does not count toward it.
	// It is 0 for a lease that ends with its Session.
	Remaining time.Duration
	// AcquiredAt and EndedAt come from the owners' wall clocks, and are zero if unknown.
	// AcquiredAt is rounded down to a second.
	AcquiredAt, EndedAt time.Time
	// Age is the time from AcquiredAt until EndedAt, or until now. It is 0 if AcquiredAt is zero.
	Age time.Duration
	// Epoch is as in Result. Only GetLease sets it.
	Epoch uint64
}

func newLeaseInfo(record Record, state LeaseState, times *api.LeaseTimes) LeaseInfo {
	return LeaseInfo{
		Record: record, State: state,
		Remaining:  time.Duration(times.GetRemainingMs()) * time.Millisecond,
		Age:        time.Duration(times.GetAgeMs()) * time.Millisecond,
		AcquiredAt: decodeUnixTime(times.GetAcquiredAtMs()), EndedAt: decodeUnixTime(times.GetEndedAtMs()),
	}
}

func decodeUnixTime(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds).UTC()
}

// GetLease returns the lease on key, or ErrNotFound if the key is absent or holds a plain value.
// For a shared key it has only Sharing; GetLeaseHistory returns the holders.
func (c *Client) GetLease(ctx context.Context, key string) (LeaseInfo, error) {
	request := &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key), WithLeaseTimes: true}
	response, err := c.Do(ctx, request)
	if err != nil {
		return LeaseInfo{}, err
	}
	if response.Token == 0 && response.HolderCount == 0 {
		return LeaseInfo{}, fmt.Errorf("lease %w: the key holds a plain value", ErrNotFound)
	}
	info := newLeaseInfo(newResult(key, response, "").Record, LeaseHeld, response.LeaseTimes)
	info.Epoch = response.Epoch
	return info, nil
}

// LeaseHistory is the answer to GetLeaseHistory.
type LeaseHistory struct {
	// Leases holds the current lease, if there is one, and then the ended ones, newest first. They have no values.
	Leases []LeaseInfo
	// IsComplete is false if earlier leases may have existed.
	IsComplete bool
}

// GetLeaseHistory returns the recent leases of key with no gap, up to api.MaxLeaseHistoryLength ended ones.
func (c *Client) GetLeaseHistory(ctx context.Context, key string) (LeaseHistory, error) {
	response, err := c.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LEASE_HISTORY, Key: []byte(key)})
	if err != nil {
		return LeaseHistory{}, err
	}
	return NewLeaseHistory(response), nil
}

// NewLeaseHistory converts the response that Do has returned for LEASE_HISTORY.
func NewLeaseHistory(response *api.Response) LeaseHistory {
	history := LeaseHistory{IsComplete: !response.HasMore}
	for _, event := range response.Events {
		info := newLeaseInfo(NewRecord(event.Record), getLeaseState(event), event.Record.GetLeaseTimes())
		history.Leases = append(history.Leases, info)
	}
	return history
}

func getLeaseState(event *api.Event) LeaseState {
	switch {
	case event.IsRevocation:
		return LeaseRevoked
	case event.Type == EventRelease:
		return LeaseReleased
	case event.Type == EventExpire:
		return LeaseExpired
	default:
		return LeaseHeld
	}
}

// ListLeases yields the leases whose keys start with prefix, in key order. If holder is not empty, it yields only
// that holder's. The result is not a snapshot, as with List. An error ends the sequence.
func (c *Client) ListLeases(
	ctx context.Context, prefix, holder string, options ListOptions,
) iter.Seq2[LeaseInfo, error] {
	return c.listLeases(ctx, prefix, options, clientcore.ListOptions{Kind: api.ListKind_LIST_KIND_LEASES, Holder: []byte(holder)})
}

func (c *Client) listLeases(ctx context.Context, prefix string, options ListOptions, filter clientcore.ListOptions,
) iter.Seq2[LeaseInfo, error] {
	filter.PageSize = leasePageSize
	start := func() *Lister { return c.newLister(prefix, options, filter) }
	return iterateList(ctx, start, func(record *api.Record) LeaseInfo {
		return newLeaseInfo(NewRecord(record), LeaseHeld, record.LeaseTimes)
	})
}
