package security

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The files of an identity's directory. A Kubernetes TLS secret has the same names.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

// reloadInterval is the shortest time between two reads of the files.
const reloadInterval = time.Second

const maxCachedCallerCount = 256

// ErrCertificateEnded is the cause if a certificate has expired, or has lost its authority, since its connection's handshake.
var ErrCertificateEnded = errors.New("the certificate of the connection is no longer valid")

var errNoVerifiedChain = errors.New("the connection has no verified certificate")

// Credentials holds the files of an identity's directory, and follows their changes. It is safe for concurrent use.
type Credentials struct {
	directory string
	logger    *slog.Logger

	current atomic.Pointer[material]
	// mutex guards readAt, failure and each change of current.
	mutex  sync.Mutex
	readAt time.Time
	// failure is the text of the last reload's error, so that each is logged once.
	failure string

	callerMutex sync.Mutex
	// callers is keyed by the encoded certificate or claims.
	callers map[string]*Caller
	// scopeNames maps the scope of each of callers to its name. Reading it never waits for a reload.
	scopeNames sync.Map
}

// material is one consistent version of the files.
type material struct {
	content     []byte
	identity    Identity
	certificate tls.Certificate
	authorities *x509.CertPool
	// roots holds the certificates of authorities.
	roots           []*x509.Certificate
	rootAuthorities []AuthorityHash
	// removedAuthorities includes those that earlier files had within removalDelay.
	removedAuthorities []removedAuthority
	expiry             time.Time
	// serverConfig is shared by the accepted connections.
	serverConfig *tls.Config
	// serverChains maps the serverKey of each member that authorities have verified to its chain.
	serverChains sync.Map
	// clientChains maps the hash of each certificate that earlier files had verified, and authorities also has, to its chain.
	clientChains sync.Map
}

type serverKey struct {
	serverName      string
	certificateHash [sha256.Size]byte
}

// Load reads an identity's directory. logger reports reloads, and can be nil.
func Load(directory string, logger *slog.Logger) (*Credentials, error) {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	current, err := readMaterial(directory, &material{})
	if err != nil {
		return nil, err
	}
	c := &Credentials{directory: directory, logger: logger, readAt: time.Now(), callers: map[string]*Caller{}}
	c.current.Store(current)
	return c, nil
}

// readMaterial returns previous if the files have not changed.
func readMaterial(directory string, previous *material) (_ *material, err error) {
	var files [3][]byte
	for index, name := range []string{AuthorityFile, CertificateFile, KeyFile} {
		if files[index], err = readPEMFile(directory, name); err != nil {
			return nil, err
		}
	}
	loaded := &material{content: bytes.Join(files[:], []byte{0}), authorities: x509.NewCertPool()}
	if bytes.Equal(loaded.content, previous.content) {
		return previous, nil
	}
	if loaded.roots, err = parseCertificates(files[0]); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, AuthorityFile), err)
	}
	for _, root := range loaded.roots {
		loaded.authorities.AddCert(root)
		loaded.rootAuthorities = append(loaded.rootAuthorities, hashAuthority(root))
	}
	loaded.removedAuthorities = previous.listRemovedAuthorities(loaded.rootAuthorities)
	if loaded.certificate, err = tls.X509KeyPair(files[1], files[2]); err != nil {
		return nil, fmt.Errorf("%s: expected a certificate in %s and its unencrypted key in %s: %w", directory, CertificateFile, KeyFile, err)
	}
	if loaded.identity, err = ParseIdentity(loaded.certificate.Leaf); err == nil {
		loaded.expiry, err = findChainExpiry(loaded.certificate.Certificate, loaded.roots)
	}
	if err == nil && previous.identity.Role == RoleMember && loaded.identity.Role != RoleMember {
		err = fmt.Errorf("certificate %q has role %s, and cannot replace one with role %s", loaded.identity.Name, loaded.identity.Role, RoleMember)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(directory, CertificateFile), err)
	}
	loaded.serverConfig = &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{loaded.certificate},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: loaded.authorities,
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
	return loaded, nil
}

