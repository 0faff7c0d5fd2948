package reactor

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

var (
	errTicketEnded = errors.New("the ticket of the connection has expired, or its cluster key has ended")
	errJoinRefused = errors.New("the join has been refused")
)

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
		// The end of the key enforces this bound, so the nodes' wall clocks need not agree within minutes.
		lifetime = min(lifetime, s.config.ClusterKeys.GetTicketLifetime())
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
	checkAuthority, reference, expiresAt := grant.Identity.CheckValidity, grant.Identity.ticket, time.Now().Add(grant.Lifetime)
	accepted.identity = grant.Identity
	accepted.identity.CheckValidity = func() error {
		if time.Now().After(expiresAt) || !s.config.ClusterKeys.IsValid(reference) {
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
	identity.ticket = content.Reference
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
	return g.config.Security == nil || identity.CheckValidity() == nil && g.config.ClusterKeys.IsValid(identity.ticket)
}
