package etcdcompat

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/epochkv/epochkv/internal/harness/revisions"
)

func convertKey(key *mvccpb.KeyValue) revisions.Key {
	return revisions.Key{
		Name: string(key.Key), Value: string(key.Value),
		CreateRevision: key.CreateRevision, ModRevision: key.ModRevision, Version: key.Version, Lease: key.Lease,
	}
}

// recorder records the calls and watches of etcd clients.
type recorder struct {
	start time.Time
	// changeCount counts the acknowledged changes, and valueCount the values drawn.
	changeCount, valueCount atomic.Int64
	mutex                   sync.Mutex
	history                 revisions.History
}

// runCall runs a random call. modRevisions holds the last mod revision that the worker has seen of each key.
func (r *recorder) runCall(ctx context.Context, etcd *clientv3.Client, modRevisions map[string]int64) {
	ctx, cancel := context.WithTimeout(ctx, []time.Duration{2 * time.Second, 2 * time.Second, 20 * time.Millisecond}[rand.IntN(3)])
	defer cancel()
	call := &revisions.Call{Kind: revisions.Kind(rand.IntN(4)), Name: fmt.Sprintf("%d/%d", rand.IntN(2), rand.IntN(3)), Start: time.Since(r.start)}
	if call.Kind == revisions.Put || call.Kind == revisions.Swap {
		call.Value = fmt.Sprint(r.valueCount.Add(1))
	}
	transaction := etcd.Txn(ctx)
	switch call.Kind {
	case revisions.List:
		call.Name = call.Name[:2]
		transaction.Then(clientv3.OpGet(call.Name, clientv3.WithPrefix()))
	case revisions.Swap:
		call.ExpectedRevision = modRevisions[call.Name]
		transaction.If(clientv3.Compare(clientv3.ModRevision(call.Name), "=", call.ExpectedRevision)).Then(clientv3.OpPut(call.Name, call.Value))
	case revisions.Put:
		transaction.Then(clientv3.OpPut(call.Name, call.Value))
	case revisions.Delete:
		transaction.Then(clientv3.OpDelete(call.Name))
	}
	response, err := transaction.Commit()
	if call.End = time.Since(r.start); err == nil {
		call.Revision, call.Outcome = response.Header.Revision, revisions.Unchanged
		if call.Kind == revisions.List {
			for _, key := range response.Responses[0].GetResponseRange().Kvs {
				call.Keys, modRevisions[string(key.Key)] = append(call.Keys, convertKey(key)), key.ModRevision
			}
		} else if response.Succeeded && (call.Kind != revisions.Delete || response.Responses[0].GetResponseDeleteRange().Deleted > 0) {
			call.Outcome = revisions.Changed
			r.changeCount.Add(1)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Calls = append(r.history.Calls, call)
}

// runWatch records a watch from firstRevision, or from the present if that is 0, until ctx ends or it has lastRevision.
func (r *recorder) runWatch(ctx context.Context, etcd *clientv3.Client, prefix string, firstRevision int64, lastRevision *atomic.Int64,
) (*revisions.Watch, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for ctx.Err() == nil {
			time.Sleep(50 * time.Millisecond)
			_ = etcd.RequestProgress(ctx) // It fails once the watch has ended.
		}
	}()
	watch := &revisions.Watch{Prefix: prefix, FirstRevision: firstRevision}
	for response := range etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(firstRevision), clientv3.WithCreatedNotify()) {
		if err := response.Err(); err != nil {
			return nil, err
		}
		for _, event := range response.Events {
			watch.Events, watch.LastRevision = append(watch.Events, convertKey(event.Kv)), event.Kv.ModRevision
		}
		if response.IsProgressNotify() {
			watch.LastRevision = max(watch.LastRevision, response.Header.Revision)
		}
		if watch.FirstRevision == 0 {
			watch.FirstRevision = response.Header.Revision + 1
		}
		if last := lastRevision.Load(); last != 0 && watch.LastRevision >= last {
			return watch, nil
		}
	}
	return nil, fmt.Errorf("the watch of %q has ended at revision %d: %w", prefix, watch.LastRevision, ctx.Err())
}

