package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// generator produces correct histories: it executes operations in sequence, then widens their intervals.
type generator struct {
	random       *rand.Rand
	keyCount     int
	concurrency  int
	unknownShare float64
	isTagged     bool

	records    map[string]Record
	version    uint64
	valueCount uint64
	// seen holds past records, from which conditions and tokens are drawn.
	seen map[string][]Record
}

func (g generator) generate(seed uint64, count int) []Operation {
	g.random, g.records, g.seen = rand.New(rand.NewPCG(seed, 0)), map[string]Record{}, map[string][]Record{}
	operations := make([]Operation, count)
	for index := range operations {
		key := g.pickKey()
		if g.records[key].Token != 0 && g.random.IntN(10) == 0 {
			g.version++
			delete(g.records, key)
		}
		o := g.newRequest(key)
		isUnknown := o.Kind != KindGet && o.Kind != KindList && g.random.Float64() < g.unknownShare
		if !isUnknown || g.random.IntN(2) == 0 {
			g.execute(&o)
		}
		if isUnknown {
			o.Outcome, o.Result = OutcomeUnknown, Record{}
		}
		instant, spread := time.Duration(index*10), time.Duration(10*g.concurrency)
		o.Call, o.Return = instant-time.Duration(g.random.Int64N(int64(spread))), instant+time.Duration(g.random.Int64N(int64(spread)))
		o.Client, o.Epoch = uint32(index), 1
		operations[index] = o
	}
	return operations
}

func (g *generator) pickKey() string { return fmt.Sprintf("{job}/%d", g.random.IntN(g.keyCount)) }

func (g *generator) pickRecord(key string) Record {
	seen := g.seen[key]
	if len(seen) == 0 {
		return Record{Version: 1, Token: 1}
	}
	record := seen[max(0, len(seen)-1-g.random.IntN(2))]
	record.Token = max(record.Token, 1)
	return record
}

func (g *generator) newValue() uint64 {
	g.valueCount++
	return g.valueCount
}

func (g *generator) newRequest(key string) Operation {
	past := g.pickRecord(key)
	requests := []Operation{
		{Kind: KindGet}, {Kind: KindGet}, {Kind: KindGet},
		{Kind: KindPut, Value: g.newValue()},
		{Kind: KindPut, Value: g.newValue(), IfAbsent: true},
		{Kind: KindPut, Value: g.newValue(), IfVersion: past.Version},
		{Kind: KindDelete},
		{Kind: KindDelete, IfVersion: past.Version},
		{Kind: KindAcquire, Value: g.newValue()},
		{Kind: KindRenew, Token: past.Token},
		{Kind: KindRenew, Token: past.Token, Value: g.newValue()},
		{Kind: KindRelease, Token: past.Token},
	}
	if g.isTagged {
		requests = append(requests, Operation{Kind: KindList, Key: "{job}/", Detail: &Detail{}}, Operation{Kind: KindTransaction, Detail: &Detail{
			Conditions: []Condition{{Key: key, Version: past.Version}},
			Items:      []Item{{Key: g.pickKey()}, {Key: g.pickKey(), Kind: KindPut, Record: Record{Value: g.newValue()}}},
		}})
	}
	request := requests[g.random.IntN(len(requests))]
	if request.Key == "" {
		request.Key = key
	}
	return request
}

func (g *generator) execute(o *Operation) {
	record, isPresent := g.records[o.Key]
	switch {
	case o.Kind == KindList:
		for key, record := range g.records {
			o.Detail.Items = append(o.Detail.Items, Item{Key: key, Record: record})
		}
		slices.SortFunc(o.Detail.Items, func(a, b Item) int { return slices.Compare([]byte(a.Key), []byte(b.Key)) })
	case o.Kind == KindTransaction:
		g.executeTransaction(o, record)
	case o.IfAbsent && isPresent, o.IfVersion != 0 && o.IfVersion != record.Version, o.Kind == KindAcquire && isPresent && record.Token == 0:
		o.Outcome = OutcomeConditionFailed
	case !isPresent && (o.Kind == KindGet || o.Kind == KindDelete):
		o.Outcome = OutcomeNotFound
	case o.Kind == KindGet:
		o.Result = record
	case o.Token != 0 && o.Token != record.Token:
		o.Outcome = OutcomeLeaseLost
	case o.Token != record.Token:
		o.Outcome = OutcomeLeaseHeld
	default:
		o.Result = g.write(o.Key, o.Kind, o.Value)
	}
}

func (g *generator) executeTransaction(o *Operation, tested Record) {
	read, write := &o.Detail.Items[0], o.Detail.Items[1]
	switch {
	case tested.Version != o.Detail.Conditions[0].Version:
		o.Outcome = OutcomeConditionFailed
	case g.records[write.Key].Token != 0:
		o.Outcome = OutcomeLeaseHeld
	default:
		read.Record = g.records[read.Key]
		o.Result = g.write(write.Key, KindPut, write.Value)
	}
}

func (g *generator) write(key string, kind Kind, value uint64) Record {
	g.version++
	record := g.records[key]
	record.Version = g.version
	if value != 0 {
		record.Value = value
	}
	if kind == KindAcquire {
		record.Token = g.version
	}
	g.records[key], g.seen[key] = record, append(g.seen[key], record)
	if isRemoval(kind) {
		delete(g.records, key)
	}
	return Record{Version: record.Version, Token: record.Token}
}
