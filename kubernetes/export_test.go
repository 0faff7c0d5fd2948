package kubernetes

import (
	"context"

	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/internal/clock"
)

// GetDurationKey returns the key of the fence for an election's key.
var GetDurationKey = getDurationKey

// SetClockSource replaces the system's clocks.
func (l *Lock) SetClockSource(source clock.Source) { l.machine = &clock.Machine{Source: source} }

// CreateWithoutDelay is Create without the placeholder.
func (l *Lock) CreateWithoutDelay(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	l.RecordEvent(stoppedLeadingEvent)
	return l.createRecord(ctx, storedRecord{LeaderElectionRecord: record})
}