func TestHistoryUnderFaultsIsLinearizableAndWatchesHaveNoGap(t *testing.T) {
	t.Parallel()
	c, r := startCluster(t, withFourNodes), &recorder{start: time.Now()}
	var workers, watchers sync.WaitGroup
	var lastRevision atomic.Int64
	startWatchers := func(firstRevision int64) {
		for index, url := range c.ListEtcdURLs() {
			etcd := newEtcdClient(t, clientv3.Config{Endpoints: []string{url}})
			watchers.Go(func() {
				watch, err := r.runWatch(c.ctx, etcd, []string{"", "0/", "1/2", "none"}[(index+int(firstRevision))%4], firstRevision, &lastRevision)
				if err != nil {
					t.Error(err)
					return
				}
				r.mutex.Lock()
				defer r.mutex.Unlock()
				r.history.Watches = append(r.history.Watches, watch)
			})
		}
	}
	startWatchers(2)
	load, stopLoad := context.WithCancel(c.ctx)
	defer func() { stopLoad(); workers.Wait() }()
	for index := range 12 {
		etcd := newEtcdClient(t, clientv3.Config{Endpoints: c.ListEtcdURLs()[index%4:][:1]})
		workers.Go(func() {
			for modRevisions := map[string]int64{}; load.Err() == nil; time.Sleep(time.Millisecond) {
				r.runCall(load, etcd, modRevisions)
			}
		})
	}
	waitForChanges := func(fault string) {
		expectedCount := r.changeCount.Load() + 200
		c.waitUntil("changes after the "+fault, func() bool { return r.changeCount.Load() >= expectedCount })
		startWatchers(r.changeCount.Load() / 2)
	}
	waitForChanges("start")
	c.runFaults(waitForChanges)
	stopLoad()
	workers.Wait()

	// An abandoned write can still apply, so the reference is read after the other watches have ended.
	etcd := c.connect()
	getRevision := func() int64 {
		response, err := etcd.Get(c.ctx, "none")
		check(t, err)
		return response.Header.Revision
	}
	lastRevision.Store(getRevision())
	watchers.Wait()
	lastRevision.Store(getRevision())
	reference, err := r.runWatch(c.ctx, etcd, "", 2, &lastRevision)
	check(t, err)
	r.history.Events = reference.Events
	check(t, r.history.Check())
	t.Logf("%d calls, %d events and %d watches", len(r.history.Calls), len(r.history.Events), len(r.history.Watches))
}

func TestMutexesElectionsAndSTMSurviveFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withFourNodes)
	newSession := func() *concurrency.Session {
		session, err := concurrency.NewSession(c.connect(), concurrency.WithTTL(15))
		check(t, err)
		return session
	}
	leader, successor := newSession(), newSession()
	election := concurrency.NewElection(leader, "election")
	check(t, election.Campaign(c.ctx, "leader"))
	isSuccessorElected := make(chan error, 1)
	go func() {
		err := concurrency.NewElection(successor, "election").Campaign(c.ctx, "successor")
		for ; err != nil && c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) { // A crash fails the calls through that node.
			err = concurrency.NewElection(successor, "election").Campaign(c.ctx, "successor")
		}
		isSuccessorElected <- err
	}()

	var workers sync.WaitGroup
	var holderCount, lockCount, transferCount, lastRevision atomic.Int64
	load, stopLoad := context.WithCancel(c.ctx)
	defer func() { stopLoad(); workers.Wait() }()
	for range 4 {
		session := newSession()
		workers.Go(func() {
			for mutex := concurrency.NewMutex(session, "mutex"); load.Err() == nil; {
				if mutex.Lock(load) != nil {
					continue
				}
				revision := mutex.Header().Revision
				if count := holderCount.Add(1); count != 1 || lastRevision.Swap(revision) > revision {
					t.Errorf("%d sessions hold the mutex, one from revision %d", count, revision)
				}
				time.Sleep(time.Millisecond)
				lockCount.Add(1)
				holderCount.Add(-1)
				for mutex.Unlock(c.ctx) != nil && c.ctx.Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}
		})
		workers.Go(func() {
			for load.Err() == nil {
				if _, err := concurrency.NewSTM(session.Client(), transferUnit, concurrency.WithAbortContext(load)); err == nil {
					transferCount.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	c.runFaults(func(fault string) {
		locks, transfers := lockCount.Load()+10, transferCount.Load()+10
		c.waitUntil("locks and transfers after the "+fault, func() bool { return lockCount.Load() >= locks && transferCount.Load() >= transfers })
	})
	stopLoad()
	workers.Wait()
	_, err := concurrency.NewSTM(c.connect(), func(stm concurrency.STM) error {
		if debit, credit := readBalances(stm); debit+credit != 0 || credit < transferCount.Load() {
			return fmt.Errorf("the balances are %d and %d after %d transfers", debit, credit, transferCount.Load())
		}
		return nil
	})
	check(t, err)
	if len(isSuccessorElected) > 0 {
		t.Fatal("the leader has lost its lease")
	}
	check(t, election.Resign(c.ctx))
	check(t, <-isSuccessorElected)
}

func readBalances(stm concurrency.STM) (debit, credit int64) {
	_, _ = fmt.Sscan(stm.Get("debit"), &debit) // An absent key is 0.
	_, _ = fmt.Sscan(stm.Get("credit"), &credit)
	return debit, credit
}

func transferUnit(stm concurrency.STM) error {
	debit, credit := readBalances(stm)
	stm.Put("debit", fmt.Sprint(debit-1))
	stm.Put("credit", fmt.Sprint(credit+1))
	return nil
}
