package sim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/revisions"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	namespaceCallTimeout = 2 * time.Second
	namespaceLeaseTTL    = 2 * time.Second
)

// namespaceLoad drives one etcd namespace with the requests that an etcd listener sends, and records its history.
type namespaceLoad struct {
	*simulation
	tag []byte
	// history has the reference watch, of all keys, as its first.
	history      revisions.History
	modRevisions map[string]int64
	// leaseDeadlines holds the time until which each lease's holder may rely on it, and leaseEnds when a watch saw it end.
	leaseDeadlines, leaseEnds map[int64]time.Duration
	// leaseByKey holds the keys with a lease that the reference watch has seen, and not yet seen deleted.
	leaseByKey  map[string]int64
	activeCount int
	isStopped   bool
}

func (n *namespaceLoad) requirePromise(isKept bool, format string, arguments ...any) {
	if !isKept {
		n.fail("namespace %s has broken a promise: %s", n.tag, fmt.Sprintf(format, arguments...))
	}
}

type encodable interface{ MarshalVT() ([]byte, error) }

func (n *namespaceLoad) newRequest(operation api.Operation, call encodable) *api.Request {
	value, err := call.MarshalVT()
	n.require(err == nil, "encode %v: %v", call, err)
	return &api.Request{Operation: operation, Key: n.tag, Value: value}
}

// decodeResult returns nil if the call has had no answer.
func (n *namespaceLoad) decodeResult(result clientcore.Result) *wire.NamespaceResult {
	if result.Err != nil {
		return nil
	}
	decoded := new(wire.NamespaceResult)
	err := decoded.UnmarshalVT(result.Response.Value)
	n.require(err == nil && decoded.Revision != 0, "namespace %s has result {%v} with error %v", n.tag, decoded, err)
	return decoded
}

func convertKeyVersion(key *wire.KeyVersion) revisions.Key {
	return revisions.Key{
		Name: string(key.Key), Value: string(key.Value),
		CreateRevision: key.CreateRevision, ModRevision: key.ModRevision, Version: key.Version, Lease: key.Lease,
	}
}

func newPrefixRange(prefix string) *wire.KeyRange {
	return &wire.KeyRange{Key: []byte(prefix), End: []byte(prefix + "\xff")}
}

// startCall records call, whose put has lease, and calls next when it has ended.
func (n *namespaceLoad) startCall(c *client, call *revisions.Call, lease int64, next func()) {
	keys, operation := &wire.KeyRange{Key: []byte(call.Name)}, new(wire.NamespaceOperation)
	transaction := &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{operation}}
	switch call.Kind {
	case revisions.List:
		operation.Scan = &wire.NamespaceScan{Keys: newPrefixRange(call.Name), Limit: math.MaxInt64}
	case revisions.Delete:
		operation.Deletion = &wire.NamespaceDeletion{Keys: keys}
	case revisions.Swap:
		call.ExpectedRevision = n.modRevisions[call.Name]
		transaction.Comparisons = []*wire.NamespaceComparison{{Keys: keys, Target: wire.NamespaceComparison_MOD_REVISION, Number: call.ExpectedRevision}}
		fallthrough
	case revisions.Put:
		call.Value = string(n.newValue())
		operation.Put = &wire.NamespacePut{Key: keys.Key, Value: []byte(call.Value), Lease: lease}
	}
	request := n.newRequest(api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{Transaction: transaction})
	if call.Kind == revisions.List {
		request = n.newRequest(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{Transaction: transaction})
	}
	call.Start, n.history.Calls = n.now, append(n.history.Calls, call)
	n.activeCount++
	c.session.Do(request, namespaceCallTimeout, func(result clientcore.Result) {
		n.activeCount--
		n.recordAnswer(call, result)
		next()
	})
}

