package admin

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestCallAfterItsDeadlineReportsTheTimeoutAndNoMissingListener(t *testing.T) {
	ctx, cancel := context.WithDeadline(t.Context(), time.Now().Add(-time.Second))
	defer cancel()
	_, err := New(Config{Controllers: []string{"127.0.0.1:1"}, FailFast: true}).GetStatus(ctx)
	if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errNoListener) {
		t.Errorf("GetStatus: error %v, expected %v", err, context.DeadlineExceeded)
	}
}
