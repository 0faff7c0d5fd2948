package recorder

import (
	"context"
	"time"

	"github.com/epochkv/epochkv/audit/access"
	"github.com/epochkv/epochkv/audit/trace"
)

const (
	epochProbeCount = 16
	// oldEpochTimeout outlasts most pauses, so that a resumed owner finds the request in its socket.
	oldEpochTimeout = 20 * time.Second
)

func (r *recorder) startEpochWorkers() {
	for index := range epochProbeCount {
		r.workers.Go(func() { r.probeOldEpochs(newGroup(r.prefix+"/epochs/", index).keys[0]) })
	}
}

// probeOldEpochs reads key, and whenever its epoch has risen, sends requests under the previous route.
func (r *recorder) probeOldEpochs(key string) {
	var routes []access.FixedRoute
	for r.sleep(500 * time.Millisecond) {
		read := r.execute(r.pickDirect(), &trace.Request{Kind: trace.Get, Key: key})
		if len(routes) > 0 && read.Epoch <= routes[0].Epoch {
			continue
		}
		write := r.executeIdempotent(r.pickDirect(), &trace.Request{Kind: trace.Put, Key: key, Value: r.newLabel()}, defaultTimeout)
		for _, route := range routes {
			route.SeenVersion = write.Record.Version
			through := &endpoint{name: "native", executor: route}
			for _, request := range []*trace.Request{
				{Kind: trace.Get, Key: key, OldEpoch: route.Epoch},
				{Kind: trace.Put, Key: key, OldEpoch: route.Epoch, Value: r.newLabel()},
				{Kind: trace.Put, Key: key, OldEpoch: route.Epoch, Value: r.newLabel(), IfAbsent: true},
			} {
				r.workers.Go(func() { r.executeAttempt(through, request, 0, oldEpochTimeout) })
			}
		}
		ctx, cancel := context.WithTimeout(r.running, time.Second)
		routes, _ = access.FetchRoutes(ctx, pickRandom(r.config.Nodes).Address, key) // After a failure the next iteration asks again.
		cancel()
	}
}
