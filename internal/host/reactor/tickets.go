package reactor

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// A resumed connection lasts for one to two times minResumedLifetime, so that a fleet's connections do not end together.
const minResumedLifetime = 12 * time.Hour

var (
	errKeyWithdrawn      = errors.New("the cluster key of the resumed TLS session has been withdrawn")
	errTicketEnded       = errors.New("the ticket of the connection has expired, or its cluster key has been withdrawn")
	errJoinRefused       = errors.New("the join has been refused")
	errResumptionExpired = errors.New("the connection with a resumed TLS session has reached its maximum age")
)

// limitResumedIdentity bounds the validity of a connection, whose session any holder of its cluster key could have forged.
// withdrawalCount is from before the handshake.
func (s *Server) limitResumedIdentity(identity *Identity, withdrawalCount int) {
	checkChains, expiresAt := identity.CheckValidity, time.Now().Add(minResumedLifetime+mathrand.N(minResumedLifetime))
	identity.isFromClusterKey, identity.CheckValidity = true, func() error {
		switch {
		case s.config.ClusterKeys.GetWithdrawalCount() != withdrawalCount:
			return errKeyWithdrawn
		case time.Now().After(expiresAt):
			return errResumptionExpired
		default:
			return checkChains()
		}
	}
}

// issueTicket returns nil if the client cannot join nodes, as before the server has a cluster key.
func (s *Server) issueTicket(identity Identity) *api.Ticket {
	if len(s.datagrams) == 0 || s.config.ClusterKeys.IsEmpty() {
		return nil
	}
	issued, lifetime := &api.Ticket{Secret: datagram.GetPlaintextSecret()}, ticket.MaxLifetime
	if s.config.Security != nil {
		claims, expiry := identity.EncodeClaims()
		now := time.Now()
		lifetime = min(lifetime, expiry.Sub(now))
		issued.Sealed, issued.Secret = s.config.ClusterKeys.Issue(rand.Reader, claims, now.Add(lifetime))
		if identity.isFromClusterKey && identity.CheckValidity() != nil {
			return nil // The ticket may have the key that has withdrawn the session's.
		}
	}
	if lifetime <= 0 || len(issued.Sealed) > datagram.MaxTicketBytes {
		return nil
	}
	issued.LifetimeMs = uint64(lifetime.Milliseconds())
	s.ticketCount.Add(1)
	return issued
}

// reloadAuthorities can block. It lets the checks of tickets notice a change of the files.
func (s *Server) reloadAuthorities() {
	if security := s.config.Security; security != nil && security.Reload != nil {
		security.Reload()
	}
}

// acceptJoin gives a connection the identity in the ticket of join, for as long as that is valid.
func (s *Server) acceptJoin(accepted *connection, join *transport.Join) error {
	s.reloadAuthorities()
	grant, refusal := (*sessionGate)(s).OpenTicket(join.Ticket)
	switch refusal {
	case datagram.RefusalNone:
	case datagram.RefusalUnavailable:
		accepted.conn.RefuseJoin(transport.JoinUnavailable)
		return errJoinRefused
	default:
		accepted.conn.RefuseJoin(transport.JoinNeedsTLS)
		return errJoinRefused
	}
	checkAuthority, keyID, expiresAt := grant.Identity.CheckValidity, grant.Identity.keyID, time.Now().Add(grant.Lifetime)
	accepted.identity = grant.Identity
	accepted.identity.isFromClusterKey, accepted.identity.CheckValidity = true, func() error {
		if time.Now().After(expiresAt) || !s.config.ClusterKeys.HasKey(keyID) {
			return errTicketEnded
		}
		s.reloadAuthorities()
		return checkAuthority()
	}
	return accepted.conn.AcceptJoin(join, grant.Secret)
}

// sessionGate implements datagram.Gate.
type sessionGate Server

func (g *sessionGate) OpenTicket(sealed []byte) (grant datagram.Grant[Identity], _ datagram.Refusal) {
	switch {
	case g.isStopped.Load() || g.hasClientOutage.Load() || g.config.ClusterKeys.IsEmpty():
		return grant, datagram.RefusalUnavailable
	case g.config.Security == nil && len(sealed) > 0:
		return grant, datagram.RefusalTicket
	case g.config.Security == nil:
		return datagram.Grant[Identity]{Secret: datagram.GetPlaintextSecret(), Lifetime: ticket.MaxLifetime}, datagram.RefusalNone
	}
	content, isValid := g.config.ClusterKeys.Open(sealed)
	if grant.Lifetime = time.Until(content.ExpiresAt); !isValid || grant.Lifetime <= 0 {
		return grant, datagram.RefusalTicket
	}
	identity, err := g.config.Security.DecodeClaims(content.Claims)
	if err != nil {
		return grant, datagram.RefusalTicket
	}
	identity.keyID = content.KeyID
	grant.Secret, grant.Identity = content.Secret, identity
	return grant, datagram.RefusalNone
}

func (g *sessionGate) GetGreeting() *api.Greeting {
	greeting := &api.Greeting{
		ProtocolVersion: api.MaxProtocolVersion, MemberName: g.config.Name, Address: g.config.Address, ClusterId: g.clusterID.Load(),
	}
	if g.announcer != nil {
		g.announcer.AddRecentVersions(greeting, datagram.MaxGreetingBytes, g.clock.Now())
	}
	return greeting
}

func (g *sessionGate) Acquire(identity Identity) bool {
	return g.config.Sessions.Acquire(identity.Name, 1) == nil
}

func (g *sessionGate) Release(identity Identity) { g.config.Sessions.Release(identity.Name, 1) }

func (g *sessionGate) IsTrusted(identity Identity) bool {
	return g.config.Security == nil || identity.CheckValidity() == nil && g.config.ClusterKeys.HasKey(identity.keyID)
}
