package fanout

import (
	"errors"
	"sync/atomic"

	"github.com/epochkv/epochkv/internal/clientcore"
)

// WriteTracker keeps an operation of many writes from reporting a definite failure after one of them may have applied.
// It is safe for concurrent use.
type WriteTracker struct{ mayHaveApplied atomic.Bool }

// RecordResult takes the error of one write, or nil.
func (t *WriteTracker) RecordResult(err error) {
	if err == nil || errors.Is(err, clientcore.ErrUnknown) {
		t.mayHaveApplied.Store(true)
	}
}

// ClassifyError returns the error of the whole operation, which has ended with err.
func (t *WriteTracker) ClassifyError(err error) error {
	if err == nil || !t.mayHaveApplied.Load() || errors.Is(err, clientcore.ErrUnknown) {
		return err
	}
	return &clientcore.UnknownError{Cause: err}
}
