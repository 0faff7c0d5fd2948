package transport

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// writeCounter counts the writes of a connection.
type writeCounter struct {
	net.Conn
	writeCount atomic.Int32
}

func (w *writeCounter) Write(data []byte) (int, error) {
	w.writeCount.Add(1)
	return w.Conn.Write(data)
}

// newPipeDialer returns a Dialer with OmitsHello, its connection, and the result of the server's read of two frames.
func newPipeDialer(t *testing.T, maxVersion uint16) (Dialer, *writeCounter, <-chan error) {
	source := httptest.NewTLSServer(nil) // It has a certificate for example.com.
	source.Close()
	roots := x509.NewCertPool()
	roots.AddCert(source.Certificate())
	dialed, accepted := NewPipe(&net.TCPAddr{})
	t.Cleanup(func() { dialed.Close() })
	counter, result := &writeCounter{Conn: dialed}, make(chan error, 1)
	go func() {
		reader := frame.NewReader(tls.Server(accepted, source.TLS), MaxHelloBytes)
		_, err := reader.ReadFrame()
		if err == nil {
			_, err = reader.ReadFrame()
		}
		result <- err
	}()
	config := &tls.Config{RootCAs: roots, MaxVersion: maxVersion}
	return Dialer{TLS: config, OmitsHello: true, ConnectLocally: func(string) net.Conn { return counter }}, counter, result
}

func TestLastFlightSharesAWriteWithTheFirstFrames(t *testing.T) {
	for version, expectedCount := range map[uint16]int32{tls.VersionTLS13: 2, tls.VersionTLS12: 3} {
		dialer, counter, result := newPipeDialer(t, version)
		var output Outbox
		output.AddMessage(dialer.NewHello())
		output.AddMessage(&api.Request{CallId: 1})
		connection, err := dialer.Dial(t.Context(), "example.com:1")
		if err != nil {
			t.Fatal(err)
		}
		output.Attach(connection)
		if err := <-result; err != nil || counter.writeCount.Load() != expectedCount {
			t.Errorf("%s: the server's error is %v after %d writes, expected nil after %d", tls.VersionName(version), err, counter.writeCount.Load(), expectedCount)
		}
	}
}

func TestFailedHandshakeSendsItsAlert(t *testing.T) {
	dialer, _, result := newPipeDialer(t, tls.VersionTLS13)
	_, err := dialer.Dial(t.Context(), "other.test:1")
	if serverErr := <-result; err == nil || serverErr == nil || !strings.Contains(serverErr.Error(), "bad certificate") {
		t.Errorf("the client's error is %v and the server's %v, expected an alert about the certificate", err, serverErr)
	}
}
