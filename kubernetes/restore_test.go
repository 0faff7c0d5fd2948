package kubernetes_test

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/client-go/tools/leaderelection/resourcelock"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
	"github.com/epochkv/epochkv/internal/clock/clocktest"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/kubernetes"
)

// takeoverDelay is the duration of newLeaderRecord, and a second for the fraction that an elector may have truncated.
const takeoverDelay = time.Hour + time.Second

// A leader that is newer than the backup can still be working, whoever the restored record names.
func TestRecordOfAnotherClusterIsNotTakenOverEarly(t *testing.T) {
	for name, record := range map[string]resourcelock.LeaderElectionRecord{"own": newLeaderRecord(), "released": {LeaseDurationSeconds: 1}} {
		t.Run(name, func(t *testing.T) {
			original, successor, ctx := epochkvtest.Start(t).Client, epochkvtest.Start(t).Client, t.Context()
			earlier := kubernetes.NewLock(original, key, "a")
			_, _, _ = earlier.Get(ctx)
			check(t, earlier.CreateWithoutDelay(ctx, record))
			saved, err := original.Get(ctx, key)
			check(t, err)
			_, err = successor.Put(ctx, key, saved.Value)
			check(t, err)

			lock, source := kubernetes.NewLock(successor, key, "a"), &offsetSource{}
			lock.SetClockSource(source)
			_, _, err = lock.Get(ctx)
			check(t, err)
			source.offset = time.Hour - time.Minute
			if err := lock.Update(ctx, newLeaderRecord()); !apierrors.IsConflict(err) {
				t.Errorf("Update within the lease duration: error %v, expected Conflict", err)
			}
			if err := lock.Update(ctx, resourcelock.LeaderElectionRecord{}); !apierrors.IsForbidden(err) {
				t.Errorf("release: error %v, expected Forbidden", err)
			}
			source.offset = takeoverDelay
			check(t, lock.Update(ctx, newLeaderRecord()))
		})
	}
}

// offsetSource advances the raw clock by offset.
type offsetSource struct {
	clocktest.Source
	offset time.Duration
}

func (s *offsetSource) ReadRaw() time.Duration { return s.Source.ReadRaw() + s.offset }

// startRecordingProxy returns a client of endpoint, and a channel with the starts_term of each PUT's first attempt.
func startRecordingProxy(t *testing.T, endpoint string) (*client.Client, <-chan bool) {
	marks := make(chan bool, 100)
	store, err := client.New(client.Config{Endpoints: []string{endpoint}, SingleConnection: true, ConnectLocally: func(address string) net.Conn {
		node, err := net.Dial("tcp", address)
		if err != nil {
			return nil
		}
		near, far := net.Pipe()
		go func() { _, _ = io.Copy(far, node) }()
		go func() {
			defer node.Close()
			var received bytes.Buffer // It holds one frame.
			reader := frame.NewReader(io.TeeReader(iotest.OneByteReader(far), &received), api.MaxClientFrameBytes)
			for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
				var request api.Request
				if request.UnmarshalVT(payload) == nil && request.Operation == api.Operation_OPERATION_PUT && !request.IsRetry && bytes.Equal(request.Key, []byte(key)) {
					marks <- request.StartsTerm
				}
				_, _ = received.WriteTo(node)
			}
		}()
		return near
	}})
	check(t, err)
	t.Cleanup(func() { store.Close() })
	return store, marks
}

func TestOnlyARenewalWithinTheDeadlinePassesTheLeaseDelay(t *testing.T) {
	store, marks := startRecordingProxy(t, epochkvtest.Start(t).ListEndpoints()[0])
	lock, source := kubernetes.NewLock(store, key, "a"), &clocktest.Source{}
	lock.SetClockSource(source)
	check(t, lock.CreateWithoutDelay(t.Context(), newLeaderRecord()))
	check(t, lock.Update(t.Context(), newLeaderRecord()))
	source.SimulateSuspend(time.Hour)
	check(t, lock.Update(t.Context(), newLeaderRecord()))
	if actual, expected := [...]bool{<-marks, <-marks, <-marks}, [...]bool{true, false, true}; actual != expected {
		t.Errorf("starts_term of the creation, a renewal and a late renewal: %v, expected %v", actual, expected)
	}
}

