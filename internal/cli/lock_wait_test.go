package cli

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clientcore"
)

func TestExpiredWaitIsUnknownOnlyIfItMayHoldTheLock(t *testing.T) {
	for err, expected := range map[error]int{
		context.DeadlineExceeded:                              exitConditionFailed,
		&client.UnknownError{Cause: context.DeadlineExceeded}: exitUnknown,
		&client.UnknownError{Cause: errors.Join(context.DeadlineExceeded, clientcore.ErrGrantEnded)}: exitConditionFailed,
	} {
		if actual := getExitStatus(convertWaitError(err, "k", time.Second)); actual != expected {
			t.Errorf("error %q: exit status %d, expected %d", err, actual, expected)
		}
	}
}
