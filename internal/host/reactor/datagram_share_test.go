package reactor

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

func TestOneIdentityLeavesDatagramSessionsToOthers(t *testing.T) {
	const maxSessionCount = 4
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	server := startDatagramClient(t, Config{Security: &Security{
		ServerTLS:    &tls.Config{Certificates: certificateSource.TLS.Certificates},
		Authenticate: func(state tls.ConnectionState) (Identity, error) { return Identity{Name: state.ServerName}, nil },
	}}).server
	for _, d := range server.datagrams {
		d.mutex.Lock()
		d.maxSessionCount = maxSessionCount
		d.mutex.Unlock()
	}
	requestSession := func(name string) (offerCount int) {
		dialer := transport.Dialer{TLS: &tls.Config{InsecureSkipVerify: true, ServerName: name}}
		c := &datagramClient{t: t, testClient: dialClient(t, dialer, server.address)}
		c.sendControls(&api.DatagramControl{ClientSpi: datagram.MinSPI}, 1)
		return c.countOffers() + c.countOffers() // An offer can follow the response to a request of the same read.
	}
	for range 2 * maxSessionCount * eventLoopCount {
		requestSession("heavy")
	}
	if offerCount := requestSession("other"); offerCount != 1 {
		t.Errorf("another identity got %d offers, expected 1", offerCount)
	}
}
