package loadgen

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/memory/prefetch"
)

var errForeignValue = errors.New("a value that no write has")

// call is one operation in progress. It is reused, with its value buffer and its callback.
type call struct {
	generator *Generator
	request   Request
	callState
}

type callState struct {
	// clientID numbers the run's workers, and then its schedulers.
	clientID int
	// index is that of the lease, or of the record if isRecord is set.
	index               int
	isRecord, isFinal   bool
	repeatCount         uint8
	sequence            uint32
	knownVersion        uint64
	scheduledAt, sentAt time.Duration
	sink                sink
}

// sink receives the end of a call.
type sink interface {
	// handleEnd is called with the error of package client, and with a description of the answer if that is wrong.
	handleEnd(c *call, now time.Duration, err, wrongAnswer error)
}

func (g *Generator) newCall(kind history.Kind, key string, clientID, index int) *call {
	c, isReused := g.callPool.Get().(*call)
	if !isReused {
		c = &call{generator: g}
		c.request.Callback = c.handleResult
	}
	c.request = Request{Kind: kind, Key: key, Value: c.request.Value[:0], Callback: c.request.Callback}
	c.callState = callState{clientID: clientID, index: index}
	return c
}

func (g *Generator) newLeaseRead(index, clientID int) *call {
	c := g.newCall(history.KindGet, g.leaseKeys.getKey(index), clientID, index)
	c.knownVersion = g.leases[index].version.Load()
	return c
}

// newLeaseWrite returns a renewal of lease index, or an acquisition if its worker has no token.
func (g *Generator) newLeaseWrite(index int) *call {
	c := g.newCall(history.KindRenew, g.leaseKeys.getKey(index), index%g.config.WorkerCount, index)
	l := &g.leases[index]
	l.mutex.Lock()
	l.sentSequence++
	c.sequence, c.knownVersion, c.request.Token = l.sentSequence, l.version.Load(), l.token
	l.mutex.Unlock()
	if c.request.Token == 0 {
		c.request.Kind, c.request.TTL, c.request.NeedsHandle = history.KindAcquire, g.ttl, g.handles != nil
	}
	c.request.Value = g.leaseData.buildValue(c.request.Value, index, c.sequence)
	return c
}

// newRecordCall returns a put or a get of the shard's record localIndex.
func (g *Generator) newRecordCall(kind history.Kind, localIndex int) *call {
	shard := &g.config.Shard
	index := shard.Records.First + localIndex
	// Consecutive records share a client, so that they travel in batches.
	clientID := shard.Workers.First + localIndex/closedLoopWindow%shard.GetWorkerCount()
	c := g.newCall(kind, string(g.recordData.appendKey(nil, index)), clientID, index)
	if c.isRecord = true; kind == history.KindPut {
		c.request.Value = g.recordData.buildValue(c.request.Value, index, 1)
	}
	return c
}

func (c *call) handleResult(result client.Result, err error) {
	g := c.generator
	if !c.isRecord {
		prefetch.Object(&g.leases[c.index])
	}
	now, outcome := g.clock.read(), GetOutcome(err)
	if g.config.History != nil {
		g.config.History.Append(c.buildOperation(&result, outcome, now))
	}
	if c.shouldRepeat(err) {
		time.AfterFunc(repeatDelay, c.repeat)
		return
	}
	var wrongAnswer error
	if outcome.IsAnswer() {
		if wrongAnswer = c.checkAnswer(&result, outcome, now); wrongAnswer != nil {
			wrongAnswer = fmt.Errorf("%s of %q in epoch %d gave %w", c.request.Kind, c.request.Key, result.Epoch, wrongAnswer)
		}
	}
	c.sink.handleEnd(c, now, err, wrongAnswer)
	g.callPool.Put(c)
}

func (c *call) buildOperation(result *client.Result, outcome history.Outcome, now time.Duration) history.Operation {
	operation := history.Operation{
		Key: c.request.Key, Call: c.sentAt, Return: now, Client: uint32(c.clientID), Kind: c.request.Kind, Outcome: outcome,
		IsFinal: c.isFinal, Token: c.request.Token, Epoch: result.Epoch, Result: history.Record{Version: result.Version, Token: result.Token},
	}
	if c.request.Kind != history.KindGet {
		operation.Value = history.HashValue(c.request.Value)
	} else if outcome == history.OutcomeOK {
		operation.Result.Value = history.HashValue(result.Value)
	}
	return operation
}

// checkAnswer updates what is known of the lease, and describes the answer if it is wrong.
func (c *call) checkAnswer(result *client.Result, outcome history.Outcome, now time.Duration) error {
	g := c.generator
	if c.isRecord {
		if _, isValid := g.recordData.parseValue(result.Value, c.index); !isValid && c.request.Kind == history.KindGet {
			return errForeignValue
		}
		return nil
	}
	isRead := c.request.Kind == history.KindGet
	if isRead && outcome == history.OutcomeOK {
		var isValid bool
		if c.sequence, isValid = g.leaseData.parseValue(result.Value, c.index); !isValid {
			return errForeignValue
		}
	}
	l := &g.leases[c.index]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if outcome != history.OutcomeOK {
		return c.handleRejection(l, outcome, now)
	}
	if !isRead {
		c.extendHold(l, result, now)
	}
	return l.observe(result.Version, c.sequence, c.knownVersion, !isRead, g.handles != nil)
}

func (c *call) extendHold(l *lease, result *client.Result, now time.Duration) {
	g := c.generator
	g.endLapsedHold(c.index, now)
	if c.request.Kind == history.KindAcquire && result.Token > l.token {
		g.endHold(c.index, now)
		l.token = result.Token
		if g.handles != nil {
			g.handles[c.index] = c.request.Handle
		}
	} else if c.request.Token != l.token {
		return
	}
	if validUntil := c.sentAt + g.validity; validUntil > now {
		if l.validUntil == 0 {
			l.heldSince = now
		}
		l.validUntil = max(l.validUntil, validUntil)
	}
}

// handleRejection handles an answer other than success. A lease that is gone before its worker's deadline is a wrong answer.
func (c *call) handleRejection(l *lease, outcome history.Outcome, now time.Duration) error {
	c.generator.followHandle(c.index)
	isLost := outcome == history.OutcomeLeaseLost && c.request.Token == l.token
	var wrongAnswer error
	if now < l.validUntil && (isLost || outcome == history.OutcomeNotFound && c.sentAt > l.heldSince) {
		wrongAnswer = fmt.Errorf("%q %v before the holder's deadline", outcome, l.validUntil-now)
	}
	if isLost {
		c.generator.endLostHold(c.index, now)
		l.token = 0
	}
	return wrongAnswer
}
