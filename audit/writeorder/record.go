// Package writeorder checks that no write applies twice, or after a write that its caller began later.
//
// In an episode, one caller writes a new key twice through a proxy that disturbs the first write. The proxy then delivers a
// copy of each attempt, and again at the end of the record. A watch gives the order in which the writes have applied.
package writeorder

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/epochkv/epochkv/client"
)

// Cluster tells how to reach a running cluster.
type Cluster struct {
	Endpoints, HTTPAddresses []string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Binary is the command line, and Python an interpreter that can import the package.
	Binary, Python string
}

var (
	keyKinds = []string{"put", "create", "swap", "delete", "commit", "commit-delete", "commit-fenced", "delete-prefix"}
	// leaseKinds write the value of a lease.
	leaseKinds = []string{"renew", "renew-batch", "renew-pipeline", "put-with-token"}
)

type episode struct {
	callerName  string
	fault       fault
	isContended bool
	writes      [2]write
	outcomes    [2]outcome
	// barrier is a version that the key's partition reached after the second write had returned.
	barrier uint64
	// hasLostFence is set if the fence of the second write accepted a lower token after the deliveries.
	hasLostFence bool
}

// Record holds the episodes of a run, and the events of their keys.
type Record struct {
	cluster *Cluster
	// store reaches the nodes without a proxy.
	store *client.Client

	mutex       sync.Mutex
	episodes    []*episode
	repetitions []func()
	events      map[string][]client.Event
}

// Run records one caller for each of callerNames, which are http, grpc, python, go or command, until duration has passed.
func Run(ctx context.Context, cluster *Cluster, callerNames []string, duration time.Duration) (*Record, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints, TLS: cluster.TLS, RequestTimeout: time.Minute})
	if err != nil {
		return nil, err
	}
	defer store.Close()
	watcher, err := store.Watch(ctx, "", client.WatchOptions{Prefix: true})
	if err != nil {
		return nil, err
	}
	defer watcher.Close()
	r := &Record{cluster: cluster, store: store, events: map[string][]client.Event{}}
	watchErrors := make(chan error, 1)
	go func() { watchErrors <- r.collectEvents(ctx, watcher) }()
	var group sync.WaitGroup
	callerErrors, end := make([]error, len(callerNames)), time.Now().Add(duration)
	for index, name := range callerNames {
		group.Go(func() { callerErrors[index] = r.runCaller(ctx, name, end) })
	}
	group.Wait()
	runConcurrently(r.repetitions)
	return r, errors.Join(append(callerErrors, r.waitForEvents(ctx, watchErrors))...)
}

func runConcurrently(functions []func()) {
	var group sync.WaitGroup
	slots := make(chan struct{}, 16)
	for _, function := range functions {
		slots <- struct{}{}
		group.Go(func() { function(); <-slots })
	}
	group.Wait()
}

func (r *Record) collectEvents(ctx context.Context, watcher *client.Watcher) error {
	for {
		events, err := watcher.Next(ctx)
		if err != nil {
			return fmt.Errorf("watch: %w", err)
		}
		r.mutex.Lock()
		for _, event := range events {
			r.events[event.Key] = append(r.events[event.Key], event)
		}
		r.mutex.Unlock()
	}
}

// waitForEvents writes a last key in each episode's tag, and waits for its event.
func (r *Record) waitForEvents(ctx context.Context, watchErrors <-chan error) error {
	var markers []client.Operation
	for _, e := range r.episodes {
		markers = append(markers, client.OpPut("end"+e.writes[0].Key, nil))
	}
	for index, result := range r.store.Batch(ctx, markers...) {
		for hasEvent := false; !hasEvent && result.Err == nil; {
			r.mutex.Lock()
			hasEvent = r.events["end"+r.episodes[index].writes[0].Key] != nil
			r.mutex.Unlock()
			if !hasEvent {
				select {
				case result.Err = <-watchErrors:
				case <-time.After(10 * time.Millisecond):
				}
			}
		}
		if result.Err != nil {
			return result.Err
		}
	}
	return nil
}

