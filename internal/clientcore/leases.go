package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/leases"
)

// Lease is a held lease that renews itself until it ends.
type Lease = leases.Lease

// LeaseOptions describes a lease to acquire.
type LeaseOptions = leases.LeaseOptions

// Acquisition obtains a lease.
type Acquisition = leases.Acquisition

// ErrGrantEnded is part of the unknown outcome of an Acquisition that has left neither a lease nor a waiter.
var ErrGrantEnded = leases.ErrGrantEnded

// Acquire calls onDone once, with a valid Lease, an unrenewed grant or an error.
func (c *Core) Acquire(options LeaseOptions, onDone func(*Lease, Result)) *Acquisition {
	return c.leases.Acquire(options, onDone)
}

// DefaultWithdrawalTimeout applies if LeaseOptions.WithdrawalTimeout is 0.
const DefaultWithdrawalTimeout = leases.DefaultWithdrawalTimeout

// IsWithdrawing reports whether Close would abort a recent withdrawal of an Acquisition without a WithdrawalTimeout.
func (c *Core) IsWithdrawing() bool { return c.leases.IsWithdrawing() }

// GetLeaseValidity returns the time, from the first attempt of a renewal, for which the holder may rely on its lease.
func GetLeaseValidity(ttl time.Duration) time.Duration { return leases.GetLeaseValidity(ttl) }

// IsAutomaticRenewal reports whether call, which can be nil, is a handle's own. The Core keeps no success of such a call.
func IsAutomaticRenewal(call *Call) bool { return call != nil && call.IsAutomaticRenewal }
