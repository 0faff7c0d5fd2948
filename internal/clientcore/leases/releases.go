package leases

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
)

// The client sends no release of its own while a caller uses the lease, and a resumption returns no handle while a release
// can still apply. See journal/bugs/release-behind-resumed-handle.md.

// releaseID has the hash of a key, so that a release allocates nothing. A collision only delays a call.
// Its token is 0 for a LOCK_CANCEL, which frees whatever token its ticket has been granted.
type releaseID struct{ keyHash, token uint64 }

// visitPossibleReleases is visitReleases, with token 0 for a LOCK_CANCEL.
func visitPossibleReleases(request *api.Request, visit func(key []byte, token uint64)) {
	if request.Operation == api.Operation_OPERATION_LOCK_CANCEL {
		visit(request.Key, 0)
	}
	visitReleases(request, visit)
}

// beginReleases counts request as unfinished, and reports whether it can free any lease.
func (m *Manager) beginReleases(request *api.Request) (isRelease bool) {
	visitPossibleReleases(request, func(key []byte, token uint64) {
		isRelease = true
		m.releaseCounts[releaseID{xxh3.Hash(key), token}]++
		for _, resumption := range m.resumptions[string(key)] {
			resumption.hasConcurrentRelease = resumption.hasConcurrentRelease || token == 0 || token == resumption.token
		}
	})
	return isRelease
}

// ObserveReleaseEnd continues the resumptions that have waited for request. If its outcome is unknown, its barrier holds them back.
func (m *Manager) ObserveReleaseEnd(request *api.Request) {
	visitPossibleReleases(request, func(key []byte, token uint64) {
		id := releaseID{xxh3.Hash(key), token}
		if m.releaseCounts[id]--; m.releaseCounts[id] == 0 {
			delete(m.releaseCounts, id)
		}
		m.restartOrphanTimer(key, token)
		for _, resumption := range slices.Clone(m.resumptions[string(key)]) {
			if resumption.isWaitingForRelease {
				resumption.confirm()
			}
		}
	})
}

func (m *Manager) isReleasing(key []byte, token uint64) bool {
	return m.releaseCounts[releaseID{xxh3.Hash(key), token}] > 0
}

func (m *Manager) isResuming(key []byte, token uint64) bool {
	return slices.ContainsFunc(m.resumptions[string(key)], func(resumption *Acquisition) bool { return resumption.token == token })
}

func (m *Manager) removeResumption(ended *Acquisition) {
	key := string(ended.options.Key)
	if m.resumptions[key] = slices.DeleteFunc(m.resumptions[key], func(a *Acquisition) bool { return a == ended }); len(m.resumptions[key]) == 0 {
		delete(m.resumptions, key)
	}
	m.restartOrphanTimer(ended.options.Key, ended.token)
}

func (m *Manager) hasHandle(key []byte, token uint64) bool {
	return len(m.leases.findByToken(key, token)) > 0
}

// isInUse reports whether the give-back request could free a lease that has a handle, or an unfinished release or resumption.
func (m *Manager) isInUse(request *api.Request) bool {
	key := request.Key
	if request.Ticket == 0 {
		return m.hasHandle(key, request.Token) || m.isReleasing(key, request.Token) || m.isResuming(key, request.Token)
	}
	// The token of a ticket is not lower than it, and only a resumption gives it a second handle.
	return slices.ContainsFunc(m.resumptions[string(key)], func(a *Acquisition) bool { return a.token >= request.Ticket }) ||
		len(m.leases.findMatching(key, func(lease *Lease) bool { return lease.isResumed && lease.token >= request.Ticket })) > 0
}