func (n *namespaceLoad) recordAnswer(call *revisions.Call, result clientcore.Result) {
	answer := n.decodeResult(result)
	if call.End = n.now; errors.Is(result.Err, clientcore.ErrUnknown) {
		n.counters.add("namespace.unknown_outcomes", 1)
		return
	}
	if call.Outcome = revisions.Rejected; answer.GetTransaction() == nil {
		return
	}
	call.Revision, call.Outcome = answer.Revision, revisions.Unchanged
	for _, operation := range answer.Transaction.Results {
		n.require(operation.Remainder == nil, "call %+v has a remainder", call)
		for _, key := range operation.Keys {
			call.Keys, n.modRevisions[string(key.Key)] = append(call.Keys, convertKeyVersion(key)), key.ModRevision
		}
		if call.Value != "" || operation.DeletedCount > 0 {
			call.Outcome = revisions.Changed
		}
	}
}

func (n *namespaceLoad) repeatAfter(c *client, mean time.Duration, action func()) {
	c.runAfter(n.drawDelay(mean), func() {
		if !n.isStopped {
			action()
		}
	})
}

func (n *namespaceLoad) runWorker(c *client) {
	call := &revisions.Call{Kind: revisions.Kind(n.random.IntN(4)), Name: fmt.Sprintf("%d/%d", n.random.IntN(2), n.random.IntN(3))}
	if call.Kind == revisions.List {
		call.Name = call.Name[:pick(n.random, 0, 2)]
	}
	n.startCall(c, call, 0, func() { n.repeatAfter(c, 15*time.Millisecond, func() { n.runWorker(c) }) })
}

// runHolder grants a lease, attaches two keys, keeps it alive for a while, abandons it, and starts again.
func (n *namespaceLoad) runHolder(c *client) {
	lease := &wire.NamespaceLease{Id: int64(len(n.leaseDeadlines) + 1), TtlSeconds: int64(namespaceLeaseTTL.Seconds())}
	n.leaseDeadlines[lease.Id] = 0
	var renew func(request *api.Request)
	renew = func(request *api.Request) {
		start := n.now
		c.session.Do(request, namespaceCallTimeout, func(result clientcore.Result) {
			if len(n.decodeResult(result).GetLeases()) > 0 {
				n.leaseDeadlines[lease.Id] = start + namespaceLeaseTTL*99/100
			}
			if request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE && !n.isStopped {
				for index := range 2 {
					n.startCall(c, &revisions.Call{Kind: revisions.Put, Name: fmt.Sprintf("lease/%d/%d", lease.Id, index)}, lease.Id, func() {})
				}
			}
			n.repeatAfter(c, namespaceLeaseTTL/3, func() {
				if n.drawBool(0.2) {
					n.runHolder(c)
				} else {
					renew(n.newRequest(api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, lease))
				}
			})
		})
	}
	renew(n.newRequest(api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{Grant: lease}))
}

// runCompactor compacts what every watch has read.
func (n *namespaceLoad) runCompactor(c *client) {
	revision := int64(math.MaxInt64)
	for _, watch := range n.history.Watches {
		revision = min(revision, watch.LastRevision+1)
	}
	request := n.newRequest(api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{CompactRevision: new(revision - n.random.Int64N(2))})
	c.session.Do(request, namespaceCallTimeout, func(clientcore.Result) { n.repeatAfter(c, time.Second, func() { n.runCompactor(c) }) })
}

func (n *namespaceLoad) runWatch(c *client, watch *revisions.Watch) {
	request := n.newRequest(api.Operation_OPERATION_NAMESPACE_WATCH, &wire.NamespaceWatch{Keys: newPrefixRange(watch.Prefix), FirstRevision: watch.LastRevision + 1})
	request.WaitMs = 1000
	c.session.Do(request, namespaceCallTimeout, func(result clientcore.Result) {
		if answer := n.decodeResult(result); answer != nil {
			n.requirePromise(answer.Failure == 0 && answer.NextSequence == 0, "the watch after revision %d has result {%v}", watch.LastRevision, answer)
			for _, event := range answer.Events {
				if watch.Events = append(watch.Events, convertKeyVersion(event.Current)); watch == n.history.Watches[0] {
					n.trackLease(event.Current)
				}
			}
			watch.LastRevision = answer.NextRevision - 1
		}
		c.runAfterThinking(2*time.Millisecond, func() { n.runWatch(c, watch) })
	})
}

