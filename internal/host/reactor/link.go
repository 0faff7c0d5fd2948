package reactor

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/transport"
)

const (
	minRedialDelay = 5 * time.Millisecond
	maxRedialDelay = 100 * time.Millisecond
	// stableLinkDuration is the lifetime after which a connection's failure counts as a new one.
	stableLinkDuration = time.Second
	linkIdleTimeout    = time.Minute
)

type linkKey struct {
	address string
	channel host.Channel
}

// link carries this server's messages to a member.
type link struct {
	linkKey
	rotation transport.Rotation
	// isAccepted is set if the member has dialed the connection.
	isAccepted bool
	// heartbeatRoute is nil until the link has had a greeting.
	heartbeatRoute atomic.Pointer[heartbeatRoute]

	mutex sync.Mutex
	// isClosed is set once the link has been replaced, or idle for linkIdleTimeout.
	isClosed bool
	// output belongs to the current connection or dial. It is nil between a failure and the next message.
	output     *transport.Outbox
	lastSendAt time.Duration
	// redialDelay is 0 until a connection has failed.
	redialDelay time.Duration
	redialAt    time.Duration
	// substitute carries the messages of a host.ChannelBulk link from a failed dial until a successful one. It can be nil.
	substitute *link
}

func (s *Server) getLink(key linkKey) *link {
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	target := s.links[key]
	if target == nil {
		target = &link{linkKey: key}
		s.links[key] = target
	}
	return target
}

func (s *Server) sendMessage(pending *effects, key linkKey, message host.Message, now time.Duration) {
	if s.isStopped.Load() {
		return
	}
	target := s.getLink(key)
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.output == nil {
		s.openLinkLocked(pending, target, now)
	}
	s.linkCounter.countSend(target.lastSendAt, now, target.output)
	target.lastSendAt = max(target.lastSendAt, now)
	output := cmp.Or(target.substitute.getAcceptedOutput(), target.output)
	isQueued, needsTransmit := output.AddMessage(message)
	switch {
	case !isQueued:
		s.updateStats(func(stats *Stats) { stats.DroppedMessageCount++ })
	case needsTransmit && key.channel == host.ChannelBulk:
		// The socket write costs over half as much as encoding a snapshot, so it runs in parallel with the iteration.
		go output.Transmit()
	case needsTransmit:
		pending.links = append(pending.links, output)
	}
}

func (s *Server) openLinkLocked(pending *effects, target *link, now time.Duration) {
	output, delay := newLinkOutbox(), target.redialAt-now
	target.output = output
	s.networkTasks.Add(1)
	pending.tasks = append(pending.tasks, func() {
		defer s.networkTasks.Done()
		select {
		case <-time.After(delay):
		case <-s.closed.Done():
			return
		}
		lifetime, err := s.runLink(target, output)
		s.Call(func() { s.failLink(target, lifetime, err) })
	})
}

func newLinkOutbox() *transport.Outbox {
	output := &transport.Outbox{}
	configureLinkOutbox(output)
	return output
}

func configureLinkOutbox(output *transport.Outbox) {
	output.MaxBytes, output.Pacer, output.SendDelay = maxQueuedBytes, &transport.Pacer{}, &latency.LinkSend
}

// failLink drops what was queued for a failed connection, and delays the next dial. It is a call of the process.
func (s *Server) failLink(target *link, lifetime time.Duration, err error) {
	if target.isClosed {
		return
	}
	if lifetime >= stableLinkDuration {
		target.redialDelay = 0
	}
	if target.redialDelay == 0 {
		s.config.Logger.Info("link failed", "address", target.address, "error", err)
	}
	s.updateStats(func(stats *Stats) { stats.LinkFailureCount++ })
	if target.channel == host.ChannelBulk && lifetime == 0 {
		s.substituteSharedLink(target)
	}
	target.output, target.isAccepted = nil, false // The next connection is dialed.
	target.redialDelay = min(max(2*target.redialDelay, minRedialDelay), maxRedialDelay)
	target.redialAt = s.strands[0].now + target.redialDelay
	if target.channel == host.ChannelMain {
		s.process.HandleLinkFailure(target.address)
	}
}

// closeIdleLinks is a call of the process.
func (s *Server) closeIdleLinks() {
	s.linkMutex.Lock()
	defer s.linkMutex.Unlock()
	for key, target := range s.links {
		if s.strands[0].now-target.lastSendAt >= linkIdleTimeout {
			delete(s.links, key)
			s.closeLink(target)
		}
	}
}

// closeLink ends target after its queued messages, without a failure. It is a call of the process.
func (s *Server) closeLink(target *link) {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	target.isClosed = true
	if process := s.strands[0]; target.output != nil {
		process.effects.tasks = append(process.effects.tasks, target.output.Finish)
	}
}
