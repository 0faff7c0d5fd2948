package pacedconn

import "time"

// backlogDuration is the time for which a delay also applies to later input. That input can have
// waited at the sender, behind a full window or a lost segment.
const backlogDuration = 250 * time.Millisecond

// recentMaximum is the longest duration that was added in the last backlogDuration.
type recentMaximum struct {
	value   time.Duration
	addedAt time.Time
}

func (m *recentMaximum) getValue(now time.Time) time.Duration {
	if now.Sub(m.addedAt) > backlogDuration {
		return 0
	}
	return m.value
}

func (m *recentMaximum) addValue(value time.Duration, now time.Time) {
	if value >= m.getValue(now) {
		*m = recentMaximum{value, now}
	}
}