func (r *Record) startCaller(ctx context.Context, name string, p *proxy) (caller, error) {
	switch name {
	case "http":
		return newGatewayCaller(newHTTPInvoker(p.listenForHTTP(ctx))), nil
	case "grpc":
		invoke, err := newGRPCInvoker(ctx, p.listenForHTTP(ctx))
		return newGatewayCaller(invoke), err
	case "python":
		return startPythonCaller(ctx, r.cluster.Python, p.listenForNative(ctx))
	case "go":
		store, err := client.New(client.Config{Endpoints: []string{p.listenForNative(ctx)}, SingleConnection: true, TCPOnly: true})
		if err == nil {
			context.AfterFunc(ctx, func() { store.Close() })
		}
		return newGoCaller(store), err
	case "command":
		return newCommandCaller(r.cluster.Binary, p.listenForNative(ctx)), nil
	default:
		return nil, fmt.Errorf("caller %q is unknown", name)
	}
}

func (r *Record) runCaller(ctx context.Context, name string, end time.Time) error {
	p := &proxy{cluster: r.cluster, fault: noFault}
	call, err := r.startCaller(ctx, name, p)
	for err == nil && time.Now().Before(end) {
		err = r.runEpisode(ctx, drawEpisode(name), call, p)
	}
	return err
}

func pickRandom[T any](values ...T) T { return values[rand.IntN(len(values))] }

func drawEpisode(callerName string) *episode {
	e := &episode{callerName: callerName, fault: pickRandom(faults...), isContended: rand.IntN(3) == 0}
	kinds := [2]string{pickRandom(keyKinds...), pickRandom(keyKinds...)}
	switch rand.IntN(12) {
	case 0, 1, 2:
		kinds = [2]string{pickRandom(leaseKinds...), pickRandom(leaseKinds...)}
	case 3:
		kinds, e.isContended = [2]string{pickRandom("revoke", "revoke-holder"), "acquire"}, false
	case 4:
		kinds = [2]string{"reset-fence", "commit-fenced"}
	}
	key := fmt.Sprintf("{%016x}/key", rand.Uint64())
	for index, kind := range kinds {
		e.writes[index] = write{Kind: kind, Key: key, Value: fmt.Sprint("write-", index), Token: 2}
		if rand.IntN(3) == 0 {
			e.writes[index].IdempotencyKey = fmt.Sprint(key, index)
		}
	}
	return e
}

func (w write) isOnLease() bool {
	return strings.HasPrefix(w.Kind, "renew") || strings.HasPrefix(w.Kind, "revoke") || w.Kind == "put-with-token"
}

// runEpisode returns an error only if a call without a proxy fails.
func (r *Record) runEpisode(ctx context.Context, e *episode, call caller, p *proxy) error {
	key := e.writes[0].Key
	contention := write{Kind: "put", Key: key, Value: "other"}
	if e.writes[0].isOnLease() {
		if call(ctx, write{Kind: "acquire", Key: key}) != applied {
			return nil
		}
		lease, err := r.store.Get(ctx, key)
		if err != nil {
			return err
		}
		contention.Kind, contention.Token, e.writes[0].Token, e.writes[1].Token = "renew", lease.Token, lease.Token, lease.Token
	} else if rand.IntN(2) == 0 {
		if err := executeWrite(ctx, r.store, contention); err != nil {
			return err
		}
	}
	waitForContention := r.startContention(ctx, e.isContended, contention)
	for index, next := range []fault{e.fault, noFault} {
		w := &e.writes[index]
		current, _ := r.store.Get(ctx, key) // An absent key fails the condition.
		if w.Version = max(current.Version, 1); w.Kind == "acquire" {
			_, _ = r.store.ReleaseLease(ctx, key, contention.Token) // The first write may have ended the lease.
		}
		p.setFault(next)
		e.outcomes[index] = call(ctx, *w)
	}
	waitForContention()
	barrier, err := r.store.Put(ctx, "barrier"+key, nil)
	if err != nil {
		return err
	}
	e.barrier = barrier.Version
	repetitions := p.deliverWrites()
	if e.writes[1].Kind == "commit-fenced" && e.outcomes[1] == applied {
		_, err := r.store.Commit(ctx, client.NewTransaction().IfFence(key, fenceLease, 1).Get(key))
		e.hasLostFence = err == nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.episodes, r.repetitions = append(r.episodes, e), append(r.repetitions, repetitions...)
	return nil
}

// startContention repeats w for 50 ms if isContended, and returns a function that waits for its end.
// Later writes would hide a missing check.
func (r *Record) startContention(ctx context.Context, isContended bool, w write) func() {
	var group sync.WaitGroup
	group.Go(func() {
		for end := time.Now().Add(50 * time.Millisecond); isContended && time.Now().Before(end); {
			_ = executeWrite(ctx, r.store, w) // The check ignores its value.
		}
	})
	return group.Wait
}
