package recorder

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
	"github.com/epochkv/epochkv/client"
)

// cancellationTimeout is the time within which the context of an ended lease handle must be cancelled.
const cancellationTimeout = time.Second

// useHandle obtains a lease handle from Lock, TryLock or Campaign, and holds it for duration.
func (r *recorder) useHandle(through *endpoint, key string, ttl, duration time.Duration) {
	request := &trace.Request{Kind: trace.Lock, Key: key, Holder: r.newLabel(), TTL: ttl}
	var lease *client.Lease
	r.recordCall(through, request, 0, defaultTimeout, func(ctx context.Context) trace.Result {
		var err error
		if lease, err = obtainHandle(ctx, through.executor.(access.GoClient).Client, request); err != nil {
			return access.ConvertResult(client.Result{}, err)
		}
		return trace.Result{Outcome: trace.OK, Record: trace.Record{Token: lease.Token()}}
	})
	if lease == nil {
		return
	}
	token := lease.Token()
	hold := r.beginOperation(through, &trace.Request{Kind: trace.Hold, Key: key, Token: token, TTL: ttl})
	hold.IsBounded = through.isReliable
	r.finishOperation(hold, r.holdHandle(through, lease, hold, duration))

	r.recordCall(through, &trace.Request{Kind: trace.Release, Key: key, Token: token}, 0, defaultTimeout, func(ctx context.Context) trace.Result {
		return access.ConvertResult(client.Result{}, lease.Release(ctx))
	})
}

func obtainHandle(ctx context.Context, store *client.Client, request *trace.Request) (*client.Lease, error) {
	options := client.LeaseOptions{Holder: request.Holder, TTL: request.TTL}
	switch rand.N(3) {
	case 0:
		return store.Lock(ctx, request.Key, options)
	case 1:
		return store.TryLock(ctx, request.Key, options)
	}
	leadership, err := store.NewElection(request.Key).Campaign(ctx, options)
	if err != nil {
		return nil, err
	}
	return leadership.Lease, nil
}

// holdHandle polls lease, and returns for how long after hold.Call it claimed to be valid.
func (r *recorder) holdHandle(through *endpoint, lease *client.Lease, hold *trace.Operation, duration time.Duration) trace.Result {
	result := trace.Result{Outcome: trace.OK}
	for r.getTime() < hold.Call+duration && r.sleep(hold.Request.TTL/100) {
		now, deadline := r.getTime(), lease.Deadline().Sub(r.start)
		if err := lease.Err(); err != nil {
			result.Outcome, result.Error = trace.LeaseLost, err.Error()
			select {
			case <-lease.Context().Done():
			case <-time.After(cancellationTimeout):
				result.Outcome, result.Error = trace.Unexpected, "the context of an ended lease is not cancelled"
			}
			break
		}
		result.Validity = max(now, deadline) - hold.Call
		if drawPercent(2) {
			request := r.buildFencedWrite(lease.Key(), lease.Token())
			r.recordCall(through, request, 0, defaultTimeout/2, func(ctx context.Context) trace.Result {
				return access.ConvertResult(lease.Put(ctx, request.Steps[0].Key, []byte(request.Steps[0].Value)))
			})
		}
	}
	return result
}

func (r *recorder) observeLeaders(key string) {
	ctx, cancel := context.WithTimeout(r.running, rand.N(maxWatchDuration))
	defer cancel()
	observation := &trace.Observation{Key: key}
	r.pickStore().executor.(access.Store).Observe(ctx, key, func(leader trace.Record) { observation.Leaders = append(observation.Leaders, leader) })
	r.writer.Append(trace.Entry{Observation: observation})
}
