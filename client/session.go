package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/validation"
)

// Session keeps any number of leases and records alive, in any partitions, with one renewal. When it expires, is closed
// or is revoked, they all end. Attach them with LeaseOptions.Session or InSession. It is safe for concurrent use.
type Session struct{ lease *Lease }

// OpenSession acquires the lease on key as a session, such as "hosts/web-17", or fails with ErrLeaseHeld.
// ctx does not limit the returned Session.
func (c *Client) OpenSession(ctx context.Context, key string, options LeaseOptions) (*Session, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	lease, _, err := c.acquire(ctx, key, options, clientcore.LeaseOptions{IsSession: true})
	if err != nil {
		return nil, err
	}
	return &Session{lease}, nil
}

// Key returns the key of the session's own lease.
func (s *Session) Key() string { return s.lease.Key() }

// Token returns the fencing token of that lease.
func (s *Session) Token() uint64 { return s.lease.Token() }

// Context is as in Lease. The contexts of the attached leases are cancelled with it.
func (s *Session) Context() context.Context { return s.lease.Context() }

// Err is as in Lease.
func (s *Session) Err() error { return s.lease.Err() }

// Deadline is as in Lease, and is also that of each attached lease.
func (s *Session) Deadline() time.Time { return s.lease.Deadline() }

// SetValue is as in Lease.
func (s *Session) SetValue(ctx context.Context, value []byte) (Result, error) {
	return s.lease.SetValue(ctx, value)
}

// Close ends the handles of the attached leases, and then releases the session. Its keys are free shortly afterwards.
// Errors are as in Lease.Release.
func (s *Session) Close(ctx context.Context) error { return s.lease.Release(ctx) }

// InSession makes the record of a put or an acquisition end with session. A later put without it keeps the record for good.
// Once the session has ended, the write fails with ErrLeaseLost. The repetition of an idempotency key still gets its outcome.
func InSession(session *Session) Option {
	name := sessionName{session.Key(), session.Token(), session.lease.ClusterID(), session.lease.core.GetSessionProof()}
	return Option{session: name, sessionHandle: session}
}

// hasEnded is false for nil.
func (s *Session) hasEnded() bool { return s != nil && s.Err() != nil }

var errEndedSession = fmt.Errorf("%w: the session of the write has ended", ErrLeaseLost)

// checkEndedSession keeps the write from applying in the ended session with key and token, which the owner of its key cannot
// tell. An earlier call may have used its idempotency key, so the call then resolves that key first.
// acquiresInEndedSession tells whether the write attaches a lease to an ended session.
func (c *call) checkEndedSession(key []byte, token uint64, acquiresInEndedSession bool) {
	request := c.coreCall.Request
	switch {
	case c.err != nil:
	case len(request.IdempotencyKey) == 0:
		c.err = errEndedSession
	default:
		c.endedWrite, c.coreCall.Request = request, clientcore.NewKeyResolution(request, key, token)
		c.coreCall.Request.ClusterId, c.acquiresInEndedSession = request.ClusterId, acquiresInEndedSession
	}
}

// endReleasedHandles ends the handles that the write releases, in place of the core, which does not start it now.
// The caller holds the mutex.
func (c *call) endReleasedHandles() {
	c.startedAt, c.hasEndedLease = c.client.now, c.client.core.EndReleasedHandles(cmp.Or(c.endedWrite, c.coreCall.Request))
	if c.coreCall.Timeout == 0 { // The end of a handle may cancel the caller's context, which then cannot end the call.
		c.coreCall.Timeout = c.coreCall.CallerTimeout
	}
}

// startReplay sends endedWrite if result, that of its RESOLVE, is a stored outcome. The write then applies nothing, but
// only it lets the owner reject the idempotency key of a different request.
func (c *call) startReplay(result clientcore.Result) (isStarted bool) {
	write := c.endedWrite
	if !clientcore.IsReplayable(result.Response) {
		return false
	}
	c.endedWrite, c.coreCall.Request, write.ClusterId = nil, write, result.Response.ClusterId
	if write.SessionToken != 0 { // FindSession gets no proof for an ended session.
		write.SessionProof = validation.ComputeSessionProof(write.SessionKey, write.SessionToken)
	}
	if c.coreCall.Timeout != 0 {
		c.coreCall.Timeout = max(c.coreCall.Timeout-(c.client.now-c.startedAt), 1)
	}
	c.client.core.Start(&c.coreCall)
	return true
}

// convertResultInEndedSession returns the error of the write, given the result of its RESOLVE or its replay.
func (c *call) convertResultInEndedSession() error {
	switch {
	case errors.Is(c.result.Err, ErrNeverApplied):
		return errEndedSession
	case c.result.Err == nil && c.acquiresInEndedSession: // The owner may not have removed the lease yet.
		return fmt.Errorf("%w, and the call with this idempotency key applied at version %d", errEndedSession, c.result.Response.Version)
	default:
		return c.result.Err
	}
}

type sessionName struct {
	key              string
	token, clusterID uint64
	proof            uint32
}

// AsSession makes AcquireLease open a session, which its caller renews.
func AsSession() Option { return Option{isSession: true} }

// FindSession returns InSession for the session with key and token, which another program can hold.
// It fails with ErrLeaseLost unless that is a session now. The option is then that of an ended session.
func (c *Client) FindSession(ctx context.Context, key string, token uint64) (Option, error) {
	response, err := c.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key), KeysOnly: true})
	if errors.Is(err, ErrNotFound) || err == nil && (response.Token != token || !response.IsSession) {
		err = fmt.Errorf("%w: key %q has no session with token %d", ErrLeaseLost, key, token)
	}
	name := sessionName{key, token, response.GetClusterId(), response.GetSessionProof()}
	return Option{session: name, hasEndedSession: errors.Is(err, ErrLeaseLost)}, err
}

// ListSessions is ListLeases for the leases that are sessions.
func (c *Client) ListSessions(ctx context.Context, prefix string, options ListOptions) iter.Seq2[LeaseInfo, error] {
	return c.listLeases(ctx, prefix, options, clientcore.ListOptions{Kind: api.ListKind_LIST_KIND_SESSIONS})
}

// ListAttached yields the records under prefix that are attached to a session with sessionKey. It examines every key
// under prefix, and omits the holders of shared keys. An error ends the sequence.
func (c *Client) ListAttached(ctx context.Context, sessionKey, prefix string, options ListOptions) iter.Seq2[Record, error] {
	filter := clientcore.ListOptions{Kind: api.ListKind_LIST_KIND_ATTACHED, SessionKey: []byte(sessionKey), PageSize: leasePageSize}
	return iterateList(ctx, func() *Lister { return c.newLister(prefix, options, filter) }, NewRecord)
}
