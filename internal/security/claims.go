package security

import (
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"net/url"
	"slices"
	"time"
)

// Claims are what a ticket says about its client: the AuthorityHash, the size of the name in 2 bytes, the name, and the URI
// with the rights.
const claimsHeaderBytes = len(AuthorityHash{}) + 2

// AuthorityHash identifies a root certificate by its subject and its key, so that the renewal of a root ends no ticket.
type AuthorityHash [sha256.Size]byte

func hashAuthority(root *x509.Certificate) AuthorityHash {
	return sha256.Sum256(slices.Concat(root.RawSubject, root.RawSubjectPublicKeyInfo))
}

// EncodeClaims returns the claims of caller, which Authenticate has returned for chains, and the end of their validity.
// That is no later than the server's own, on which the client's trust in the ticket rests.
func (c *Credentials) EncodeClaims(caller *Caller, chains [][]*x509.Certificate) (claims []byte, expiry time.Time) {
	getExpiry := func(chain []*x509.Certificate) time.Time { return slices.MinFunc(chain, compareExpiries).NotAfter }
	chain := slices.MaxFunc(chains, func(a, b []*x509.Certificate) int { return getExpiry(a).Compare(getExpiry(b)) })
	authority := hashAuthority(chain[len(chain)-1])
	claims = binary.BigEndian.AppendUint16(authority[:], uint16(len(caller.Name)))
	claims = append(append(claims, caller.Name...), caller.encodeURI().String()...)
	return claims, slices.MinFunc([]time.Time{getExpiry(chain), c.GetExpiry()}, time.Time.Compare)
}

// DecodeClaims returns the caller in the claims of an authentic ticket. The caller must also check CheckAuthority.
// Neither reads a file, so an event loop may call them.
func (c *Credentials) DecodeClaims(claims []byte) (*Caller, AuthorityHash, error) {
	if len(claims) < claimsHeaderBytes {
		return nil, AuthorityHash{}, errors.New("the claims are truncated")
	}
	encoded := claims[len(AuthorityHash{}):]
	caller, err := c.getCaller(encoded, func() (Identity, error) {
		nameEnd := min(2+int(binary.BigEndian.Uint16(encoded)), len(encoded))
		uri, err := url.Parse(string(encoded[nameEnd:]))
		if err != nil {
			return Identity{}, err
		}
		return ParseIdentity(&x509.Certificate{Subject: pkix.Name{CommonName: string(encoded[2:nameEnd])}, URIs: []*url.URL{uri}})
	})
	return caller, AuthorityHash(claims), err
}

var errUntrustedAuthority = errors.New("the authority of the ticket is not in " + AuthorityFile)

// CheckAuthority returns an error unless authority was in the files when they were last read.
func (c *Credentials) CheckAuthority(authority AuthorityHash) error {
	if !slices.Contains(c.current.Load().rootAuthorities, authority) {
		return errUntrustedAuthority
	}
	return nil
}

// removalDelay exceeds the time in which a server closes the connections of a removed authority.
const removalDelay = 20 * time.Second

type removedAuthority struct {
	hash      AuthorityHash
	removedAt time.Time
}

func (a removedAuthority) hasEnded() bool { return time.Since(a.removedAt) >= removalDelay }

// listRemovedAuthorities returns the removedAuthorities of the material that follows m, and has remaining.
func (m *material) listRemovedAuthorities(remaining []AuthorityHash) []removedAuthority {
	removed := slices.DeleteFunc(slices.Clone(m.removedAuthorities), removedAuthority.hasEnded)
	for _, hash := range m.rootAuthorities {
		if !slices.Contains(remaining, hash) {
			removed = append(removed, removedAuthority{hash, time.Now()})
		}
	}
	return removed
}

// ListAuthorities returns the AuthorityHash of each root whose members can have a connection with the process: those
// that CheckAuthority accepts, and those that it has accepted within removalDelay.
func (c *Credentials) ListAuthorities() (hashes [][]byte) {
	current := c.current.Load()
	for _, authority := range current.rootAuthorities {
		hashes = append(hashes, authority[:])
	}
	for _, authority := range current.removedAuthorities {
		if !authority.hasEnded() {
			hashes = append(hashes, authority.hash[:])
		}
	}
	return hashes
}

// Reload reads the files again, unless that has been done within a second.
func (c *Credentials) Reload() { c.getMaterial() }
