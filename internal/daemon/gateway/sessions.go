package gateway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/validation"
)

// grantCheckTimeout leaves the caller of Lock most of api.GrantTimeout for its first renewal.
const grantCheckTimeout = 250 * time.Millisecond

// attachedMessage is a request whose key can end with a session.
type attachedMessage interface {
	GetSession() string
	GetSessionToken() uint64
}

// sharingMessage is a request for a lease that can have other holders.
type sharingMessage interface {
	GetPermits() uint32
	GetShared() bool
}

// getSessionFields returns the native fields of an attachment. Their request must pass checkSessions, which justifies proof.
func getSessionFields(message attachedMessage) (key []byte, token uint64, proof uint32) {
	if key, token = []byte(message.GetSession()), message.GetSessionToken(); token != 0 {
		proof = validation.ComputeSessionProof(key, token)
	}
	return key, token, proof
}

// setLeaseFields copies the session and the sharing of message, if it has those fields, to request.
func setLeaseFields(request *api.Request, message any) error {
	if attached, canAttach := message.(attachedMessage); canAttach {
		request.SessionKey, request.SessionToken, request.SessionProof = getSessionFields(attached)
	}
	sharing, canShare := message.(sharingMessage)
	switch {
	case !canShare:
	case sharing.GetShared() && sharing.GetPermits() != 0:
		return newInvalidError("permits is %d and shared is set: expected at most one of them", sharing.GetPermits())
	case sharing.GetShared():
		request.PermitCount = api.SharedPermitCount
	default:
		request.PermitCount = sharing.GetPermits()
	}
	return nil
}

// checkSessions rejects an authorized request that names something other than a live session, unless an earlier call has
// stored its outcome. HTTP and gRPC have no session_proof, by which the owner of an attached key could tell.
func (s *service) checkSessions(ctx context.Context, request *api.Request) error {
	key, token := request.SessionKey, request.SessionToken
	err := s.checkSession(ctx, request.Scope, key, token)
	for _, operation := range request.Transaction.GetOperations() {
		if err == nil {
			key, token = operation.SessionKey, operation.SessionToken
			err = s.checkSession(ctx, request.Scope, key, token)
		}
	}
	if errors.Is(err, client.ErrLeaseLost) && len(request.IdempotencyKey) > 0 {
		return s.resolveInEndedSession(ctx, request, clientcore.NewKeyResolution(request, key, token), err)
	}
	if errors.Is(err, client.ErrLeaseLost) && request.Sequence&api.AnonymousSequenceBit != 0 {
		return s.explainEndedSession(ctx, request, err)
	}
	return err
}

// checkSessionAfterGrant releases the lease with token, which the LOCK_ENQUEUE request has got, if its session has ended
// during the wait. If the session cannot be read in time the grant stands, and ends with its session like any other.
func (s *service) checkSessionAfterGrant(ctx context.Context, request *api.Request, token uint64) error {
	if request.SessionToken == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, grantCheckTimeout)
	defer cancel()
	err := s.checkSession(ctx, request.Scope, request.SessionKey, request.SessionToken)
	if !errors.Is(err, client.ErrLeaseLost) {
		return nil
	}
	s.releaseGrant(ctx, request, token)
	return err
}

func (s *service) checkSession(ctx context.Context, scope uint64, key []byte, token uint64) error {
	if len(key) == 0 || token == 0 {
		return nil // The request has no session, or fails validation.
	}
	session, err := s.backend.TryDo(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key, KeysOnly: true, Scope: scope})
	if err == nil && session.HolderCount != 0 { // Only a shared key needs the token, which an owner of release 0.4.0 rejects.
		session, err = s.backend.TryDo(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key, Token: token, KeysOnly: true, Scope: scope})
	}
	switch {
	case err != nil && !errors.Is(err, client.ErrNotFound):
		return err
	case session.Token == token && session.IsSession:
		return nil
	case session.Token == token || token > session.CommitVersion:
		return newInvalidError("key %.100q with token %d is no session: acquire it with is_session", key, token)
	default:
		return fmt.Errorf("%w: session %.100q with token %d has ended", client.ErrLeaseLost, key, token)
	}
}

// resolveInEndedSession returns nil if request will only replay an outcome. Otherwise it ensures that no attempt of
// request applies, and returns sessionErr.
func (s *service) resolveInEndedSession(ctx context.Context, request, resolution *api.Request, sessionErr error) error {
	outcome, err := s.backend.TryDo(ctx, resolution)
	switch {
	case !isDecision(outcome):
		return err
	case !clientcore.IsReplayable(outcome):
		return sessionErr
	case err == nil && request.Transaction == nil && request.StartsTTL() && !request.HasGeneratedKey():
		result := toFailure(sessionErr) // The owner may not have removed the lease yet.
		result.message.Current = newEntry(client.Record{Key: string(request.Key), Version: outcome.Version})
		return result
	default:
		return nil
	}
}

func (s *service) ListAttached(ctx context.Context, request *api.ListAttachedRequest) (*api.ListAttachedResponse, error) {
	if err := authorize(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(request.Session)}); err != nil {
		return nil, err
	}
	if request.Session == "" {
		return nil, newInvalidError("session is empty")
	}
	list := func(ctx context.Context, prefix string, options client.ListOptions) iter.Seq2[client.Record, error] {
		return s.backend.ListAttached(ctx, request.Session, prefix, options)
	}
	entries, token, err := readFilteredPage(ctx, s, request, list, func(record client.Record) (*api.Entry, string) {
		return newEntry(record), record.Key
	})
	return &api.ListAttachedResponse{Entries: entries, NextPageToken: token}, err
}

func (s *service) TransferLease(ctx context.Context, request *api.TransferLeaseRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, nil, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_TRANSFER, Token: request.Token, Holder: []byte(request.Successor),
	}))
}

func (s *service) ClaimLease(ctx context.Context, request *api.ClaimLeaseRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, nil, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_CLAIM, Holder: []byte(request.Holder), TtlMs: request.TtlMs,
	}))
}
