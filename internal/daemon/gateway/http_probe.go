package gateway

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

const (
	// responsePrefix starts every response, so it can be sent before the outcome is known.
	responsePrefix = "HTTP/1."
	// interimResponsePrefix starts a response that another one follows, such as 100 Continue.
	interimResponsePrefix = "HTTP/1.1 1"
)

var errUnconfirmedCaller = errors.New("the connection is too slow to show that the caller still waits")

// httpProber is the prober of an HTTP/1 connection. That protocol has no ping, and cancels a call by a close.
// A probe is the next byte of responsePrefix, which the peer's kernel acknowledges only if its socket is still open.
type httpProber struct {
	output  io.Writer
	monitor pacedconn.Monitor
	// waitMutex makes the calls of a batch share their probes.
	waitMutex sync.Mutex

	// mutex orders the writes to output, and guards the fields below.
	mutex sync.Mutex
	// sentBytes is the length of the prefix that probes have sent, and that writeResponse has yet to omit.
	sentBytes          int
	hasResponseStarted bool
}

// getHTTPProber returns one that confirms every call if the server does not use ServeCounted.
func getHTTPProber(ctx context.Context) *httpProber {
	if connection, exists := ctx.Value(headerCounterKey{}).(*headerCounter); exists {
		return &connection.prober
	}
	return &httpProber{output: io.Discard, monitor: pacedconn.FindMonitor(nil)}
}

func (p *httpProber) startRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasResponseStarted = false
}

// writeResponse writes the output of net/http.
func (p *httpProber) writeResponse(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasResponseStarted = p.hasResponseStarted || !bytes.HasPrefix(data, []byte(interimResponsePrefix))
	omittedBytes := min(p.sentBytes, len(data))
	p.sentBytes -= omittedBytes
	count, err := p.output.Write(data[omittedBytes:])
	return omittedBytes + count, err
}

func (p *httpProber) sendProbe() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasResponseStarted || p.sentBytes == len(responsePrefix) {
		return errUnconfirmedCaller
	}
	count, err := p.output.Write([]byte{responsePrefix[p.sentBytes]})
	p.sentBytes += count
	return err
}

// getConfirmedTime implements prober.
func (p *httpProber) getConfirmedTime() time.Time { return p.monitor.GetAcknowledgedTime() }

// waitForAnswer implements prober.
func (p *httpProber) waitForAnswer(ctx context.Context, confirmedAt time.Time) error {
	p.waitMutex.Lock()
	defer p.waitMutex.Unlock()
	if ctx.Err() != nil || !p.getConfirmedTime().Equal(confirmedAt) {
		return nil
	}
	if err := p.sendProbe(); err != nil {
		return err
	}
	if p.monitor.WaitForAcknowledgement(ctx); p.monitor.HasHungUp() {
		return errCallerGone
	}
	return nil
}

// scheduleProbes implements prober. HTTP/1 permits no output between a response and the next request.
func (*httpProber) scheduleProbes(_, _ time.Duration) {}
