package recorder

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

const (
	largeGroupCount = 8
	largeValueBytes = 1000 << 10
	batchSize       = 8
)

func (r *recorder) startRegisterWorkers() {
	interval, gatewayWorkerCount := r.config.Interval, r.config.WorkerCount/3
	r.startWorkers(r.config.WorkerCount-gatewayWorkerCount, interval, func() { r.useRegisters(r.buildRequest, ignoreRequest(r.pickDirect)) })
	r.startWorkers(gatewayWorkerCount, interval, func() { r.useRegisters(r.buildRequest, r.pickGatewayFor) })
	r.startWorkers(3, interval, func() { r.useRegisters(r.buildRequest, ignoreRequest(r.getProxied)) })
	r.startWorkers(1, 500*time.Millisecond, func() {
		r.useRegisters(r.buildKeyRequest, func(*trace.Request) *endpoint { return r.commandLine })
	})
	if r.python != nil {
		r.startWorkers(1, interval, func() { r.useRegisters(r.buildRequest, func(*trace.Request) *endpoint { return r.python }) })
	}
	r.startWorkers(1, 10*interval, r.resetFence)
	r.startWorkers(2, 5*interval, r.sendBatch)
	r.startWorkers(1, 20*interval, func() {
		r.execute(r.pickStore(), &trace.Request{Kind: trace.List, Key: r.registers.pickGeneration().prefix})
	})
	for index := range largeGroupCount {
		large := newGroup(r.prefix+"/large/", index)
		r.startWorkers(1, time.Second, func() { r.replaceLargeValue(large) })
	}
}

func ignoreRequest(pickEndpoint func() *endpoint) func(*trace.Request) *endpoint {
	return func(*trace.Request) *endpoint { return pickEndpoint() }
}

// useRegisters sends one request to a random group.
func (r *recorder) useRegisters(buildRequest func(*group) *trace.Request, pickEndpoint func(*trace.Request) *endpoint) {
	target := r.registers.pickGroup()
	if !target.tryReserve() {
		return
	}
	defer target.release()
	request := buildRequest(target)
	if request.IsWrite() {
		target.noteVersions(request, r.executeWrite(pickEndpoint(request), request))
	} else {
		target.noteVersions(request, r.execute(pickEndpoint(request), request))
	}
}

func (r *recorder) buildRequest(target *group) *trace.Request {
	if drawPercent(20) {
		return r.buildTransaction(target)
	}
	return r.buildKeyRequest(target)
}

func (r *recorder) buildStep(key string) trace.Step {
	switch draw := rand.N(100); {
	case draw < 40:
		return trace.Step{Kind: trace.Get, Key: key}
	case draw < 85:
		return trace.Step{Kind: trace.Put, Key: key, Value: r.newLabel()}
	default:
		return trace.Step{Kind: trace.Delete, Key: key}
	}
}

func (r *recorder) buildKeyRequest(target *group) *trace.Request {
	index := rand.N(groupKeyCount)
	step := r.buildStep(target.keys[index])
	request := &trace.Request{Kind: step.Kind, Key: step.Key, Value: step.Value}
	if step.Kind == trace.Put && drawPercent(20) {
		request.IfAbsent = true
	} else if step.Kind != trace.Get && drawPercent(60) {
		request.IfVersion = target.versions[index].Load()
	}
	return request
}

// buildTransaction returns a transaction that writes each key at most once.
func (r *recorder) buildTransaction(target *group) *trace.Request {
	request := &trace.Request{Kind: trace.Transaction, Key: target.keys[0]}
	for _, index := range rand.Perm(groupKeyCount) {
		key := target.keys[index]
		if drawPercent(25) {
			version := target.versions[index].Load()
			request.Conditions = append(request.Conditions, trace.Condition{Key: key, Version: version, IsAbsent: version == 0})
		}
		if drawPercent(20) {
			request.Conditions = append(request.Conditions, trace.Condition{Key: key, Fence: target.drawFence()})
		}
		request.Steps = append(request.Steps, r.buildStep(key))
	}
	if drawPercent(30) {
		request.Steps = append(request.Steps, trace.Step{Kind: trace.Get, Key: pickRandom(target.keys[:])})
	}
	return request
}

func (r *recorder) resetFence() {
	r.useRegisters(func(target *group) *trace.Request {
		return &trace.Request{Kind: trace.ResetFence, Key: pickRandom(target.keys[:])}
	}, ignoreRequest(r.pickStore))
}

// sendBatch sends reads through a gateway, or reads and writes through a Go client.
func (r *recorder) sendBatch() {
	through := r.pickBatchExecutor()
	var requests []*trace.Request
	for range batchSize {
		target := r.registers.pickGroup()
		if !target.tryReserve() {
			continue
		}
		defer target.release()
		request := r.buildKeyRequest(target)
		if through.gateway != "" {
			request = &trace.Request{Kind: trace.Get, Key: request.Key}
		}
		requests = append(requests, request)
	}
	if len(requests) > 0 {
		r.executeBatch(through, requests)
	}
}

// replaceLargeValue fills the logs, so that the nodes write snapshots and truncate.
func (r *recorder) replaceLargeValue(target *group) {
	key := pickRandom(target.keys[:])
	r.execute(r.pickDirect(), &trace.Request{Kind: trace.Get, Key: key})
	r.executeIdempotent(r.pickDirect(), &trace.Request{Kind: trace.Put, Key: key, Value: access.PadValue(r.newLabel(), rand.N(largeValueBytes))}, defaultTimeout)
}

// readAllRegisters shows whether any acknowledged write is lost. The workers must have ended.
func (r *recorder) readAllRegisters() {
	const generationsPerWorker = 16
	for generations := range slices.Chunk(r.registers.generations, generationsPerWorker) {
		r.workers.Go(func() {
			for _, generation := range generations {
				if r.execute(r.pickDirect(), &trace.Request{Kind: trace.List, Key: generation.prefix}).Outcome != trace.OK {
					return // The checker reports the failure.
				}
			}
		})
	}
	r.workers.Wait()
}
