package client

import (
	"cmp"
	"fmt"

	"github.com/epochkv/epochkv/api"
)

// Option qualifies a write. A write fails with ErrInvalid if it cannot enforce an option, or if two options of the
// same kind have different values.
type Option struct {
	hasIfVersion, hasToken, hasIdempotencyKey bool
	hasPermitCount                            bool
	ifAbsent, isImmediate, hasEndedSession    bool
	// hasConflict is set if mergeOptions has found two values for one option.
	hasConflict    bool
	ifVersion      uint64
	token          uint64
	idempotencyKey string
	actor          string
	session        sessionName
	// sessionHandle is nil for the result of FindSession, which sets hasEndedSession instead.
	sessionHandle *Session
	permitCount   uint32
	isSession     bool
}

// IfVersion makes a put, a delete or a renewal fail with ErrConditionFailed unless the key has that version.
// No key has version 0, and IfVersion(0) is ErrInvalid.
func IfVersion(version uint64) Option { return Option{hasIfVersion: true, ifVersion: version} }

// IfAbsent makes a put fail with ErrConditionFailed if the key exists.
func IfAbsent() Option { return Option{ifAbsent: true} }

// Immediately makes a revocation free the key at once. It states that the holder is dead: a live one can rely on its
// lease beside the next holder, until its next renewal.
func Immediately() Option { return Option{isImmediate: true} }

// WithPermits makes an acquisition share its key, as LeaseOptions.Permits does. api.SharedPermitCount takes a read lock.
// WithPermits(0) is ErrInvalid.
func WithPermits(count uint32) Option { return Option{hasPermitCount: true, permitCount: count} }

// WithToken lets a put or a delete write the key of the lease that has this fencing token.
// No lease has token 0, and WithToken(0) is ErrInvalid.
func WithToken(token uint64) Option { return Option{hasToken: true, token: token} }

// WithIdempotencyKey makes a repetition of the write, from any client with the same certificate name and within
// api.IdempotencyRetention, return the first outcome instead of applying again. An empty key is ErrInvalid.
// After ErrQuotaExceeded, a later repetition is evaluated again, and can apply.
//
// The repetition of a successful acquisition or renewal restarts the TTL. If the lease has ended, it fails with
// ErrLeaseLost, and Result.Version is the version that the first call wrote.
func WithIdempotencyKey(key string) Option {
	return Option{hasIdempotencyKey: true, idempotencyKey: key}
}

func mergeOptions(merged Option, options []Option) Option {
	for _, option := range options {
		if option.hasIfVersion {
			merged.hasConflict = merged.hasConflict || merged.hasIfVersion && merged.ifVersion != option.ifVersion
			merged.hasIfVersion, merged.ifVersion = true, option.ifVersion
		}
		if option.hasToken {
			merged.hasConflict = merged.hasConflict || merged.hasToken && merged.token != option.token
			merged.hasToken, merged.token = true, option.token
		}
		if option.hasIdempotencyKey {
			isDifferent := merged.hasIdempotencyKey && merged.idempotencyKey != option.idempotencyKey
			merged.hasConflict = merged.hasConflict || isDifferent
			merged.hasIdempotencyKey, merged.idempotencyKey = true, option.idempotencyKey
		}
		if option.session != (sessionName{}) {
			merged.hasConflict = merged.hasConflict || merged.session != (sessionName{}) && merged.session != option.session
			merged.session, merged.sessionHandle = option.session, cmp.Or(option.sessionHandle, merged.sessionHandle)
		}
		if option.hasPermitCount {
			merged.hasConflict = merged.hasConflict || merged.hasPermitCount && merged.permitCount != option.permitCount
			merged.hasPermitCount, merged.permitCount = true, option.permitCount
		}
		merged.isSession = merged.isSession || option.isSession
		merged.actor = cmp.Or(option.actor, merged.actor)
		merged.hasEndedSession = merged.hasEndedSession || option.hasEndedSession
		merged.ifAbsent = merged.ifAbsent || option.ifAbsent
		merged.isImmediate = merged.isImmediate || option.isImmediate
	}
	return merged
}

// fill sets the fields of request that o names. The protocol reads a zero as no condition, so a zero is an error here.
func (o *Option) fill(request *api.Request) error {
	switch {
	case o.hasConflict:
		return fmt.Errorf("%w: the options name two different versions, tokens, permit counts, sessions or idempotency keys", ErrInvalid)
	case o.hasIfVersion && o.ifVersion == 0:
		return fmt.Errorf("%w: no key has version 0; to require an absent key, use the if-absent condition", ErrInvalid)
	case o.hasToken && o.token == 0:
		return fmt.Errorf("%w: no lease has token 0", ErrInvalid)
	case o.hasPermitCount && o.permitCount == 0:
		return fmt.Errorf("%w: the permit count is 0, expected at least 1", ErrInvalid)
	case o.hasIdempotencyKey && o.idempotencyKey == "":
		return fmt.Errorf("%w: the idempotency key is empty", ErrInvalid)
	}
	request.IfVersion, request.IfAbsent, request.Token = o.ifVersion, o.ifAbsent, o.token
	request.IsImmediate, request.Actor = o.isImmediate, o.actor
	request.PermitCount, request.IsSession = o.permitCount, o.isSession
	if o.session != (sessionName{}) {
		request.SessionKey, request.SessionToken, request.ClusterId = []byte(o.session.key), o.session.token, o.session.clusterID
		request.SessionProof = o.session.proof
	}
	if o.hasIdempotencyKey {
		request.IdempotencyKey = []byte(o.idempotencyKey)
	}
	return nil
}
