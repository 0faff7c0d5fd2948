package kv

import (
	"bytes"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A session is a lease, in any partition. An attached record ends only after that partition has committed the end of
// the session's token, which never reverses. So it has no TTL, and its owner asks about its session (watched_sessions.go).
// The questions and answers are not replicated, and any can be lost. See journal/sessions.md and spec/session.pml.

const (
	// sessionRetryInterval follows a question that gets no answer.
	sessionRetryInterval = 750 * time.Millisecond
	// maxSessionCheckInterval bounds the time from an answer to the next question.
	maxSessionCheckInterval = 15 * time.Second
	// sessionAskerRetention is the least time for which a session's owner remembers who has asked.
	sessionAskerRetention = 20 * time.Second
)

// SessionCheck is a question about a session to which records are attached, or its answer.
type SessionCheck struct {
	SessionKey   []byte
	SessionToken uint64
	Asker        SessionAsker
	// RetryCount is the number of questions about the session since the last answer, without this one.
	RetryCount uint32
	// HasEnded and Remaining belong to the answer.
	HasEnded  bool
	Remaining time.Duration
}

// SessionAsker is the receiver of an answer. It is zero in the evaluator's own questions.
type SessionAsker struct {
	Partition uint64
	Node      uint32
	// Relay is the node through which the question has come, or 0.
	Relay uint32
	// Slot is set by a node of release 0.4.0, which asks for each record.
	Slot records.Slot
}

// sessionNotice is one answer for each of askers, of which there is at least one.
type sessionNotice struct {
	answer SessionCheck
	askers []SessionAsker
}

// sessionState is an owner's knowledge of sessions.
type sessionState struct {
	watched watchedSessions
	// notices wait for TakeSessionChecks.
	notices []sessionNotice
	// askers holds two generations of those who have asked about the partition's own sessions, by token.
	askers    [2]map[uint64][]SessionAsker
	rotatedAt time.Duration
}

// isAttached reports whether record ends with its session. A waiter and an unrenewed grant have a TTL.
func isAttached(record *records.Record) bool {
	return record.SessionToken != 0 && (record.Key.Space == records.SpaceUser || isHolderKey(record.Key)) && !isUnrenewedGrant(record)
}

// keepsSession reports whether record and the encoded record old are attached to the same session.
func keepsSession(record *records.Record, old []byte) bool {
	if !isAttached(record) {
		return false
	}
	var oldRecord records.Record
	oldRecord.MustDecode(old)
	return isAttached(&oldRecord) && oldRecord.SessionToken == record.SessionToken && bytes.Equal(oldRecord.SessionKey, record.SessionKey)
}

// TakeSessionChecks removes and visits up to maxCount questions and answers, and returns their number.
// The answers tell of sessions that have ended since AnswerSessionCheck.
func (e *Evaluator) TakeSessionChecks(maxCount int, visit func(SessionCheck)) (count int) {
	s := &e.sessions
	for ; len(s.notices) > 0 && count < maxCount; count++ {
		notice := &s.notices[0]
		answer := notice.answer
		if answer.Asker = popFirst(&notice.askers); len(notice.askers) == 0 {
			popFirst(&s.notices)
		}
		visit(answer)
	}
	return count + e.takeSessionQuestions(maxCount-count, visit)
}

// popFirst removes and returns the first element of queue. The last one releases its memory.
func popFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	if *queue = (*queue)[1:]; len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// AnswerSessionCheck completes check, whose session's key is in the store's range, from the committed state.
// The end of a token is then a fact even if this owner has been replaced, so it needs no confirmation.
func (e *Evaluator) AnswerSessionCheck(check *SessionCheck, now time.Duration) {
	// The token can be newer than a replaced owner. During a lease delay, a lost session can still have its holder.
	if check.SessionToken > uint64(e.store.version) || e.store.leaseDelay.isActive() {
		check.Remaining = sessionRetryInterval
		return
	}
	slot := e.store.findSession(check.SessionKey, check.SessionToken)
	if check.HasEnded = slot == records.NoSlot; check.HasEnded {
		return
	}
	check.Remaining = min(max(e.store.table.GetDeadline(slot)-now, 0), maxSessionCheckInterval)
	askers := &e.sessions.askers[0]
	if *askers == nil {
		*askers = map[uint64][]SessionAsker{}
	}
	(*askers)[check.SessionToken] = append((*askers)[check.SessionToken], check.Asker)
}

// findSession returns the slot of the lease with name and token, or of its reservation, or records.NoSlot.
func (s *Store) findSession(name []byte, token uint64) records.Slot {
	for _, key := range [...]records.Key{{Name: name}, getReservationKey(name), getHolderKey(name, token)} {
		if slot, encoded := s.table.Find(key); encoded != nil {
			var record records.Record
			if record.MustDecode(encoded); record.Token == token {
				return slot
			}
		}
	}
	return records.NoSlot
}

// noteLeaseEnd follows the committed removal of lease, and tells those who have asked about it as a session.
// They get the end of a revoked one when its reservation ends, which removes the key again.
func (e *Evaluator) noteLeaseEnd(lease *records.Record, event api.EventType) {
	s := &e.sessions
	if len(s.askers[0])+len(s.askers[1]) == 0 {
		return
	}
	for _, generation := range s.askers {
		askers := generation[lease.Token]
		if len(askers) == 0 {
			continue
		}
		// An immediate revocation has no reservation, so the askers of any revocation are told to ask again.
		answer := SessionCheck{SessionKey: bytes.Clone(lease.Key.Name), SessionToken: lease.Token}
		answer.HasEnded = event != eventRevoke && !e.store.leaseDelay.isActive()
		s.notices = append(s.notices, sessionNotice{answer, askers})
		delete(generation, lease.Token)
	}
}

// expireSessionState forgets old askers.
func (e *Evaluator) expireSessionState() {
	if s := &e.sessions; e.now-s.rotatedAt >= sessionAskerRetention {
		s.askers, s.rotatedAt = [2]map[uint64][]SessionAsker{nil, s.askers[0]}, e.now
	}
}

const supersededSessionMessage = "the session has ended: the key is attached to a later one with the same key"

// hasLaterSession reports whether the record shows that the session with key and token has ended. A late put of that
// session must not replace it, or it would be removed while its own session lasts.
func (r *tailRecord) hasLaterSession(key []byte, token uint64) bool {
	return token != 0 && r.SessionToken > token && bytes.Equal(r.SessionKey, key)
}
