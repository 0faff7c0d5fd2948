package kv

import (
	"bytes"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A session is a lease, in any partition. An attached record ends only after that partition has committed the end of
// the session's token, which never reverses. So its deadline is not that of a TTL, but the time at which its owner next
// asks. The questions and answers are not replicated, and any can be lost. See journal/sessions.md and spec/session.pml.

const (
	// sessionRetryInterval follows a question that gets no answer.
	sessionRetryInterval = 750 * time.Millisecond
	// maxSessionCheckInterval bounds the time from an answer to the next question.
	maxSessionCheckInterval = 15 * time.Second
	// sessionAskerRetention is the least time for which a session's owner remembers who has asked.
	sessionAskerRetention = 20 * time.Second
	// maxPendingSessionChecks bounds the questions of one partition that the node has not taken.
	maxPendingSessionChecks = 4096
)

// SessionCheck is a question about the session of an attached record, or its answer.
type SessionCheck struct {
	SessionKey   []byte
	SessionToken uint64
	Asker        SessionAsker
	// HasEnded and Remaining belong to the answer.
	HasEnded  bool
	Remaining time.Duration
}

// SessionAsker locates an attached record. The evaluator sets only Slot.
type SessionAsker struct {
	Partition uint64
	Node      uint32
	Slot      records.Slot
}

// sessionNotice is one answer for each of askers, of which there is at least one.
type sessionNotice struct {
	answer SessionCheck
	askers []SessionAsker
}

// sessionState is an owner's knowledge of sessions.
type sessionState struct {
	// questions and notices wait for TakeSessionChecks.
	questions []SessionCheck
	notices   []sessionNotice
	// ended holds the answers that have ended the sessions of records, until their expiry. Consecutive answers about one
	// session share lastEnded.
	ended     map[records.Slot]*SessionCheck
	lastEnded *SessionCheck
	// askers holds two generations of those who have asked about the partition's own sessions, by token.
	askers    [2]map[uint64][]SessionAsker
	rotatedAt time.Duration
}

// isAttached reports whether the deadline of record is the time of a question. A waiter and an unrenewed grant have a TTL.
func isAttached(record *records.Record) bool {
	return record.SessionToken != 0 && (record.Key.Space == records.SpaceUser || isHolderKey(record.Key)) && !isUnrenewedGrant(record)
}

func (c *SessionCheck) isAbout(record *records.Record) bool {
	return isAttached(record) && record.SessionToken == c.SessionToken && bytes.Equal(record.SessionKey, c.SessionKey)
}

// hasSessionEnded reports whether the due attached record may be removed. Otherwise it asks about its session.
func (e *Evaluator) hasSessionEnded(record *tailRecord) bool {
	s := &e.sessions
	if answer, exists := s.ended[record.slot]; exists && answer.isAbout(&record.Record) {
		return true
	}
	delete(s.ended, record.slot)
	if len(s.questions) < maxPendingSessionChecks {
		s.questions = append(s.questions, SessionCheck{
			SessionKey: bytes.Clone(record.SessionKey), SessionToken: record.SessionToken, Asker: SessionAsker{Slot: record.slot},
		})
	}
	e.store.table.SetDeadline(record.slot, e.now+sessionRetryInterval)
	return false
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
	for ; len(s.questions) > 0 && count < maxCount; count++ {
		visit(popFirst(&s.questions))
	}
	return count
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

// HandleSessionAnswer takes an answer to a question of any owner of the partition.
func (e *Evaluator) HandleSessionAnswer(answer SessionCheck, now time.Duration) {
	slot, table := answer.Asker.Slot, e.store.table
	if slot == records.NoSlot || table.GetDeadline(slot) == records.NoDeadline {
		return
	}
	var record records.Record
	if record.MustDecode(table.Get(slot)); !answer.isAbout(&record) {
		return
	}
	if s := &e.sessions; answer.HasEnded {
		if s.ended == nil {
			s.ended = map[records.Slot]*SessionCheck{}
		}
		if s.lastEnded == nil || !s.lastEnded.isAbout(&record) {
			s.lastEnded = &SessionCheck{SessionKey: bytes.Clone(answer.SessionKey), SessionToken: answer.SessionToken}
		}
		s.ended[slot] = s.lastEnded
		now -= e.expiryMargin
	}
	if _, hasEnded := e.sessions.ended[slot]; !hasEnded || answer.HasEnded {
		table.SetDeadline(slot, now+answer.Remaining)
	}
}

// expireSessionState forgets old askers, and the answers for records that have been removed or rewritten.
func (e *Evaluator) expireSessionState() {
	if s := &e.sessions; e.now-s.rotatedAt >= sessionAskerRetention {
		s.askers, s.ended, s.rotatedAt = [2]map[uint64][]SessionAsker{nil, s.askers[0]}, nil, e.now
	}
}

const supersededSessionMessage = "the session has ended: the key is attached to a later one with the same key"

// hasLaterSession reports whether the record shows that the session with key and token has ended. A late put of that
// session must not replace it, or it would be removed while its own session lasts.
func (r *tailRecord) hasLaterSession(key []byte, token uint64) bool {
	return token != 0 && r.SessionToken > token && bytes.Equal(r.SessionKey, key)
}
