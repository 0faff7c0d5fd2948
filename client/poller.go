package client

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// Poller reads the connections of many Clients with a few event loops, instead of a goroutine for each connection,
// and runs their timers.
// It is for a process with thousands of Clients, such as a load generator. It needs Linux.
type Poller struct {
	loops *eventloop.Poller[*connection]
}

// NewPoller starts loopCount event loops. With a positive pollInterval a loop with many callers checks for more at that
// interval instead of being woken, which adds up to that delay to each response, and saves the wake-ups.
func NewPoller(loopCount int, pollInterval time.Duration) (*Poller, error) {
	if loopCount < 1 {
		return nil, fmt.Errorf("%w: loopCount %d is not positive", ErrInvalid, loopCount)
	}
	config := eventloop.PollerConfig{LoopCount: loopCount, Pace: &eventloop.Pace{MaxInterval: max(pollInterval, 0)}, CountsCallers: true}
	loops, err := eventloop.NewPoller(config, handleBatch)
	if err != nil {
		return nil, fmt.Errorf("starting event loops: %w", err)
	}
	return &Poller{loops}, nil
}

// Run calls step on the Poller's first event loop, between its checks for input, and returns once step reports isDone.
// step must not block. It is called again after delay at the latest, or after pollInterval if the loop is polling.
// With one loop, the operations that step starts are sent and answered on one thread, which saves moving their memory
// between cores. A polling loop meanwhile occupies one of GOMAXPROCS. On overloaded cores, all that work gets one thread's share.
// Only one call of Run may be in progress, and it must return before Close is called.
func (p *Poller) Run(step func() (delay time.Duration, isDone bool)) { p.loops.Run(step) }

// Close stops the event loops. The Clients that use the Poller must be closed first.
func (p *Poller) Close() { p.loops.Close() }

func handleBatch(batch *eventloop.Batch[*connection]) {
	for _, stream := range batch.Streams {
		if err := stream.Value.handleResponses(stream.Reader); err != nil {
			stream.Err = err
		}
		if stream.Err != nil {
			stream.Value.fail(stream.Err)
		}
	}
	batch.Release()
}
