package flow

import "testing"

// Attempts end in any order, and some without an answer. A credit that they kept would stop the client for good.
func TestWindowIsEmptyOnceAllAttemptsHaveEnded(t *testing.T) {
	var w window
	for range 4 {
		w.addAttempt()
	}
	w.removeAttempt(3)
	w.removeAttempt(2)
	w.handleAnswer(2, 1, 0, 0)
	w.removeAttempt(1)
	w.removeAttempt(4)
	if w.isFull() {
		t.Errorf("the window counts %d attempts, expected none", w.inFlightCount)
	}
}
