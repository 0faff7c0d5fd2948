package flow

import "time"

// The timeout of an attempt under a window lies between these values.
const (
	minTimeout = time.Second
	maxTimeout = 8 * time.Second
)

// limitLifetime is the time for which an unused window or pause lasts.
const limitLifetime = 10 * time.Second

// silentSize bounds a window while its owner is silent. A larger one dates from before the present queue delay.
const silentSize = 4

// window bounds the attempts of one class in flight to one owner.
type window struct {
	// size is what the owner has last sent. 0 is no limit.
	size int
	// backlogSize is the client's own limit while it has stale reads from an isolation, and otherwise 0.
	backlogSize float64
	// inFlightCount counts the active attempts after number answeredNumber, which is the last with an answer.
	// The owner has evaluated the earlier ones, or they are lost.
	inFlightCount, sentCount, answeredNumber int
	// activeCount includes the earlier ones. It bounds inFlightCount, which cannot tell which of them have ended.
	activeCount int
	// latency is that of the last answer, or the age of an attempt that has had none since.
	latency time.Duration
	// answeredAt is the time of the last answer, and sizedAt that of the last size.
	answeredAt, sizedAt time.Duration
	// isSilent is set from an attempt's delay until the owner next sends a size. isSizeKnown is set by the first.
	isSilent, isSizeKnown bool
}

func (w *window) isFull() bool {
	return w.size != 0 && w.inFlightCount >= w.size || w.isSilent && w.inFlightCount >= silentSize
}

// scaleBacklog follows an answer or its delay. It doubles backlogSize in a round trip of prompt answers, and halves it in another.
func (w *window) scaleBacklog(isPrompt bool) {
	switch {
	case w.backlogSize == 0:
	case isPrompt:
		w.backlogSize++
	default:
		w.backlogSize = max(w.backlogSize-0.5, minBacklogSize)
	}
}

// markSilent has no effect if the owner has sent no limit. The attempt may then wait for one partition's quorum.
func (w *window) markSilent() { w.isSilent = w.size != 0 || !w.isSizeKnown }

func (w *window) setSize(size int, now time.Duration) {
	w.size, w.isSilent, w.isSizeKnown, w.sizedAt = size, false, true, now
}

// isExpired reports whether size and latency are too old to describe the owner. A light client may not use a class for hours.
func (w *window) isExpired(now time.Duration) bool {
	return w.activeCount == 0 && now-w.sizedAt >= limitLifetime
}

func (w *window) addAttempt() (number int) {
	w.sentCount++
	w.inFlightCount++
	w.activeCount++
	return w.sentCount
}

func (w *window) removeAttempt(number int) {
	if number > w.answeredNumber {
		w.inFlightCount = max(w.inFlightCount-1, 0)
	}
	w.activeCount--
	w.inFlightCount = min(w.inFlightCount, w.activeCount)
}

func (w *window) handleAnswer(number, size int, latency, now time.Duration) {
	w.answeredNumber = max(w.answeredNumber, number)
	w.inFlightCount = min(w.inFlightCount, w.sentCount-w.answeredNumber)
	w.latency, w.answeredAt = latency, now
	w.setSize(size, now)
}