func (n *namespaceLoad) trackLease(key *wire.KeyVersion) {
	if key.Lease != 0 {
		n.leaseByKey[string(key.Key)] = key.Lease
	} else if lease := n.leaseByKey[string(key.Key)]; lease != 0 {
		delete(n.leaseByKey, string(key.Key))
		n.leaseEnds[lease] = n.now
		n.counters.add("namespace.expired_keys", 1)
	}
}

// createNamespace returns once the namespace with name exists, which needs cluster version 4.
func (s *simulation) createNamespace(c *client, name string) *namespaceLoad {
	n := &namespaceLoad{
		simulation: s, tag: namespace.GetTag(name), modRevisions: map[string]int64{},
		leaseDeadlines: map[int64]time.Duration{}, leaseEnds: map[int64]time.Duration{}, leaseByKey: map[string]int64{},
	}
	creation := &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: namespace.DefaultQuotaBytes}}
	for deadline := s.now + maxOutage; c.call(n.newRequest(api.Operation_OPERATION_NAMESPACE_WRITE, creation), maxOutage).Err != nil; {
		s.require(s.now < deadline, "namespace %q cannot be created", name)
		s.runFor(100 * time.Millisecond)
	}
	return n
}

func (n *namespaceLoad) readHead(c *client) *wire.NamespaceHead {
	return n.decodeResult(n.requireAnswer(c, n.newRequest(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{}))).Head
}

// checkHistory requires a healed cluster. It waits for the expiry of all leases, the end of the sweep and the watches.
func (n *namespaceLoad) checkHistory(c *client) {
	n.waitUntil(maxOutage, "the namespace's last calls", func() bool { return n.activeCount == 0 })
	head := n.readHead(c)
	for deadline := n.now + 2*maxOutage; head.LeaseCount > 0 || head.SweepSequence != 0; head = n.readHead(c) {
		n.require(n.now < deadline, "no progress: namespace %s has head {%v}", n.tag, head)
		n.runFor(200 * time.Millisecond)
	}
	n.waitUntil(maxOutage, "the watches", func() bool {
		reference := n.history.Watches[0]
		return !slices.ContainsFunc(n.history.Watches, func(watch *revisions.Watch) bool {
			return watch.LastRevision < head.Revision || watch.LastRevision > reference.LastRevision
		})
	})
	n.history.Events = n.history.Watches[0].Events
	err := n.history.Check()
	n.requirePromise(err == nil, "%v", err)
	for lease := range int64(len(n.leaseDeadlines) + 1) {
		end, hasEnded := n.leaseEnds[lease]
		n.requirePromise(!hasEnded || end >= n.leaseDeadlines[lease]-n.recorder.clockJumpAllowance,
			"the keys of lease %d were deleted by %v, but its holder relied on it until %v", lease, end, n.leaseDeadlines[lease])
	}
	n.counters.add("namespace.events", uint64(len(n.history.Events)))
}

// runNamespaces injects random faults beside the transactions, leases, watches and compactions of two namespaces.
func runNamespaces(s *simulation) {
	s.config = s.drawSwarmConfig()
	s.startCluster()
	clients := []*client{s.addClient(), s.addClient(), s.addClient()}
	loads := []*namespaceLoad{s.createNamespace(clients[0], "a"), s.createNamespace(clients[0], "b")}
	for _, n := range loads {
		for index, c := range clients {
			watch := &revisions.Watch{Prefix: []string{"", "0/", "lease/"}[index], FirstRevision: 2, LastRevision: 1}
			n.history.Watches = append(n.history.Watches, watch)
			c.run(func() { n.runWatch(c, watch); n.runWorker(c); n.runHolder(c) })
		}
		clients[0].run(func() { n.runCompactor(clients[0]) })
	}
	newInjector(s).run()
	s.heal()
	for _, n := range loads {
		n.isStopped = true
	}
	reader := s.addClient()
	for _, n := range loads {
		n.checkHistory(reader)
	}
}
