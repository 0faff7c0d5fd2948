package client

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const testMinLatency = 200 * time.Microsecond

// windowTest exchanges requests on a simulated clock.
type windowTest struct {
	writeWindow
	now        time.Duration
	lastCallID uint64
}

func (w *windowTest) queue(request *api.Request) {
	w.lastCallID++
	request.CallId = w.lastCallID
	w.observeRequest(request)
}

func (w *windowTest) write(request *api.Request) {
	w.queue(request)
	w.observeWrite(w.now)
}

func (w *windowTest) exchange(operation api.Operation, status api.Status, latency time.Duration) {
	w.write(&api.Request{Operation: operation})
	w.now += latency
	w.observeResponse(&api.Response{CallId: w.lastCallID, Status: status}, w.now)
}

func TestWindowHoldsOnlyConcurrentRequestsThatWouldQueue(t *testing.T) {
	const get, put, ok = api.Operation_OPERATION_GET, api.Operation_OPERATION_PUT, api.Status_STATUS_OK
	for name, test := range map[string]struct {
		prepare       func(*windowTest)
		expectedDelay time.Duration
	}{
		"queue": {func(w *windowTest) {
			w.exchange(get, ok, testMinLatency+toleratedQueueDelay+time.Millisecond)
			w.write(&api.Request{})
		}, time.Millisecond},
		"long queue": {func(w *windowTest) {
			w.exchange(get, ok, time.Second)
			w.write(&api.Request{})
			w.now += time.Millisecond
		}, maxWindow - time.Millisecond},
		"queue after a lost response": {func(w *windowTest) {
			w.write(&api.Request{})
			w.now += 2 * sampleTimeout
			w.exchange(get, ok, time.Second)
			w.write(&api.Request{})
		}, maxWindow},
		"idle cluster":      {func(w *windowTest) { w.write(&api.Request{}) }, 0},
		"sequential caller": {func(w *windowTest) { w.exchange(get, ok, time.Second) }, 0},
		"sequential caller beside a watch": {func(w *windowTest) {
			w.exchange(get, ok, time.Second)
			w.write(&api.Request{Operation: api.Operation_OPERATION_WATCH, WaitMs: 1000})
		}, 0},
		"slow disk after a quick rejection": {func(w *windowTest) {
			w.exchange(put, api.Status_STATUS_INVALID, testMinLatency)
			w.exchange(put, ok, 5*time.Millisecond)
			w.write(&api.Request{})
		}, 0},
		"full batch": {func(w *windowTest) {
			w.exchange(get, ok, time.Second)
			w.write(&api.Request{})
			for range maxHeldCount - 1 {
				w.queue(&api.Request{})
			}
		}, 0},
	} {
		w := &windowTest{}
		w.exchange(get, ok, testMinLatency)
		test.prepare(w)
		w.queue(&api.Request{})
		if delay := w.getDelay(w.now); delay != test.expectedDelay {
			t.Errorf("%s: delay %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestWindowHoldsFewReadsLongerOnlyForConcurrentCallersOfABusyCluster(t *testing.T) {
	const get, renew, ok = api.Operation_OPERATION_GET, api.Operation_OPERATION_LEASE_RENEW, api.Status_STATUS_OK
	for name, test := range map[string]struct {
		queueDelay      time.Duration
		sequentialCount int
		queued          []api.Operation
		expectedDelay   time.Duration
	}{
		"short queue":       {minSparseQueueDelay, 1, []api.Operation{get}, 0},
		"queue":             {minSparseQueueDelay + 1500*time.Microsecond, 1, []api.Operation{get}, 6 * time.Millisecond},
		"long queue":        {time.Second, 1, []api.Operation{get, get, get}, maxSparseWindow},
		"full packet":       {time.Second, 1, []api.Operation{get, get, get, get}, 0},
		"renewal":           {time.Second, 1, []api.Operation{renew, get}, 0},
		"sequential caller": {time.Second, concurrentWriteCount, []api.Operation{get}, 0},
	} {
		w := &windowTest{}
		w.exchange(get, ok, testMinLatency)
		w.exchange(get, ok, testMinLatency+toleratedQueueDelay+test.queueDelay)
		w.write(&api.Request{Operation: get}) // It stays the sample, so the queue delay does not change.
		for range test.sequentialCount {
			w.exchange(get, ok, 0)
		}
		for _, operation := range test.queued {
			w.queue(&api.Request{Operation: operation})
		}
		if delay := w.getDelay(w.now); delay != test.expectedDelay {
			t.Errorf("%s: delay %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestWindowHoldsReadsForALastingQueueDelay(t *testing.T) {
	const get, renew, ok = api.Operation_OPERATION_GET, api.Operation_OPERATION_LEASE_RENEW, api.Status_STATUS_OK
	const delay = 40 * time.Millisecond
	for name, test := range map[string]struct {
		queueDelays   []time.Duration
		queued        []api.Operation
		expectedDelay time.Duration
	}{
		"lasting delay": {[]time.Duration{delay, 2 * delay}, slices.Repeat([]api.Operation{get}, maxHeldCount-1), delay - congestedQueueDelay},
		"long delay":    {[]time.Duration{time.Second, time.Second}, []api.Operation{get}, maxCongestedWindow},
		"single stall":  {[]time.Duration{0, time.Second}, []api.Operation{get}, maxSparseWindow},
		"delay is over": {[]time.Duration{time.Second, time.Second, 0}, []api.Operation{get}, 0},
		"renewal":       {[]time.Duration{delay, delay}, []api.Operation{get, renew}, maxWindow},
		"full batch":    {[]time.Duration{delay, delay}, slices.Repeat([]api.Operation{get}, maxHeldCount), 0},
	} {
		w := &windowTest{}
		w.exchange(get, ok, testMinLatency)
		for _, queueDelay := range test.queueDelays {
			w.exchange(get, ok, testMinLatency+toleratedQueueDelay+queueDelay)
		}
		w.write(&api.Request{Operation: get})
		for _, operation := range test.queued {
			w.queue(&api.Request{Operation: operation})
		}
		w.meanExcess = 0
		if delay := w.getDelay(w.now); delay != test.expectedDelay {
			t.Errorf("%s: delay %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestWindowFollowsTheMeanExcessOnlyOverSeconds(t *testing.T) {
	const get, excess = api.Operation_OPERATION_GET, 10 * time.Millisecond
	const slow = congestedQueueDelay + excess
	w := &windowTest{}
	w.exchange(get, api.Status_STATUS_OK, testMinLatency)
	for _, step := range []struct {
		queueDelay, duration, minWindow, maxWindow time.Duration
	}{
		{congestedQueueDelay, 5 * time.Second, 0, 0},
		{time.Second, time.Second, 0, 0}, // A single stall.
		{0, time.Second, 0, 0},
		{slow, 50 * time.Millisecond, excess, excess + 2*time.Millisecond},
		{slow, 5 * time.Second, meanExcessFactor * excess, (1 + meanExcessFactor) * excess},
		{0, 50 * time.Millisecond, (meanExcessFactor - 1) * excess, meanExcessFactor * excess},
		{0, 5 * time.Second, 0, time.Millisecond},
	} {
		for end := w.now + step.duration; w.now < end; w.now += time.Millisecond {
			w.exchange(get, api.Status_STATUS_OK, testMinLatency+toleratedQueueDelay+step.queueDelay)
		}
		w.remainingWriteCount = concurrentWriteCount
		if window := w.getCongestedWindow(); window < step.minWindow || window > step.maxWindow {
			t.Errorf("%+v: the window is %v", step, window)
		}
	}
}

func TestWindowMeasuresTheReadsOfAbsentKeys(t *testing.T) {
	const get, notFound, delay = api.Operation_OPERATION_GET, api.Status_STATUS_NOT_FOUND, 40 * time.Millisecond
	w := &windowTest{}
	for _, latency := range []time.Duration{testMinLatency, delay, delay} {
		w.exchange(get, notFound, latency)
	}
	w.write(&api.Request{Operation: get})
	w.queue(&api.Request{Operation: get})
	if actual := w.getDelay(w.now); actual < delay/2 {
		t.Errorf("the delay is %v, expected at least %v", actual, delay/2)
	}
}

func TestWindowHoldsConcurrentReadsWhileNoneHasAnOutcome(t *testing.T) {
	const get, renew = api.Operation_OPERATION_GET, api.Operation_OPERATION_LEASE_RENEW
	for name, test := range map[string]struct {
		silence       time.Duration
		response      *api.Response
		queued        api.Operation
		expectedDelay time.Duration
	}{
		"short silence":    {toleratedSilence, nil, get, 0},
		"silence":          {toleratedSilence + 100*time.Millisecond, nil, get, 50 * time.Millisecond},
		"long silence":     {5 * time.Second, nil, get, maxCongestedWindow},
		"answer to a ping": {5 * time.Second, &api.Response{CallId: 9}, get, maxCongestedWindow},
		"outcome":          {5 * time.Second, &api.Response{CallId: 9, Epoch: 1}, get, 0},
		"renewal":          {5 * time.Second, nil, renew, 0},
	} {
		w := &windowTest{now: time.Second}
		w.write(&api.Request{Operation: get})
		w.now += test.silence
		w.write(&api.Request{Operation: get})
		if w.queue(&api.Request{Operation: test.queued}); test.response != nil {
			w.observeResponse(test.response, w.now)
		}
		if delay := w.getDelay(w.now); delay != test.expectedDelay {
			t.Errorf("%s: delay %v, expected %v", name, delay, test.expectedDelay)
		}
	}
}

func TestHeldRequestsShareOneWriteWithoutFurtherTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := New(Config{Endpoints: []string{"unused:1"}})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		local, remote := net.Pipe()
		defer remote.Close()
		target := &link{driver: store.driver, window: writeWindow{queueDelay: time.Minute}}
		target.path.Value, store.dialer.ConnectLocally = target, func(string) net.Conn { return local }
		store.lock()
		target.queueRequest(&api.Request{WaitMs: 1}) // It opens the connection, and holds no later request.
		store.unlock()
		reader := frame.NewReader(remote, api.MaxClientFrameBytes)
		for range 2 {
			if _, err := reader.ReadFrame(); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		for _, requestCount := range []int{1, 10} {
			start := time.Now()
			for index := range requestCount {
				store.lock()
				target.queueRequest(&api.Request{CallId: uint64(requestCount + index)})
				store.unlock()
				synctest.Wait()
			}
			err := reader.Fill()
			if wasHeld := time.Since(start) > 0; err != nil || reader.CountFrames() != requestCount || wasHeld != (requestCount > 1) {
				t.Fatalf("a write of %d requests after %v with error %v, expected %d", reader.CountFrames(), time.Since(start), err, requestCount)
			}
			reader.Discard()
			synctest.Wait()
		}
	})
}

func TestWindowTellsALongerPathFromAQueue(t *testing.T) {
	const rise = 100 * time.Millisecond
	for name, test := range map[string]struct {
		variation             time.Duration
		losesSamples, isQueue bool
	}{
		"longer path": {variation: 4 * time.Millisecond},
		"queue":       {variation: 40 * time.Millisecond, isQueue: true},
		"full queue":  {losesSamples: true, isQueue: true},
	} {
		w := &windowTest{now: time.Second}
		w.exchange(api.Operation_OPERATION_GET, api.Status_STATUS_OK, testMinLatency)
		for index := range 300 {
			if test.losesSamples && index%20 == 0 {
				w.write(&api.Request{Operation: api.Operation_OPERATION_GET})
				w.now += 2 * sampleTimeout
			}
			w.exchange(api.Operation_OPERATION_GET, api.Status_STATUS_OK, rise+time.Duration(index%2)*test.variation)
		}
		if delay := w.getExcessDelay() + w.meanExcess; (delay > time.Millisecond) != test.isQueue {
			t.Errorf("%s: excess delay %v, expected one: %v", name, delay, test.isQueue)
		}
	}
}
