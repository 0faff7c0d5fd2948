package loadgen

import (
	"bytes"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// fakeStore is a correct in-memory store that answers inside Start, unless intercept changes that.
type fakeStore struct {
	mutex   sync.Mutex
	records map[string]*fakeRecord
	version uint64
	// intercept, if not nil, runs under the mutex before each request, and may set the answer's delay or replace the answer.
	intercept func(request *Request, record *fakeRecord) (delay time.Duration, answer *client.Result, err error)
}

type fakeRecord struct {
	current, previous client.Record
	expiry            time.Time
}

func newFakeStore() *fakeStore { return &fakeStore{records: map[string]*fakeRecord{}} }

func (s *fakeStore) newClient(*client.Poller) (Client, error) { return s, nil }

func (s *fakeStore) Close() error { return nil }

func (s *fakeStore) Start(requests []*Request) {
	for _, request := range requests {
		delay, result, err := s.answer(request)
		if delay == 0 {
			request.Callback(result, err)
		} else {
			time.AfterFunc(delay, func() { request.Callback(result, err) })
		}
	}
}

func (s *fakeStore) answer(request *Request) (delay time.Duration, result client.Result, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record := s.records[request.Key]
	if record == nil {
		record = &fakeRecord{}
		s.records[request.Key] = record
	}
	if record.current.Token != 0 && time.Now().After(record.expiry) {
		record.current = client.Record{}
	}
	if s.intercept != nil {
		var answer *client.Result
		if delay, answer, err = s.intercept(request, record); answer != nil {
			return delay, *answer, err
		}
	}
	result.Record, err = s.execute(request, record)
	return delay, result, err
}

func (s *fakeStore) execute(request *Request, record *fakeRecord) (client.Record, error) {
	current := &record.current
	switch {
	case request.Kind == history.KindGet && current.Version == 0:
		return client.Record{}, client.ErrNotFound
	case request.Kind == history.KindGet:
		return *current, nil
	case request.Token == 0 && current.Token != 0:
		return client.Record{}, client.ErrLeaseHeld
	case request.Token != current.Token:
		return client.Record{}, client.ErrLeaseLost
	}
	s.version++
	record.previous = *current
	current.Version, current.Value = s.version, bytes.Clone(request.Value)
	if request.Kind == history.KindAcquire {
		current.Token, current.TTL = s.version, request.TTL
	}
	record.expiry = time.Now().Add(current.TTL)
	return *current, nil
}
