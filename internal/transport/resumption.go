package transport

import (
	"crypto/tls"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// resumptionProtocol is the application protocol by which a dialer asks for a session that every node can resume.
	// No server selects it. Others would pay for a session ticket that they never use.
	resumptionProtocol = "epochkv-resumption"
	maxResumptionAge   = 12 * time.Hour
)

// Resumption lets the dials of one client resume a TLS session with any node of its cluster. Only members can open a
// session's ticket, so the certificate of the node that began the session stands for the others'.
// The zero value is ready, and a Resumption is safe for concurrent use.
type Resumption struct {
	latest atomic.Pointer[resumableSession]
}

// resumableSession is immutable.
type resumableSession struct {
	state *tls.ClientSessionState
	// certificates describes the full handshake from which the session descends.
	certificates certificateRecord
	expiresAt    time.Time
}

// resumingDial is the tls.ClientSessionCache of one connection.
type resumingDial struct {
	resumption *Resumption
	// offered can be nil. origin is it after a resumption, and otherwise describes this handshake.
	offered *resumableSession
	origin  resumableSession
	record  *certificateRecord
}

// configure makes the handshake with config, which fills record, offer the latest session and store the next.
func (r *Resumption) configure(config *tls.Config, record *certificateRecord) {
	dial, verifyServer := &resumingDial{resumption: r, offered: r.latest.Load(), record: record}, config.VerifyConnection
	if s := dial.offered; s != nil && (time.Now().After(s.expiresAt) || s.certificates.isOwnReplaced != nil && s.certificates.isOwnReplaced()) {
		dial.offered = nil
	}
	config.ClientSessionCache, config.NextProtos = dial, append(slices.Clip(config.NextProtos), resumptionProtocol)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			dial.origin, *record = *dial.offered, dial.offered.certificates
			verifyServer = record.verifyServer
		} else {
			dial.origin.expiresAt = time.Now().Add(min(time.Until(state.PeerCertificates[0].NotAfter)/2, maxResumptionAge))
		}
		if verifyServer == nil {
			return nil
		}
		return verifyServer(state)
	}
}

func (d *resumingDial) Get(string) (*tls.ClientSessionState, bool) {
	if d.offered == nil {
		return nil, false
	}
	return d.offered.state, true
}

// Put gets nil if the offered session has expired, or if its handshake has failed.
func (d *resumingDial) Put(_ string, state *tls.ClientSessionState) {
	if state == nil {
		d.resumption.latest.CompareAndSwap(d.offered, nil)
	} else {
		d.resumption.latest.Store(&resumableSession{state: state, certificates: *d.record, expiresAt: d.origin.expiresAt})
	}
}

// SessionSealer protects the state of TLS sessions with a key that all nodes have. Its methods return nil if they cannot.
type SessionSealer interface {
	SealSession(state []byte) []byte
	OpenSession(sealed []byte) []byte
}

// AllowResumption returns config with session tickets from sealer, for the dialers that have a Resumption.
func AllowResumption(config *tls.Config, sealer SessionSealer) *tls.Config {
	wrap := func(_ tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		state, err := session.Bytes()
		if sealed := sealer.SealSession(state); sealed != nil {
			return sealed, err
		}
		return []byte{0}, err // TLS requires a ticket. No node opens this one.
	}
	allowing := config.Clone()
	allowing.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if selected = config; config.GetConfigForClient != nil {
			selected, err = config.GetConfigForClient(hello)
		}
		if selected == nil || !slices.Contains(hello.SupportedProtos, resumptionProtocol) {
			return selected, err
		}
		selected = selected.Clone()
		selected.SessionTicketsDisabled, selected.WrapSession = false, wrap
		selected.UnwrapSession = func(sealed []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
			session, _ := tls.ParseSessionState(sealer.OpenSession(sealed)) // Without one, the handshake is a full one.
			return session, nil
		}
		return selected, err
	}
	return allowing
}