// findChainExpiry returns the expiry of the longest-lived path from the first certificate of encodedChain through the
// others to roots. It fails if each path has a certificate of encodedChain that is not valid now. A spare one does no harm,
// so that files with which a server can run also let it start.
func findChainExpiry(encodedChain [][]byte, roots []*x509.Certificate) (time.Time, error) {
	chain, err := x509.ParseCertificates(slices.Concat(encodedChain...))
	if err != nil {
		return time.Time{}, err
	}
	return findPathExpiry(chain[0], chain[1:], roots)
}

// findPathExpiry lets a path end at a certificate whose issuer is unknown, since others may trust roots of their own.
func findPathExpiry(certificate *x509.Certificate, intermediates, roots []*x509.Certificate) (time.Time, error) {
	if err := checkValidity(certificate); err != nil {
		return time.Time{}, err
	}
	var issuerExpiries []time.Time
	var issuerErr error
	for _, root := range roots {
		if certificate.CheckSignatureFrom(root) == nil {
			issuerExpiries = append(issuerExpiries, root.NotAfter)
		}
	}
	for index, issuer := range intermediates {
		if certificate.CheckSignatureFrom(issuer) != nil {
			continue
		}
		expiry, err := findPathExpiry(issuer, slices.Concat(intermediates[:index], intermediates[index+1:]), roots)
		if issuerErr = cmp.Or(issuerErr, err); err == nil {
			issuerExpiries = append(issuerExpiries, expiry)
		}
	}
	if len(issuerExpiries) == 0 {
		return certificate.NotAfter, issuerErr
	}
	return slices.MinFunc([]time.Time{certificate.NotAfter, slices.MaxFunc(issuerExpiries, time.Time.Compare)}, time.Time.Compare), nil
}

func compareExpiries(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }

func checkValidity(certificate *x509.Certificate) error {
	name, now := certificate.Subject.CommonName, time.Now()
	if now.After(certificate.NotAfter) {
		return fmt.Errorf("certificate %q expired at %s", name, certificate.NotAfter.Format(time.RFC3339))
	}
	if now.Before(certificate.NotBefore) {
		return fmt.Errorf("certificate %q is not valid before %s", name, certificate.NotBefore.Format(time.RFC3339))
	}
	return nil
}

// getMaterial returns the newest valid version of the files.
func (c *Credentials) getMaterial() *material {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.current.Load()
	if time.Since(c.readAt) < reloadInterval {
		return current
	}
	c.readAt = time.Now()
	loaded, err := readMaterial(c.directory, current)
	if err != nil {
		if err.Error() != c.failure {
			c.logger.Warn("cannot reload the TLS files; the previous ones stay in use", "error", err)
		}
		c.failure = err.Error()
		return current
	}
	if loaded != current {
		c.logger.Info("reloaded the TLS files", "expires_at", loaded.expiry)
	}
	c.current.Store(loaded)
	c.failure = ""
	return loaded
}

// GetIdentity returns the identity in the current certificate.
func (c *Credentials) GetIdentity() Identity { return c.getMaterial().identity }

// GetCertificate returns the current certificate.
func (c *Credentials) GetCertificate() *x509.Certificate { return c.getMaterial().certificate.Leaf }

// GetExpiry returns the time at which the current certificate, an intermediate one or their authority expires.
func (c *Credentials) GetExpiry() time.Time { return c.getMaterial().expiry }

// NewServerConfig returns a configuration that requires a client certificate from the current authorities.
func (c *Credentials) NewServerConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return c.getMaterial().serverConfig, nil
	}}
}

// NewClientConfig returns a configuration that presents the current certificate, and accepts only a member as server.
func (c *Credentials) NewClientConfig() *tls.Config {
	addresses := &dialedAddresses{byGoroutine: map[string]dialedAddress{}}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, ClientSessionCache: addresses,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.getMaterial().certificate, nil },
		// RootCAs cannot change, so verifyServer replaces the standard verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			if state.ServerName == "" {
				state.ServerName, err = addresses.takeAddress()
			}
			if err == nil {
				err = c.verifyServer(state)
			}
			if err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// verifyServer also runs periodically for open connections, so it checks the signatures of a chain only once.