// The leader can have renewed between the rival's last read and the deletion.
func TestDeletedRecordIsNotCreatedEarly(t *testing.T) {
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	check(t, kubernetes.NewLock(store, key, "a").CreateWithoutDelay(ctx, newLeaderRecord()))
	rival, source := kubernetes.NewLock(store, key, "b"), &offsetSource{}
	rival.SetClockSource(source)
	_, _, err := rival.Get(ctx)
	check(t, err)
	_, err = store.Delete(ctx, key)
	check(t, err)
	for _, source.offset = range []time.Duration{30 * time.Minute, 89 * time.Minute, 30*time.Minute + takeoverDelay} {
		err := tryAcquire(t, rival, resourcelock.LeaderElectionRecord{HolderIdentity: "b", LeaseDurationSeconds: 1})
		if isEarly := source.offset < 30*time.Minute+takeoverDelay; apierrors.IsConflict(err) != isEarly || (err != nil) != isEarly {
			t.Errorf("acquisition after %v: error %v, expected Conflict %t", source.offset, err, isEarly)
		}
	}
}

// tryAcquire makes the calls of an elector.
func tryAcquire(t *testing.T, lock *kubernetes.Lock, record resourcelock.LeaderElectionRecord) error {
	if _, _, err := lock.Get(t.Context()); apierrors.IsNotFound(err) {
		return lock.Create(t.Context(), record)
	}
	return lock.Update(t.Context(), record)
}

func TestNewCandidateDoesNotLeadBesideTheLeaderOfADeletedRecord(t *testing.T) {
	store, ctx := epochkvtest.Start(t).Client, t.Context()
	check(t, kubernetes.NewLock(store, key, "a").CreateWithoutDelay(ctx, newLeaderRecord()))
	_, err := store.Delete(ctx, key)
	check(t, err)
	source, record := &offsetSource{}, newLeaderRecord()
	var candidate *kubernetes.Lock
	for _, record.HolderIdentity = range []string{"b", "c"} {
		candidate = kubernetes.NewLock(store, key, record.HolderIdentity)
		candidate.SetClockSource(source)
		if err := tryAcquire(t, candidate, record); !apierrors.IsConflict(err) {
			t.Errorf("acquisition by %s within the first leader's term: error %v, expected Conflict", record.HolderIdentity, err)
		}
		if err := candidate.Update(ctx, resourcelock.LeaderElectionRecord{}); !apierrors.IsForbidden(err) {
			t.Errorf("release by %s: error %v, expected Forbidden", record.HolderIdentity, err)
		}
	}
	source.offset = takeoverDelay
	check(t, tryAcquire(t, candidate, record))
}

func TestCandidateWaitsForTheLongerDurationOfADeletedRecord(t *testing.T) {
	store, ctx, source := epochkvtest.Start(t).Client, t.Context(), &offsetSource{}
	leader, candidate := kubernetes.NewLock(store, key, "a"), kubernetes.NewLock(store, key, "b")
	leader.SetClockSource(source)
	candidate.SetClockSource(source)
	_ = tryAcquire(t, leader, newLeaderRecord()) // It writes the placeholder.
	source.offset = takeoverDelay
	check(t, tryAcquire(t, leader, newLeaderRecord()))
	_, err := store.Delete(ctx, key)
	check(t, err)
	for _, elapsed := range []time.Duration{0, 2 * time.Second, 50 * time.Minute, takeoverDelay} {
		source.offset = takeoverDelay + elapsed
		err := tryAcquire(t, candidate, resourcelock.LeaderElectionRecord{HolderIdentity: "b", LeaseDurationSeconds: 1})
		if isEarly := elapsed < takeoverDelay; apierrors.IsConflict(err) != isEarly || (err != nil) != isEarly {
			t.Errorf("acquisition after %v: error %v, expected Conflict %t", elapsed, err, isEarly)
		}
	}
}

func TestPlaceholderOfAShorterDurationDoesNotShortenTheWait(t *testing.T) {
	store, source := epochkvtest.Start(t).Client, &offsetSource{}
	_ = tryAcquire(t, kubernetes.NewLock(store, key, "b"), resourcelock.LeaderElectionRecord{HolderIdentity: "b", LeaseDurationSeconds: 1})
	candidate := kubernetes.NewLock(store, key, "a")
	candidate.SetClockSource(source)
	for _, source.offset = range []time.Duration{0, 50 * time.Minute, takeoverDelay} {
		err := tryAcquire(t, candidate, newLeaderRecord())
		if isEarly := source.offset < takeoverDelay; apierrors.IsConflict(err) != isEarly || (err != nil) != isEarly {
			t.Errorf("acquisition after %v: error %v, expected Conflict %t", source.offset, err, isEarly)
		}
	}
	_, err := store.Commit(t.Context(), client.NewTransaction().IfFence(key, key, candidate.GetToken()))
	check(t, err) // The election key's own fence belongs to the program.
}
