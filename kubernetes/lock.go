// Package kubernetes lets k8s.io/client-go/tools/leaderelection keep its record in epochkv instead of the API server:
//
//	lock := kubernetes.NewLock(store, "elections/scheduler", podName)
//	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{Lock: lock, ...})
//
// The record is JSON in a plain key, and each change is conditional on the key's version, as with a Lease object.
// The elector, not epochkv, decides when a leader has expired. Lock.GetToken adds the fencing token that it lacks.
package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/client"
)

// Lock implements resourcelock.Interface. Each elector needs its own. It is safe for concurrent use.
type Lock struct {
	store    *client.Client
	key      string
	identity string

	mutex sync.Mutex
	// version is that of the record last read or written.
	version uint64
	// term is the holder's LeaderTransitions, and token the version of its first successful write in that term.
	term  int
	token uint64
	// isTermOpen is false once the key may have had another holder, or none. LeaderTransitions cannot show that,
	// because a deletion of the key restarts it.
	isTermOpen bool
}

var _ resourcelock.Interface = (*Lock)(nil)

// NewLock returns a lock on key for the candidate identity, which must be unique among the candidates.
func NewLock(store *client.Client, key, identity string) *Lock {
	return &Lock{store: store, key: key, identity: identity}
}

// Get returns the election record and its encoding.
func (l *Lock) Get(ctx context.Context) (*resourcelock.LeaderElectionRecord, []byte, error) {
	result, err := l.store.Get(ctx, l.key)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil, apierrors.NewNotFound(getResource(), l.key)
	} else if err != nil {
		return nil, nil, err
	}
	var record resourcelock.LeaderElectionRecord
	if err := json.Unmarshal(result.Value, &record); err != nil {
		return nil, nil, fmt.Errorf("key %q holds no election record: %w", l.key, err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.version, l.isTermOpen = result.Version, l.isTermOpen && record.HolderIdentity == l.identity
	// The elector detects a renewal by a change of these bytes. RenewTime has only whole seconds, so add the version.
	return &record, fmt.Appendf(result.Value, "\n%d", result.Version), nil
}

// Create writes the first record. It fails if the key exists.
func (l *Lock) Create(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	l.mutex.Lock()
	l.isTermOpen = false
	l.mutex.Unlock()
	err := l.write(ctx, record, client.IfAbsent())
	if errors.Is(err, client.ErrConditionFailed) {
		return apierrors.NewAlreadyExists(getResource(), l.key)
	}
	return err
}

// Update replaces the record. It fails if another candidate has written since this Lock's last read or write.
func (l *Lock) Update(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	l.mutex.Lock()
	version := l.version
	l.mutex.Unlock()
	if version == 0 {
		return fmt.Errorf("update of key %q precedes Get and Create", l.key)
	}
	err := l.write(ctx, record, client.IfVersion(version))
	if errors.Is(err, client.ErrConditionFailed) {
		return apierrors.NewConflict(getResource(), l.key, err)
	}
	return err
}

func (l *Lock) write(ctx context.Context, record resourcelock.LeaderElectionRecord, condition client.Option) error {
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	result, err := l.store.Put(ctx, l.key, value, condition)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isHolder := record.HolderIdentity == l.identity
	if isHolder && (!l.isTermOpen || record.LeaderTransitions != l.term) {
		l.term, l.token = record.LeaderTransitions, result.Version
	}
	l.version, l.isTermOpen = result.Version, isHolder
	return nil
}

// GetToken returns the fencing token of this candidate's latest term as leader, or 0 if it has never led.
// It is above the token of every earlier leader. Read it in OnStartedLeading, and pass it to each protected resource.
func (l *Lock) GetToken() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.token
}

// RecordEvent does nothing, because a Kubernetes event needs an object to refer to.
func (l *Lock) RecordEvent(string) {}

// Identity returns the candidate's identity.
func (l *Lock) Identity() string { return l.identity }

// Describe returns the lock's key.
func (l *Lock) Describe() string { return l.key }

func getResource() schema.GroupResource {
	return schema.GroupResource{Group: "epochkv", Resource: "keys"}
}
