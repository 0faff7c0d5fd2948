package transport

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"net"
	"slices"
	"time"
)

// ReverifyInterval bounds the time for which a dialed connection outlives the trust in its server.
const ReverifyInterval = 2 * time.Second

// certificateRecord is what a dialed connection keeps of its TLS handshake, to compare it with later credentials.
type certificateRecord struct {
	verifyServer func(tls.ConnectionState) error
	// isOwnReplaced is nil unless the certificate came from GetClientCertificate.
	isOwnReplaced func() bool
}

// newDialConfig returns the configuration for one handshake with address, which fills record.
func newDialConfig(shared *tls.Config, address string, record *certificateRecord) *tls.Config {
	config := shared.Clone()
	if config.ServerName == "" {
		host, _, _ := net.SplitHostPort(address)
		config.ServerName = cmp.Or(host, "localhost") // An address without a host is on this machine.
	}
	if serverName := config.ServerName; shared.VerifyConnection != nil {
		config.VerifyConnection = func(state tls.ConnectionState) error {
			state.ServerName = serverName // crypto/tls leaves out an IP address.
			return shared.VerifyConnection(state)
		}
	}
	record.verifyServer = config.VerifyConnection
	if shared.GetClientCertificate == nil {
		return config
	}
	config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		presented, err := shared.GetClientCertificate(request)
		record.isOwnReplaced = func() bool {
			current, err := shared.GetClientCertificate(request)
			return err == nil && !slices.EqualFunc(current.Certificate, presented.Certificate, bytes.Equal)
		}
		return presented, err
	}
	return config
}

// ReverifyServer returns the error with which the Dialer's VerifyConnection would now reject the server.
func (c *Conn) ReverifyServer() error {
	if verify := c.GetServerVerifier(); verify != nil {
		return verify()
	}
	return nil
}

// GetServerVerifier returns ReverifyServer as a function that does not keep the connection in memory, or nil.
func (c *Conn) GetServerVerifier() func() error {
	if c.certificates == nil || c.certificates.verifyServer == nil {
		return nil
	}
	verify, state := c.certificates.verifyServer, c.secure.ConnectionState()
	return func() error { return verify(state) }
}

// IsOwnCertificateReplaced reports whether a new dial would present another certificate than this one did.
func (c *Conn) IsOwnCertificateReplaced() bool {
	return c.certificates != nil && c.certificates.isOwnReplaced != nil && c.certificates.isOwnReplaced()
}

// scheduleReverification closes the connection once ReverifyServer fails.
func (c *Conn) scheduleReverification() {
	time.AfterFunc(ReverifyInterval, func() {
		switch {
		case c.isClosed.Load():
		case c.ReverifyServer() != nil:
			c.Close()
		default:
			c.scheduleReverification()
		}
	})
}
