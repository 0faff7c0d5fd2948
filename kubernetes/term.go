package kubernetes

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clock"
)

// stoppedLeadingEvent is what an elector records when it has ended its renewals.
const stoppedLeadingEvent = "stopped leading"

// termContext is a result of LimitToTerm.
type termContext struct {
	parent context.Context
	cancel context.CancelCauseFunc
}

// LimitToTerm returns a copy of ctx that is cancelled before another candidate may take over the current term.
// Call it in OnStartedLeading. The elector's own context can end later: its timers stop in a suspend, and with
// ReleaseOnCancel it waits for the release. The cause is client.ErrLeaseUnconfirmed or client.ErrLeaseLost.
// After such an end the elector's renewals fail, so that it stops leading, and a candidate that works can take over.
func (l *Lock) LimitToTerm(ctx context.Context) context.Context {
	limited, cancel := context.WithCancelCause(ctx)
	l.mutex.Lock()
	l.removeEndedContextsLocked()
	l.contexts = append(l.contexts, termContext{ctx, cancel})
	l.mutex.Unlock()
	l.monitorTerm(limited)
	return limited
}

// monitorTerm ends the term at its deadline, unless limited ends first.
func (l *Lock) monitorTerm(limited context.Context) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch remaining := l.machine.GetTimeUntil(l.deadline); {
	case limited.Err() != nil:
	case !l.isTermOpen:
		l.endTermLocked(client.ErrLeaseLost)
	case remaining <= 0:
		l.endTermLocked(client.ErrLeaseUnconfirmed)
	default:
		time.AfterFunc(min(remaining, clock.CheckInterval), func() { l.monitorTerm(limited) })
	}
}

func (l *Lock) isTermValidLocked() bool {
	return l.isTermOpen && l.machine.GetTimeUntil(l.deadline) > 0
}

func (l *Lock) endTermLocked(cause error) {
	l.isTermOpen = false
	for _, limited := range l.contexts {
		limited.cancel(fmt.Errorf("%w: key %q, token %d", cause, l.key, l.token))
	}
}

func (l *Lock) removeEndedContextsLocked() {
	l.contexts = slices.DeleteFunc(l.contexts, func(limited termContext) bool { return limited.parent.Err() != nil })
}

// checkElectorLocked returns an error if the term has ended the leader's work, and the elector has not stopped leading.
// OnStartedLeading would not run again for a further term.
func (l *Lock) checkElectorLocked() error {
	l.removeEndedContextsLocked()
	if !l.isTermOpen && l.isLeading && len(l.contexts) > 0 {
		return fmt.Errorf("%w: the term with token %d on key %q has ended", client.ErrLeaseLost, l.token, l.key)
	}
	return nil
}

// RecordEvent creates no Kubernetes event, because that needs an object to refer to.
func (l *Lock) RecordEvent(event string) {
	if event == stoppedLeadingEvent {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.endTermLocked(client.ErrLeaseLost)
		l.isLeading = false
	}
}
