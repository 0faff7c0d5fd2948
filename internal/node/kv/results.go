package kv

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// messagePool reuses the messages of one response for the next.
type messagePool[T any] struct {
	messages  []*T
	usedCount int
}

// take returns a zeroed message.
func (p *messagePool[T]) take() *T {
	if p.usedCount == len(p.messages) {
		p.messages = append(p.messages, new(T))
	}
	p.usedCount++
	return p.messages[p.usedCount-1]
}

// getAll returns the messages taken since the last reset.
func (p *messagePool[T]) getAll() []*T { return p.messages[:p.usedCount:p.usedCount] }

// reset zeroes the messages taken, so that they keep no memory alive, and drops those that only a large page needs.
func (p *messagePool[T]) reset() {
	for _, message := range p.messages[:p.usedCount] {
		var zero T
		*message = zero
	}
	if p.usedCount > api.MaxTransactionOperations {
		p.messages = append([]*T(nil), p.messages[:api.MaxTransactionOperations]...)
	}
	p.usedCount = 0
}

type resultPool struct {
	records    messagePool[api.Record]
	events     messagePool[api.Event]
	leaseTimes messagePool[api.LeaseTimes]
}

func (p *resultPool) reset() {
	p.records.reset()
	p.events.reset()
	p.leaseTimes.reset()
}

// setResult makes result alias record.
func setResult(result *api.Record, record *records.Record) {
	result.Key, result.Version = record.Key.Name, uint64(record.Version)
	result.Token, result.Holder, result.TtlMs = record.Token, record.Holder, record.TTLMs
	result.Value = record.Value
	if record.HasExtension() {
		result.SessionKey, result.SessionToken, result.Actor = record.SessionKey, record.SessionToken, string(record.Actor)
		result.PermitCount, result.HolderCount = record.PermitCount, record.HolderCount
		result.IsSession, result.IsOffered = record.Marks&records.MarkSession != 0, record.Marks&records.MarkOffered != 0
	}
}

func getRecordBytes(record *records.Record) int {
	return len(record.Key.Name) + len(record.Value) + len(record.Holder) + len(record.SessionKey) + len(record.Actor)
}
