// Package kubernetes lets k8s.io/client-go/tools/leaderelection keep its record in epochkv instead of the API server:
//
//	lock := kubernetes.NewLock(store, "elections/scheduler", podName)
//	leaderelection.RunOrDie(ctx, leaderelection.LeaderElectionConfig{Lock: lock, ...})
//
// The record is JSON in a plain key, and each change is conditional on the key's version, as with a Lease object.
// The elector, not epochkv, decides when a leader has expired. Lock.GetToken adds the fencing token that it lacks,
// and Lock.LimitToTerm a deadline that also holds through a suspend of the machine.
package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clock"
)

// Lock implements resourcelock.Interface. Each elector needs its own. It is safe for concurrent use.
type Lock struct {
	store    *client.Client
	key      string
	identity string
	machine  *clock.Machine

	mutex sync.Mutex
	// clusterID is that of the last answer, or 0.
	clusterID uint64
	// observed describes the record last read or written.
	observed observation
	// deadline is the time from which another candidate may replace this one's last record.
	deadline clock.Instant
	// term is the holder's LeaderTransitions, and token the version of its first successful write in that term.
	term  int
	token uint64
	// isTermOpen is false once the key may have had another holder, or none. LeaderTransitions cannot show that,
	// because a deletion of the key restarts it.
	isTermOpen bool
	// isLeading lasts from the start of a term until the elector reports that it has stopped leading.
	isLeading bool
	// contexts holds the results of LimitToTerm since the start of the latest term.
	contexts []termContext
}

// observation describes one version of the record.
type observation struct {
	version uint64
	holder  string
	// seenAt is the raw clock's time when the version was first seen.
	seenAt, leaseDuration time.Duration
	// isRestored is true if the record was written in another cluster, which may since have had another leader.
	isRestored bool
	// isPlaceholder is that of storedRecord.
	isPlaceholder bool
}

// storedRecord is the value of the key.
type storedRecord struct {
	resourcelock.LeaderElectionRecord
	ClusterID uint64 `json:"clusterID,string,omitzero"`
	// IsPlaceholder marks a record without a holder that stands for any deleted one, whose leader can still be working.
	IsPlaceholder bool `json:"isPlaceholder,omitzero"`
}

var _ resourcelock.Interface = (*Lock)(nil)

// NewLock returns a lock on key for the candidate identity, which must be unique among the candidates.
func NewLock(store *client.Client, key, identity string) *Lock {
	return &Lock{store: store, key: key, identity: identity, machine: clock.System}
}

// Get returns the election record and its encoding.
func (l *Lock) Get(ctx context.Context) (*resourcelock.LeaderElectionRecord, []byte, error) {
	result, err := l.store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(l.key)})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clusterID = cmp.Or(result.GetClusterId(), l.clusterID)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil, apierrors.NewNotFound(getResource(), l.key)
	} else if err != nil {
		return nil, nil, err
	}
	var record storedRecord
	if err := json.Unmarshal(result.Value, &record); err != nil {
		return nil, nil, fmt.Errorf("key %q holds no election record: %w", l.key, err)
	}
	l.observeLocked(record, result.Version)
	if record.HolderIdentity != l.identity {
		l.endTermLocked(client.ErrLeaseLost)
	}
	// The elector detects a renewal by a change of these bytes. RenewTime has only whole seconds, so add the version.
	return &record.LeaderElectionRecord, fmt.Appendf(result.Value, "\n%d", result.Version), nil
}

func (l *Lock) observeLocked(record storedRecord, version uint64) {
	if version != l.observed.version {
		l.observed = observation{
			version: version, holder: record.HolderIdentity, seenAt: l.machine.ReadRaw(), isPlaceholder: record.IsPlaceholder,
			leaseDuration: getLeaseDuration(record.LeaderElectionRecord), isRestored: record.ClusterID != 0 && record.ClusterID != l.clusterID,
		}
	}
}

func getLeaseDuration(record resourcelock.LeaderElectionRecord) time.Duration {
	return time.Duration(record.LeaseDurationSeconds) * time.Second
}

// raiseLeaseDuration makes record last at least a second. The elector truncates a shorter LeaseDuration to 0,
// with which any candidate could replace a working leader.
func raiseLeaseDuration(record *resourcelock.LeaderElectionRecord) {
	record.LeaseDurationSeconds = max(record.LeaseDurationSeconds, 1)
}

// Create fails if the key exists. Otherwise the key may have been deleted under a leader, so Create writes a record
// without a holder and returns a Conflict. Update can replace that record after the longest lease duration that a leader has had.
func (l *Lock) Create(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	raiseLeaseDuration(&record)
	l.mutex.Lock()
	delay := max(l.observed.leaseDuration, getLeaseDuration(record))
	l.endTermLocked(client.ErrLeaseLost)
	l.mutex.Unlock()
	placeholder := resourcelock.LeaderElectionRecord{LeaseDurationSeconds: int(delay / time.Second)}
	if err := l.createRecord(ctx, storedRecord{LeaderElectionRecord: placeholder, IsPlaceholder: true}); err != nil {
		return err
	}
	return l.newPlaceholderConflict(delay)
}

func (l *Lock) newPlaceholderConflict(remaining time.Duration) error {
	return apierrors.NewConflict(getResource(), l.key, fmt.Errorf("the key was absent, so a deleted record may be valid for another %v", remaining))
}

func (l *Lock) createRecord(ctx context.Context, record storedRecord) error {
	err := l.write(ctx, record, &api.Request{IfAbsent: true})
	if errors.Is(err, client.ErrConditionFailed) {
		return apierrors.NewAlreadyExists(getResource(), l.key)
	}
	return err
}

