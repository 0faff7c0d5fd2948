package flow

import "time"

// The timeout of an attempt under a window lies between these values.
const (
	minTimeout = time.Second
	maxTimeout = 8 * time.Second
)

// window bounds the attempts of one class in flight to one owner.
type window struct {
	// size is what the owner has last sent. 0 is no limit.
	size int
	// inFlightCount counts the active attempts after number answeredNumber, which is the last with an answer.
	// The owner has evaluated the earlier ones, or they are lost.
	inFlightCount, sentCount, answeredNumber int
	// activeCount includes the earlier ones. It bounds inFlightCount, which cannot tell which of them have ended.
	activeCount int
	// latency is that of the last answer, or the age of an attempt that has had none since.
	latency time.Duration
}

func (w *window) isFull() bool { return w.size != 0 && w.inFlightCount >= w.size }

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

func (w *window) handleAnswer(number, size int, latency time.Duration) {
	w.answeredNumber = max(w.answeredNumber, number)
	w.inFlightCount = min(w.inFlightCount, w.sentCount-w.answeredNumber)
	w.size, w.latency = size, latency
}