func (c *Credentials) verifyServer(state tls.ConnectionState) error {
	leaf, current := state.PeerCertificates[0], c.getMaterial()
	key := serverKey{state.ServerName, sha256.Sum256(leaf.Raw)}
	if chain, exists := current.serverChains.Load(key); exists && checkChain(chain.([]*x509.Certificate), current.roots) == nil {
		return nil
	}
	options := current.newVerifyOptions(state.PeerCertificates[1:])
	options.DNSName = state.ServerName
	chains, err := leaf.Verify(options)
	if err != nil {
		return err
	}
	identity, err := ParseIdentity(leaf)
	if err != nil {
		return err
	}
	if identity.Role != RoleMember {
		return fmt.Errorf("the server's certificate %q has role %s, expected %s", identity.Name, identity.Role, RoleMember)
	}
	current.serverChains.Store(key, chains[0])
	return nil
}

// Authenticate returns the caller on a connection that was accepted with NewServerConfig.
func (c *Credentials) Authenticate(state tls.ConnectionState) (*Caller, error) {
	if err := c.CheckChains(state.VerifiedChains); err != nil {
		return nil, err
	}
	leaf := state.VerifiedChains[0][0]
	return c.getCaller(leaf.Raw, func() (Identity, error) { return ParseIdentity(leaf) })
}

// getCaller gives the clients with one encoded identity one Caller, which then stays in the processor's cache.
func (c *Credentials) getCaller(encoded []byte, parse func() (Identity, error)) (*Caller, error) {
	c.callerMutex.Lock()
	defer c.callerMutex.Unlock()
	if caller := c.callers[string(encoded)]; caller != nil {
		return caller, nil
	}
	identity, err := parse()
	if err != nil {
		return nil, err
	}
	if len(c.callers) == maxCachedCallerCount {
		clear(c.callers)
		c.scopeNames.Clear()
	}
	caller := NewCaller(identity)
	c.callers[string(encoded)] = caller
	c.scopeNames.Store(caller.scope, caller.Name)
	return caller, nil
}

// GetScopeName returns the name of the recently authenticated identity that has scope, or "".
func (c *Credentials) GetScopeName(scope uint64) string {
	stored, _ := c.scopeNames.Load(scope)
	name, _ := stored.(string)
	return name
}

// CheckChains returns an error if each of the chains that a handshake has verified has since lost its authority,
// or has a certificate that has expired.
func (c *Credentials) CheckChains(chains [][]*x509.Certificate) error {
	err, current := errNoVerifiedChain, c.getMaterial()
	for _, chain := range chains {
		if err = checkChain(chain, current.roots); err == nil || current.verifiesClient(chain) {
			return nil
		}
		err = fmt.Errorf("%w: %w", ErrCertificateEnded, err)
	}
	return err
}

// verifiesClient reports whether a new handshake would accept the client of chain, as after the renewal of its root with the same key.
func (m *material) verifiesClient(chain []*x509.Certificate) bool {
	key := sha256.Sum256(chain[0].Raw)
	if verified, exists := m.clientChains.Load(key); exists && checkChain(verified.([]*x509.Certificate), m.roots) == nil {
		return true
	}
	options := m.newVerifyOptions(chain[:len(chain)-1])
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	chains, err := chain[0].Verify(options)
	if err == nil {
		m.clientChains.Store(key, chains[0])
	}
	return err == nil
}

func (m *material) newVerifyOptions(intermediates []*x509.Certificate) x509.VerifyOptions {
	options := x509.VerifyOptions{Roots: m.authorities, Intermediates: x509.NewCertPool()}
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	return options
}

func checkChain(chain, roots []*x509.Certificate) error {
	if !slices.ContainsFunc(roots, chain[len(chain)-1].Equal) {
		return fmt.Errorf("the authority of certificate %q is no longer in %s", chain[0].Subject.CommonName, AuthorityFile)
	}
	for _, certificate := range chain {
		if err := checkValidity(certificate); err != nil {
			return err
		}
	}
	return nil
}