// Update replaces the record. It fails if another candidate has written since this Lock's last read or write.
// It never releases another candidate's record, and takes one over only after its lease duration. After a restore
// it starts no term during the cluster's lease delay, nor within a lease duration of first reading a restored record.
func (l *Lock) Update(ctx context.Context, record resourcelock.LeaderElectionRecord) error {
	raiseLeaseDuration(&record)
	l.mutex.Lock()
	observed, isLeader := l.observed, l.isTermValidLocked()
	l.mutex.Unlock()
	if observed.version == 0 {
		return fmt.Errorf("update of key %q precedes Get and Create", l.key)
	}
	if err := l.checkReplacement(observed, record, isLeader); err != nil {
		return err
	}
	if !isLeader && record.HolderIdentity == l.identity {
		if err := l.checkLongestDuration(ctx, observed, getLeaseDuration(record)); err != nil {
			return err
		}
	}
	err := l.write(ctx, storedRecord{LeaderElectionRecord: record}, &api.Request{IfVersion: observed.version})
	if errors.Is(err, client.ErrConditionFailed) {
		return apierrors.NewConflict(getResource(), l.key, err)
	}
	return err
}

// getEffectiveAge returns the age of observed for a comparison with a record's lease duration. It deducts a second,
// because the elector truncates its LeaseDuration to whole seconds in the record, but can work for all of it.
func (l *Lock) getEffectiveAge(observed observation) time.Duration {
	return l.machine.ReadRaw() - observed.seenAt - time.Second
}

// checkReplacement returns an error if record may not replace observed. The version does not show that: an elector
// reads the record before it releases, but decides by an earlier one whether it leads.
func (l *Lock) checkReplacement(observed observation, record resourcelock.LeaderElectionRecord, isLeader bool) error {
	age := l.getEffectiveAge(observed)
	remaining := observed.leaseDuration - age
	if observed.isPlaceholder {
		remaining = max(remaining, getLeaseDuration(record)-age) // Its creator may have a shorter duration.
	}
	switch {
	case observed.isRestored && !isLeader && record.HolderIdentity == "":
		return apierrors.NewForbidden(getResource(), l.key, fmt.Errorf("%q cannot release the record of a replaced cluster", l.identity))
	case observed.isRestored && !isLeader && age < getLeaseDuration(record):
		return apierrors.NewConflict(getResource(), l.key, fmt.Errorf("the leader of a replaced cluster may work for another %v", getLeaseDuration(record)-age))
	case observed.isPlaceholder && record.HolderIdentity == "":
		return apierrors.NewForbidden(getResource(), l.key, fmt.Errorf("%q cannot release a deleted record", l.identity))
	case observed.isPlaceholder && remaining > 0:
		return l.newPlaceholderConflict(remaining)
	case observed.holder == "" || observed.holder == l.identity:
		return nil
	case record.HolderIdentity == "":
		// The elector would repeat its release after a Conflict.
		return apierrors.NewForbidden(getResource(), l.key, fmt.Errorf("%q cannot release the record of %q", l.identity, observed.holder))
	case remaining > 0:
		return apierrors.NewConflict(getResource(), l.key, fmt.Errorf("the record of %q is valid for another %v", observed.holder, remaining))
	default:
		return nil
	}
}

// write completes request, which has only its condition, and sends it.
func (l *Lock) write(ctx context.Context, record storedRecord, request *api.Request) error {
	sentAt, validity := l.machine.ReadInstant(), client.GetLeaseValidity(getLeaseDuration(record.LeaderElectionRecord))
	if err := l.prepareWrite(record, request); err != nil {
		return err
	}
	if request.StartsTerm && validity > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, validity) // A later success would start a term that has already ended.
		defer cancel()
	}
	result, err := l.store.Do(ctx, request)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.clusterID = result.ClusterId
	l.observeLocked(record, result.Version)
	if record.HolderIdentity != l.identity {
		return nil
	}
	if err := l.checkElectorLocked(); err != nil {
		return err
	}
	if !l.isTermOpen {
		l.endTermLocked(client.ErrLeaseLost) // A LimitToTerm for the previous term can be in progress.
		l.term, l.token, l.contexts = record.LeaderTransitions, result.Version, nil
	}
	l.isTermOpen, l.isLeading, l.deadline = true, true, sentAt.Add(validity)
	return nil
}

// prepareWrite puts record into request. It ends the term unless record continues it, because a rival can lead before
// the write is answered.
func (l *Lock) prepareWrite(record storedRecord, request *api.Request) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if record.HolderIdentity != l.identity || record.LeaderTransitions != l.term {
		l.endTermLocked(client.ErrLeaseLost)
	}
	if record.HolderIdentity == l.identity {
		if err := l.checkElectorLocked(); err != nil {
			return err
		}
		request.StartsTerm = !l.isTermValidLocked()
	}
	request.Operation, request.Key, request.ClusterId = api.Operation_OPERATION_PUT, []byte(l.key), l.clusterID
	record.ClusterID = l.clusterID
	request.Value, err = json.Marshal(record)
	return err
}

// GetToken returns the fencing token of this candidate's latest term as leader, or 0 if it has never led.
// It is above the token of every earlier leader. Read it in OnStartedLeading, and pass it to each protected resource.
func (l *Lock) GetToken() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.token
}

// Identity returns the candidate's identity.
func (l *Lock) Identity() string { return l.identity }

// Describe returns the lock's key.
func (l *Lock) Describe() string { return l.key }

func getResource() schema.GroupResource {
	return schema.GroupResource{Group: "epochkv", Resource: "keys"}
}
