package gateway

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

// lateResetMonitor reports a round trip of 0, and a closed peer whose reset arrives at resetAt.
type lateResetMonitor struct {
	pacedconn.Monitor
	resetAt time.Time
}

func (m lateResetMonitor) GetAcknowledgedTime() time.Time { return m.resetAt.Add(-time.Second) }
func (m lateResetMonitor) HasHungUp() bool                { return !time.Now().Before(m.resetAt) }

func (m lateResetMonitor) WaitForAcknowledgement(ctx context.Context) {
	ctx, cancel := context.WithDeadline(ctx, m.resetAt)
	defer cancel()
	<-ctx.Done()
}

func TestHTTPWriteSeesACloseOnALongerPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := lateResetMonitor{pacedconn.FindMonitor(nil), time.Now().Add(200 * time.Millisecond)}
		a := newArrival(monitor, &httpProber{output: io.Discard, monitor: monitor})
		if err := a.checkWrite(t.Context(), &api.Request{}); !errors.Is(err, errCallerGone) {
			t.Errorf("checkWrite returned %v, expected %v", err, errCallerGone)
		}
	})
}

func TestProbesLeaveTheResponseIntact(t *testing.T) {
	const response = "HTTP/1.1 200 OK\r\n"
	var output strings.Builder
	p := &httpProber{output: &output}
	for range len(responsePrefix) {
		if err := p.sendProbe(); err != nil {
			t.Fatal(err)
		}
	}
	excessErr := p.sendProbe()
	if _, err := p.writeResponse([]byte(response)); err != nil {
		t.Fatal(err)
	}
	if lateErr := p.sendProbe(); !errors.Is(excessErr, errUnconfirmedCaller) || !errors.Is(lateErr, errUnconfirmedCaller) || output.String() != response {
		t.Errorf("excessErr %v, lateErr %v, output %q, expected %v twice and %q", excessErr, lateErr, output.String(), errUnconfirmedCaller, response)
	}
}
