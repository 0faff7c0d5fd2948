// Package serialhost runs a process that has strands on a single-threaded host.Host, for deterministic tests.
package serialhost

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

// Program is a process with strands.
type Program interface {
	host.Process
	host.Router
	host.HeartbeatHandler
}

// Process presents a Program to its host as a process without strands. It implements host.Process and
// host.QueueObserver. Like a server, it flushes only the strands that have had a call or a RequestFlush.
type Process struct {
	Program
	// Schedule makes the call of a frame or of Flush for a strand, now or later, and in order for each strand.
	// The default makes it now.
	Schedule func(strandIndex int, call func() error) error

	host       host.Host
	strands    []*strand
	queueDelay time.Duration
	isStopped  bool
}

// strand implements host.StrandHost.
type strand struct {
	host.Host
	process *Process
	target  host.Strand
	// needsFlush is set until Flush starts, and isFlushScheduled from Schedule until then.
	needsFlush, isFlushScheduled bool
}

// New constructs a program that runs on h.
func New(h host.Host, newProgram func(host.StrandHost) (Program, error)) (*Process, error) {
	p := &Process{host: h, Schedule: func(_ int, call func() error) error { return call() }}
	own := p.addStrand(nil)
	program, err := newProgram(own)
	p.Program, own.target, own.needsFlush = program, program, true
	return p, err
}

func (p *Process) addStrand(target host.Strand) *strand {
	added := &strand{Host: p.host, process: p, target: target}
	p.strands = append(p.strands, added)
	return added
}

func (s *strand) AddStrand(target host.Strand) host.StrandHost { return s.process.addStrand(target) }

func (s *strand) RequestFlush() { s.needsFlush = true }

func (s *strand) SubmitJob(queue host.Queue, work func() error, done func(error)) {
	s.Host.SubmitJob(queue, work, func(err error) {
		s.RequestFlush()
		done(err)
	})
}

func (s *strand) Stop(err error) {
	s.process.isStopped = true
	s.Host.Stop(err)
}

func (s *strand) isFlushDue() bool { return s.needsFlush && !s.isFlushScheduled }

func (s *strand) flush() error {
	s.needsFlush, s.isFlushScheduled = false, false
	if !s.process.isStopped {
		s.target.Flush()
	}
	return nil
}

// Flush implements host.Process.
func (p *Process) Flush() {
	for slices.ContainsFunc(p.strands, (*strand).isFlushDue) {
		for index, s := range p.strands {
			if s.isFlushDue() {
				s.isFlushScheduled = true
				_ = p.Schedule(index, s.flush) // flush returns no error.
			}
		}
	}
}

// deliverFrame gives each of strands a copy of payload, and erases that afterwards, so that a retained reference shows.
func (p *Process) deliverFrame(strands host.StrandSet, payload []byte, handle func(host.FrameHandler, []byte) error) (err error) {
	for index, s := range p.strands {
		if !strands.Contains(index) {
			continue
		}
		copied := bytes.Clone(payload)
		err = errors.Join(err, p.Schedule(index, func() error {
			if p.isStopped {
				return nil
			}
			defer clear(copied)
			s.RequestFlush()
			return handle(s.target.(host.FrameHandler), copied)
		}))
	}
	return err
}

// HandleMessage implements host.Process.
func (p *Process) HandleMessage(payload []byte) error {
	return p.deliverFrame(p.RouteMessage(payload), payload, host.FrameHandler.HandleMessage)
}

// ObserveQueueDelay implements host.QueueObserver, for the next request.
func (p *Process) ObserveQueueDelay(delay time.Duration) { p.queueDelay = delay }

// HandleRequest implements host.Process.
func (p *Process) HandleRequest(connection host.Connection, caller host.Caller, payload []byte) error {
	queueDelay := p.queueDelay
	return p.deliverFrame(p.RouteRequest(payload), payload, func(handler host.FrameHandler, payload []byte) error {
		if observer, isObserver := handler.(host.QueueObserver); isObserver {
			observer.ObserveQueueDelay(queueDelay)
		}
		return handler.HandleRequest(connection, caller, payload)
	})
}

// HandleRequests passes payloads to their strands at once and without a copy, in prefetched groups as a server does.
func (p *Process) HandleRequests(connection host.Connection, payloads [][]byte) (err error) {
	const groupLength = 32
	for index, s := range p.strands {
		routed := slices.DeleteFunc(slices.Clone(payloads), func(payload []byte) bool { return !p.RouteRequest(payload).Contains(index) })
		for group := range slices.Chunk(routed, groupLength) {
			s.RequestFlush()
			s.target.(host.Prefetcher).PrefetchRequests(group)
			for _, payload := range group {
				err = errors.Join(err, s.target.(host.FrameHandler).HandleRequest(connection, nil, payload))
			}
		}
	}
	return err
}

// HandleLinkFailure implements host.Process.
func (p *Process) HandleLinkFailure(address string) {
	p.strands[0].RequestFlush()
	p.Program.HandleLinkFailure(address)
}

// Tick implements host.Process.
func (p *Process) Tick() {
	p.strands[0].RequestFlush()
	p.Program.Tick()
}

// Shutdown implements host.Process.
func (p *Process) Shutdown() {
	p.strands[0].RequestFlush()
	p.Program.Shutdown()
}
