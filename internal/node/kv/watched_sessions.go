package kv

import (
	"container/heap"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// An attached record is due once it is attached, and at a new owner. The owner then suspends it until its session has
// ended, and asks about each session once for all its records. See journal/asking-once-for-each-session.md.

const (
	// maxResumedGroupCount bounds the groups of slots that one call of resumeEndedRecords visits.
	maxResumedGroupCount = 1024
	// endedSessionRetention is the time for which the owner remembers a session's end. A later record causes a new question.
	endedSessionRetention = 20 * time.Second
)

type sessionID struct {
	key   string
	token uint64
}

// watchedSession is a session to which records of the partition are attached.
type watchedSession struct {
	sessionID
	routingHash uint64
	records     records.SuspendedSet
	// dueAt is the time after which the owner asks again, or forgets the session if it has ended.
	dueAt           time.Duration
	heapIndex       int
	unansweredCount uint32
	hasEnded        bool
}

type watchedSessions struct {
	byID map[sessionID]*watchedSession
	// schedule holds the sessions of byID.
	schedule sessionHeap
	// ended holds the ended sessions that can still have suspended records.
	ended     []*watchedSession
	lastSetID uint32
}

// hasSessionEnded reports whether the due attached record may be removed. Otherwise it suspends slot.
func (e *Evaluator) hasSessionEnded(record *tailRecord, slot records.Slot) bool {
	w := &e.sessions.watched
	session := w.byID[sessionID{string(record.SessionKey), record.SessionToken}]
	if session == nil {
		if w.byID == nil {
			w.byID = map[sessionID]*watchedSession{}
		}
		w.lastSetID++
		session = &watchedSession{
			sessionID: sessionID{string(record.SessionKey), record.SessionToken}, routingHash: routing.HashKey(record.SessionKey),
			records: records.SuspendedSet{ID: w.lastSetID}, dueAt: e.now - 1,
		}
		w.byID[session.sessionID] = session
		heap.Push(&w.schedule, session)
	}
	if !session.hasEnded {
		e.store.table.Suspend(slot, &session.records)
	}
	return session.hasEnded
}

// takeSessionQuestions handles up to maxCount due sessions, and returns their number. It visits a question about each
// one that still has a record, and forgets the others.
func (e *Evaluator) takeSessionQuestions(maxCount int, visit func(SessionCheck)) (count int) {
	w := &e.sessions.watched
	for ; count < maxCount && len(w.schedule) > 0 && w.schedule[0].dueAt < e.now; count++ {
		session := w.schedule[0]
		if session.hasEnded || !e.store.table.HasSuspended(&session.records) {
			heap.Pop(&w.schedule)
			if delete(w.byID, session.sessionID); len(w.byID) == 0 {
				w.byID, w.schedule = nil, nil
			}
			continue
		}
		question := SessionCheck{SessionKey: []byte(session.key), SessionToken: session.token, RetryCount: session.unansweredCount}
		session.unansweredCount++
		w.reschedule(session, e.now+sessionRetryInterval)
		visit(question)
	}
	return count
}

// HandleSessionAnswer takes an answer to a question of any owner of the partition.
func (e *Evaluator) HandleSessionAnswer(answer SessionCheck, now time.Duration) {
	w := &e.sessions.watched
	session := w.byID[sessionID{string(answer.SessionKey), answer.SessionToken}]
	if session == nil || session.hasEnded {
		return
	}
	session.hasEnded, session.unansweredCount = answer.HasEnded, 0
	if answer.HasEnded {
		w.ended = append(w.ended, session)
		w.reschedule(session, now+endedSessionRetention)
	} else {
		w.reschedule(session, now+answer.Remaining+e.expiryMargin)
	}
}

// RepeatSessionQuestions makes a question due about each session whose routing hash isAffected accepts.
func (e *Evaluator) RepeatSessionQuestions(isAffected func(routingHash uint64) bool) {
	w := &e.sessions.watched
	for _, session := range w.schedule {
		if !session.hasEnded && isAffected(session.routingHash) {
			session.dueAt = min(session.dueAt, e.now-1)
		}
	}
	heap.Init(&w.schedule)
}

// resumeEndedRecords makes some of the records of ended sessions due.
func (e *Evaluator) resumeEndedRecords() {
	w := &e.sessions.watched
	for count := 0; count < maxResumedGroupCount && len(w.ended) > 0; count++ {
		if !e.store.table.ResumeGroup(&w.ended[0].records, e.now-e.expiryMargin) {
			popFirst(&w.ended)
		}
	}
}

func (w *watchedSessions) reschedule(session *watchedSession, dueAt time.Duration) {
	session.dueAt = dueAt
	heap.Fix(&w.schedule, session.heapIndex)
}

// sessionHeap implements heap.Interface, by dueAt.
type sessionHeap []*watchedSession

func (h sessionHeap) Len() int           { return len(h) }
func (h sessionHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h sessionHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *sessionHeap) Push(item any) {
	session := item.(*watchedSession)
	session.heapIndex, *h = len(*h), append(*h, session)
}

func (h *sessionHeap) Pop() any {
	last := len(*h) - 1
	session := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return session
}
