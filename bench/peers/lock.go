package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	etcd "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.uber.org/zap"

	"github.com/epochkv/epochkv/client"
)

// lockTTL is the same for both stores.
const lockTTL = 60 * time.Second

// waiter is one contender, with its own client.
type waiter interface {
	// runLocked waits for the lock, calls action with the fencing token, and releases the lock.
	runLocked(ctx context.Context, action func(token uint64)) error
	Close() error
}

type epochkvWaiter struct {
	*client.Client
	key string
}

func newEpochkvWaiter(_ context.Context, endpoints []string, key string) (waiter, error) {
	created, err := client.New(client.Config{Endpoints: endpoints})
	return epochkvWaiter{created, key}, err
}

func (w epochkvWaiter) runLocked(ctx context.Context, action func(token uint64)) error {
	lease, err := w.Lock(ctx, w.key, client.LeaseOptions{TTL: lockTTL})
	if err != nil {
		return err
	}
	action(lease.Token())
	return lease.Release(ctx)
}

type etcdWaiter struct {
	*etcd.Client
	mutex *concurrency.Mutex
}

func newEtcdWaiter(ctx context.Context, endpoints []string, key string) (waiter, error) {
	created, err := etcd.New(etcd.Config{Endpoints: endpoints, Context: ctx, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	session, err := concurrency.NewSession(created, concurrency.WithTTL(int(lockTTL.Seconds())))
	if err != nil {
		return nil, errors.Join(err, created.Close())
	}
	return etcdWaiter{created, concurrency.NewMutex(session, key)}, nil
}

func (w etcdWaiter) runLocked(ctx context.Context, action func(token uint64)) error {
	if err := w.mutex.Lock(ctx); err != nil {
		return err
	}
	action(uint64(w.mutex.Header().Revision))
	return w.mutex.Unlock(ctx)
}

// contest measures how fast one lock changes hands when each waiter queues again after its release.
type contest struct {
	newWaiter   func(ctx context.Context, endpoints []string, key string) (waiter, error)
	endpoints   []string
	waiterCount int
	duration    time.Duration

	handoffCount, wrongCount atomic.Int64
	lastToken                atomic.Uint64
}

type contestResult struct {
	HandoffsPerSecond float64 `json:"handoffs_per_second"`
	WaiterCount       int     `json:"waiter_count"`
	// WrongCount counts the holders whose token was not above the previous holder's.
	WrongCount int64 `json:"wrong_count"`
}

func (c *contest) contend(ctx context.Context, key string, hasHeld func()) error {
	contender, err := c.newWaiter(ctx, c.endpoints, key)
	if err != nil {
		return err
	}
	defer contender.Close()
	for err == nil {
		err = contender.runLocked(ctx, func(token uint64) {
			if c.handoffCount.Add(1); c.lastToken.Swap(token) >= token {
				c.wrongCount.Add(1)
			}
			hasHeld()
		})
	}
	return err
}

// run starts its measurement once every waiter has held the lock, so that the queue is full.
func (c *contest) run(parent context.Context) (contestResult, error) {
	ctx, cancel := context.WithCancelCause(parent)
	var waiters sync.WaitGroup
	defer waiters.Wait()
	defer cancel(nil)
	key, firstHolds := fmt.Sprintf("bench/%016x/lock", rand.Uint64()), make(chan struct{}, c.waiterCount)
	for range c.waiterCount {
		waiters.Go(func() { cancel(c.contend(ctx, key, sync.OnceFunc(func() { firstHolds <- struct{}{} }))) })
	}
	for range c.waiterCount {
		select {
		case <-firstHolds:
		case <-ctx.Done():
		}
	}
	startCount, start := c.handoffCount.Load(), time.Now()
	select {
	case <-time.After(c.duration):
	case <-ctx.Done():
		return contestResult{}, context.Cause(ctx)
	}
	rate := float64(c.handoffCount.Load()-startCount) / time.Since(start).Seconds()
	return contestResult{HandoffsPerSecond: math.Round(rate), WaiterCount: c.waiterCount, WrongCount: c.wrongCount.Load()}, nil
}

func newLockCommand() *cobra.Command {
	var c contest
	command := &cobra.Command{
		Use:       "lock epochkv|etcd",
		Short:     "Measure the handoffs per second of one contended lock",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: []string{"epochkv", "etcd"},
		RunE: func(command *cobra.Command, arguments []string) error {
			if c.waiterCount < 1 || c.duration <= 0 {
				return fmt.Errorf("--waiters %d, --duration %v: expected positive values", c.waiterCount, c.duration)
			}
			if c.newWaiter = newEpochkvWaiter; arguments[0] == "etcd" {
				c.newWaiter = newEtcdWaiter
			}
			result, err := c.run(command.Context())
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
	command.Flags().StringSliceVar(&c.endpoints, "endpoints", nil, "client addresses of the servers")
	command.Flags().IntVar(&c.waiterCount, "waiters", 1000, "contenders, each with its own client")
	command.Flags().DurationVar(&c.duration, "duration", 10*time.Second, "measured time")
	return command
}
