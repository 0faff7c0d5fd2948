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
	// SealSession gets the sealed session that the handshake has resumed, or nil. The result ends no later than that.
	SealSession(state, resumed []byte) []byte
	OpenSession(sealed []byte) []byte
}

// AllowResumption returns config with session tickets from sealer, for the dialers that have a Resumption.
func AllowResumption(config *tls.Config, sealer SessionSealer) *tls.Config {
	allowing := config.Clone()
	allowing.GetConfigForClient = func(hello *tls.ClientHelloInfo) (selected *tls.Config, err error) {
		if selected = config; config.GetConfigForClient != nil {
			selected, err = config.GetConfigForClient(hello)
		}
		if selected == nil || !slices.Contains(hello.SupportedProtos, resumptionProtocol) {
			return selected, err
		}
		selected = selected.Clone()
		handshake := &resumingHandshake{sealer: sealer}
		selected.SessionTicketsDisabled, selected.WrapSession, selected.UnwrapSession = false, handshake.wrapSession, handshake.unwrapSession
		return selected, err
	}
	return allowing
}

// resumingHandshake is the server's side of one handshake.
type resumingHandshake struct {
	sealer SessionSealer
	// offered is the last sealed session that crypto/tls has tried. It stops at the one that it resumes.
	offered []byte
}

func (h *resumingHandshake) unwrapSession(sealed []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
	h.offered = sealed
	session, _ := tls.ParseSessionState(h.sealer.OpenSession(sealed)) // Without one, the handshake is a full one.
	return session, nil
}

func (h *resumingHandshake) wrapSession(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
	var resumed []byte
	if connection.DidResume {
		resumed = h.offered
	}
	h.offered = nil // It refers to the whole ClientHello.
	state, err := session.Bytes()
	if sealed := h.sealer.SealSession(state, resumed); sealed != nil {
		return sealed, err
	}
	return []byte{0}, err // TLS requires a ticket. No node opens this one.
}
