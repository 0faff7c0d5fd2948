package gateway

import (
	"cmp"
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/semaphore"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/backend"
	"github.com/epochkv/epochkv/internal/limiter"
)

// service implements the Store service for both protocols. Its errors are those of package client, or failures.
type service struct {
	api.UnimplementedStoreServer
	backend      backend.Backend
	expiryChecks expiryChecks
	stopping     context.Context
	pools        callPools
	buffers      *limiter.Buffers
	lists        *listQueue
	cluster      *clusterChecker
	// fetching counts toward maxFetchingBytes, and sending toward maxSendingBytes.
	fetching, sending *semaphore.Weighted
}

// keyedMessage is a message that names a key.
type keyedMessage interface {
	GetKey() string
	GetKeyBytes() []byte
}

func getKey(message keyedMessage) (string, error) {
	return chooseKey("key", message.GetKey(), message.GetKeyBytes())
}

// chooseKey returns the value of whichever of the fields name and name_bytes is set.
func chooseKey(name, text string, raw []byte) (string, error) {
	if text != "" && len(raw) > 0 {
		return "", newInvalidError("both %s and %s_bytes are set", name, name)
	}
	return text + string(raw), nil
}

func newEntry(record client.Record) *api.Entry {
	entry := &api.Entry{
		Value: record.Value, Version: record.Version,
		Token: record.Token, Holder: toValidText(record.Holder), TtlMs: uint32(record.TTL.Milliseconds()),
		Session: toValidText(record.Session), HolderCount: record.Sharing.HolderCount, IsSession: record.IsSession, IsOffered: record.IsOffered,
		RevokedBy: toValidText(record.RevokedBy),
	}
	if entry.Shared = record.Sharing.Permits == api.SharedPermitCount; !entry.Shared {
		entry.Permits = record.Sharing.Permits
	}
	if utf8.ValidString(record.Key) {
		entry.Key = record.Key
	} else {
		entry.KeyBytes = []byte(record.Key)
	}
	return entry
}

// forward runs a call on one key.
func (s *service) forward(ctx context.Context, call keyCall) (*api.Entry, error) {
	if err := s.prepareCall(ctx, &call); err != nil {
		return nil, err
	}
	return call.convertResponse(s.sendRequest(ctx, call.request))
}

func (s *service) prepareCall(ctx context.Context, call *keyCall) error {
	if err := call.prepareRequest(ctx); err != nil {
		return err
	}
	return s.checkSessions(ctx, call.request)
}

func toDuration(milliseconds uint32) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (s *service) Get(ctx context.Context, request *api.GetRequest) (*api.Entry, error) {
	return s.forward(ctx, newGetCall(request))
}

func (s *service) Put(ctx context.Context, request *api.PutRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, request.IfVersion, &api.Request{
		Operation: api.Operation_OPERATION_PUT, Value: request.Value, IfAbsent: request.IfAbsent, Token: request.GetToken(),
	}))
}

func (s *service) Delete(ctx context.Context, request *api.DeleteRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, request.IfVersion, &api.Request{Operation: api.Operation_OPERATION_DELETE, Token: request.GetToken()}))
}

func (s *service) AcquireLease(ctx context.Context, request *api.AcquireLeaseRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, nil, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Holder: []byte(request.Holder), Value: request.Value, TtlMs: getTTLMilliseconds(request.TtlMs),
		IsSession: request.IsSession,
	}))
}

func getTTLMilliseconds(requested uint32) uint32 {
	return cmp.Or(requested, uint32(api.DefaultTTL.Milliseconds()))
}

func (s *service) RenewLease(ctx context.Context, request *api.RenewLeaseRequest) (*api.Entry, error) {
	return s.forward(ctx, newRenewalCall(request))
}

func (s *service) ReleaseLease(ctx context.Context, request *api.ReleaseLeaseRequest) (*api.Entry, error) {
	return s.forward(ctx, newKeyCall(request, nil, &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Token: request.Token}))
}

func (s *service) RevokeLease(ctx context.Context, request *api.RevokeLeaseRequest) (*api.Entry, error) {
	revocation := &api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Token: request.GetToken(), IsImmediate: request.Immediate}
	return s.forward(ctx, newKeyCall(request, nil, revocation))
}

func (s *service) GetLeader(ctx context.Context, request *api.GetRequest) (*api.Entry, error) {
	entry, err := s.Get(ctx, request)
	if err == nil && entry.Token == 0 {
		return nil, fmt.Errorf("%w: the key is not a lease", client.ErrNotFound)
	}
	return entry, err
}

func (s *service) Lock(ctx context.Context, request *api.LockRequest) (*api.Entry, error) {
	ttlMs := getTTLMilliseconds(request.TtlMs)
	call := newKeyCall(request, nil, &api.Request{
		Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Holder: []byte(request.Holder), Value: request.Value, TtlMs: ttlMs,
	})
	if err := call.prepareRequest(ctx); err != nil {
		return nil, err
	}
	if request.Holder == "" {
		return nil, newInvalidError("holder is empty")
	}
	if err := s.checkSessions(ctx, call.request); err != nil {
		return nil, err
	}
	ctx, cancel := s.withShutdown(ctx)
	defer cancel()
	startedAt := time.Now()
	token, err := s.waitForGrant(ctx, call.request)
	if err == nil {
		err = s.checkSessionAfterGrant(ctx, call.request, token)
	}
	if err == nil {
		err = s.checkCallerAfterGrant(ctx, call.request, token, time.Since(startedAt))
	}
	if err != nil {
		return nil, err
	}
	return newEntry(client.Record{
		Key: call.key, Token: token, Holder: request.Holder, TTL: toDuration(ttlMs),
		Session: request.GetSession(), Sharing: client.Sharing{Permits: call.request.PermitCount},
	}), nil
}

// authorizeKey returns the key of message if the sender may run operation on it.
func authorizeKey(ctx context.Context, message keyedMessage, operation api.Operation) (string, error) {
	key, err := getKey(message)
	if err != nil {
		return "", err
	}
	return key, authorize(ctx, &api.Request{Operation: operation, Key: []byte(key)})
}

// withShutdown returns a context that also ends when the node shuts down.
func (s *service) withShutdown(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(s.stopping, func() { cancel(errShuttingDown) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
