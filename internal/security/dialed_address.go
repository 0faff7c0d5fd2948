package security

import (
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"time"
)

// handshakeTimeout is the time for which a handshake's address is certainly kept.
const handshakeTimeout = time.Minute

// dialedAddresses supplies the IP address that crypto/tls omits from the argument of VerifyConnection.
// It is a tls.ClientSessionCache without sessions: a handshake first calls Get with its ServerName, and later calls
// VerifyConnection on the same goroutine. Nothing else links those two calls.
type dialedAddresses struct {
	mutex       sync.Mutex
	byGoroutine map[string]dialedAddress
	prunedAt    time.Time
}

type dialedAddress struct {
	address   netip.Addr
	startedAt time.Time
}

// Get records serverName if it is an IP address. A handshake without a ServerName passes its connection's remote address.
func (d *dialedAddresses) Get(serverName string) (*tls.ClientSessionState, bool) {
	if host, _, err := net.SplitHostPort(serverName); err == nil {
		serverName = host
	}
	address, err := netip.ParseAddr(strings.Trim(serverName, "[]"))
	goroutineID, now := getGoroutineID(), time.Now()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.prunedAt) > handshakeTimeout {
		d.prunedAt = now
		maps.DeleteFunc(d.byGoroutine, func(_ string, dialed dialedAddress) bool { return now.Sub(dialed.startedAt) > handshakeTimeout })
	}
	if delete(d.byGoroutine, goroutineID); err == nil {
		d.byGoroutine[goroutineID] = dialedAddress{address.WithZone(""), now}
	}
	return nil, false
}

// Put discards the session, because a resumed one would keep a certificate that has been replaced.
func (*dialedAddresses) Put(string, *tls.ClientSessionState) {}

// takeAddress returns the IP address of the handshake on the calling goroutine.
func (d *dialedAddresses) takeAddress() (string, error) {
	goroutineID := getGoroutineID()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	dialed, exists := d.byGoroutine[goroutineID]
	if !exists {
		return "", errors.New("the server's address is unknown: set ServerName, and change neither ClientSessionCache nor SessionTicketsDisabled")
	}
	delete(d.byGoroutine, goroutineID)
	return dialed.address.String(), nil
}

// getGoroutineID returns the number in the first line of a stack trace, "goroutine 7 [running]:".
func getGoroutineID() string {
	var header [32]byte
	return strings.Fields(string(header[:runtime.Stack(header[:], false)]))[1]
}
