package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/testing/serialhost"
)

// strandQueue counts the delayed calls of one strand, of which the last is due at lastDueAt.
type strandQueue struct {
	callCount int
	lastDueAt time.Duration
}

// createNode gives each start its own number of shards, as if the disk had moved to another machine, unless config has one.
func (p *process) createNode(config node.Config) error {
	if config.Tuning.ShardCount == 0 {
		config.Tuning.ShardCount = pick(p.simulation.random, 1, 2, 3, 8)
	}
	program, err := serialhost.New(p, func(h host.StrandHost) (_ serialhost.Program, err error) {
		p.node, err = node.New(config, h)
		return p.node, err
	})
	program.Schedule, p.program = p.scheduleStrandCall, program
	return err
}

// scheduleStrandCall sometimes delays a strand, so that other strands, the node's own calls and faults overtake it.
func (p *process) scheduleStrandCall(strandIndex int, call func() error) error {
	s, queue := p.simulation, &p.strandQueues[strandIndex]
	if queue.callCount == 0 {
		if p.processor != nil || !s.drawBool(s.config.strandDelayProbability) {
			return call()
		}
		s.counters.add("strands.delays", 1)
		queue.lastDueAt = s.now + s.drawDelay(s.config.latency)
	}
	queue.callCount++
	p.runAfter(max(queue.lastDueAt-s.now, 0), func() {
		queue.callCount--
		if err := call(); err != nil {
			s.fail("%s rejected a message: %v", p.machine.name, err)
		}
	})
	return nil
}
