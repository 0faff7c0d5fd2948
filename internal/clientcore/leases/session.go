package leases

import (
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// attachment links the handle of a session with those of its leases, which have its deadline and no renewals.
type attachment struct {
	// session is nil for a lease that renews itself. index is the position in its attached.
	session  *Lease
	index    int
	attached []*Lease
	// orphans holds those of the Manager's orphans that are attached to the session.
	orphans map[*orphan]struct{}
	// sessionProof is 0 unless the lease is a session.
	sessionProof uint32
}

// GetSessionProof returns what an attachment to l needs. It never changes, so any goroutine may call it.
func (l *Lease) GetSessionProof() uint32 { return l.sessionProof }

func (l *Lease) attachTo(session *Lease) {
	if l.session = session; session != nil {
		l.index, session.attached = len(session.attached), append(session.attached, l)
	}
}

// endAttachments follows the end of l.
func (l *Lease) endAttachments(cause error) {
	if s := l.session; s != nil {
		last := len(s.attached) - 1
		s.attached[l.index], s.attached[last].index = s.attached[last], l.index
		s.attached[last], s.attached = nil, s.attached[:last]
	}
	for len(l.attached) > 0 {
		l.attached[len(l.attached)-1].end(l.describeSessionEnd(cause))
	}
	for ended := range l.orphans {
		ended.remove()
	}
}

func (l *Lease) describeSessionEnd(cause error) error {
	return fmt.Errorf("session %q: %w", l.key, cause)
}

// releaseLater repeats request until it has an outcome or the session l ends, because an attached lease has no TTL that
// would free it. request gives up a lease, or resolves its acquisition. It does nothing if l is nil.
func (l *Lease) releaseLater(request *api.Request) {
	if l == nil || l.Err() != nil {
		return
	}
	m, timer := l.manager, &scheduler.Timer{}
	timer.Value = scheduler.Func(func() {
		if l.Err() != nil || m.hasHandle(request.Key, request.Token) {
			return
		}
		if request.Operation != api.Operation_OPERATION_RESOLVE && m.isInUse(request) {
			l.releaseLater(request)
			return
		}
		m.calls.Do(request.CloneVT(), l.ttl, func(result calls.Result) {
			switch response := result.Response; {
			case response == nil || !failure.IsOutcome(response.Status) && response.Status != api.Status_STATUS_OUTCOME_EXPIRED:
				l.releaseLater(request)
			case request.Operation == api.Operation_OPERATION_RESOLVE && result.Err == nil:
				l.releaseLater(newGiveBackRequest(request.Key, request.ClusterId, response.Ticket, response.Token))
			case request.Operation != api.Operation_OPERATION_RESOLVE && response.Status == api.Status_STATUS_OUTCOME_EXPIRED:
				l.releaseLater(request)
			}
		})
	})
	m.scheduler.SetTimer(timer, m.scheduler.Now()+m.scheduler.AddJitter(maxRetryDelay))
}
