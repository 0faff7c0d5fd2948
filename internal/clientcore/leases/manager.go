// Package leases acquires leases and locks, renews them, and ends a handle as soon as any answer shows its loss.
// It sends requests only through a calls.Caller.
package leases

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// Owners tells which node serves a key.
type Owners interface {
	// FindOwner returns the owner of the partition that contains hash, or nil if that is not known.
	FindOwner(hash uint64) *pool.Peer
	// GetIsolationEnd returns the last time at which a response has ended the silence of all nodes, or 0.
	GetIsolationEnd() time.Duration
}

// Manager holds the leases and lock waiters of one client. It implements calls.Observer.
type Manager struct {
	// OrdersWrites gives is_ordered to the values, releases and transfers of handles.
	OrdersWrites bool

	scheduler *scheduler.Scheduler
	calls     calls.Caller
	owners    Owners
	leases    leaseIndex
	// orphans holds the attached leases whose handles have ended, and which may still exist.
	orphans map[leaseID]*orphan
	// releaseCounts counts the unfinished calls that can free each lease.
	releaseCounts map[releaseID]int
	// resumptions holds the unfinished Acquisitions that have LeaseOptions.Token, by their key.
	resumptions map[string][]*Acquisition
	// withdrawals holds the time until which each unfinished withdrawal delays the client's close.
	withdrawals map[*Acquisition]time.Duration
	// endedRenewals wait for RecycleRenewals.
	endedRenewals []*renewalCall
}

// New returns a Manager, which must observe all calls of caller.
func New(scheduler *scheduler.Scheduler, caller calls.Caller, owners Owners) *Manager {
	return &Manager{
		scheduler: scheduler, calls: caller, owners: owners,
		leases: leaseIndex{}, orphans: map[leaseID]*orphan{}, withdrawals: map[*Acquisition]time.Duration{},
		releaseCounts: map[releaseID]int{}, resumptions: map[string][]*Acquisition{},
	}
}

// CountKeys returns the number of keys that have a live handle.
func (m *Manager) CountKeys() int { return len(m.leases) }

// IsWithdrawing reports whether a close would abort a recent withdrawal of an Acquisition without a WithdrawalTimeout.
func (m *Manager) IsWithdrawing() bool {
	for _, deadline := range m.withdrawals {
		if m.scheduler.Now() < deadline {
			return true
		}
	}
	return false
}

// ObserveStart ends the handles whose leases request can free, and holds back their resumptions until ObserveReleaseEnd.
func (m *Manager) ObserveStart(request *api.Request) (hasEndedLease, isRelease bool) {
	if len(m.orphans) > 0 && request.Operation == api.Operation_OPERATION_LEASE_RENEW && !m.isResuming(request.Key, request.Token) {
		m.removeOrphan(request.Key, request.Token) // The caller has taken the lease over by its token.
	}
	isRelease = m.beginReleases(request)
	return isRelease && m.EndReleasedHandles(request), isRelease
}

// EndReleasedHandles ends the handles whose leases request can free, and reports whether there was one.
func (m *Manager) EndReleasedHandles(request *api.Request) bool {
	return len(m.leases) > 0 && m.leases.endReleased(request)
}

// ObserveEvents ends the handles whose leases the pushed events show as ended.
func (m *Manager) ObserveEvents(events []*api.Event) {
	if len(m.leases) > 0 {
		m.leases.observeEvents(events)
	}
}

// ObserveResponse ends the handles whose leases the owner's response to call shows as ended.
func (m *Manager) ObserveResponse(call *calls.Call, response *api.Response) {
	if len(m.leases) > 0 {
		m.leases.observeAnswer(call.Request, response)
		m.leases.observeAbsences(call, response)
	}
	if len(m.orphans) > 0 && (response.Status == api.Status_STATUS_OK || response.Status == api.Status_STATUS_LEASE_LOST && call.Request.Transaction == nil) {
		visitReleases(call.Request, m.removeOrphan)
	}
}
