package node_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// checker holds every response and every copy to the safety invariants, whatever output a script has recorded.
type checker struct {
	t testing.TB
	// isDisabled is set once a test has broken the assumption that members are honest.
	isDisabled bool
	// versions holds the highest version of each key in any response, and values the value of each of those versions.
	versions map[string]uint64
	values   map[keyVersion]string
	// readThrough holds the highest commit version at which a read has shown each key.
	readThrough map[string]uint64
	// stateHashes is indexed by partition and applied index.
	stateHashes map[[2]uint64]uint64
	// acceptedFences holds the successful calls of the step fence.
	acceptedFences []*call
}

type keyVersion struct {
	key     string
	version uint64
}

func newChecker(t testing.TB) *checker {
	return &checker{
		t: t, versions: map[string]uint64{}, values: map[keyVersion]string{}, readThrough: map[string]uint64{}, stateHashes: map[[2]uint64]uint64{},
	}
}

// fail reports a violation, in the form that the mutation command looks for.
func (c *checker) fail(invariant, format string, arguments ...any) {
	if !c.isDisabled {
		c.t.Fatalf("violation: %s: %s", invariant, fmt.Sprintf(format, arguments...))
	}
}

func (c *checker) checkCopies(m *machine) {
	for _, view := range m.node.AppendCopyViews(nil) {
		if view.IsSplitting {
			continue
		}
		key := [2]uint64{uint64(view.Partition), uint64(view.AppliedIndex)}
		if hash, isKnown := c.stateHashes[key]; isKnown && hash != view.StateHash {
			c.fail("index reused", "%s has state hash %x at index %d of partition %d, expected %x", m.name, view.StateHash, view.AppliedIndex, view.Partition, hash)
		}
		c.stateHashes[key] = view.StateHash
	}
}

func (c *checker) checkResponse(answered *call) {
	request, response := answered.request, answered.response
	if response.Status > api.Status_STATUS_CONDITION_FAILED || request.Operation == api.Operation_OPERATION_ROUTES {
		return
	}
	if response.Epoch < answered.activeEpoch {
		c.fail("stale answer", "%s got %v, but epoch %d was active when it was sent", answered.description, response, answered.activeEpoch)
	}
	if request.Transaction.HasFence() {
		c.checkFence(answered)
		return
	}
	if request.Operation == api.Operation_OPERATION_IDEMPOTENCY_RESTORE {
		return // It writes no record, so its response has no version.
	}
	if response.Version < answered.knownVersion && !request.IsWrite() {
		c.fail("write lost", "%s got %v, expected at least version %d", answered.description, response, answered.knownVersion)
	}
	key, value := string(request.Key), string(response.Value)
	if response.Version > c.versions[key] && response.Version <= c.readThrough[key] {
		c.fail("old write appeared", "%s got %v, which a read at commit version %d did not show", answered.description, response, c.readThrough[key])
	}
	if !request.IsWrite() {
		c.readThrough[key] = max(c.readThrough[key], response.CommitVersion)
	}
	c.versions[key] = max(c.versions[key], response.Version)
	if response.Status != api.Status_STATUS_OK {
		return
	}
	if request.IsWrite() {
		value = string(request.Value)
	}
	known, isKnown := c.values[keyVersion{key, response.Version}]
	if isKnown && known != value || request.IsWrite() && response.Version <= answered.knownVersion {
		c.fail("version reused", "%s got %v, after version %d", answered.description, response, answered.knownVersion)
	}
	c.values[keyVersion{key, response.Version}] = value
}

// checkFence requires that the accepted tokens never fall in the order of their versions.
func (c *checker) checkFence(answered *call) {
	if answered.response.Status != api.Status_STATUS_OK {
		return
	}
	getToken := func(fenced *call) uint64 { return fenced.request.Transaction.Conditions[0].Fence.GetToken() }
	for _, other := range c.acceptedFences {
		if other.response.Version < answered.response.Version && getToken(other) > getToken(answered) {
			c.fail("stale token accepted", "%s succeeded after %s", answered.description, other.description)
		}
	}
	c.acceptedFences = append(c.acceptedFences, answered)
}

// checkRecovery ends a script: with all remaining nodes connected, some member of each partition
// must be able to take it over, and to answer for every key with no write lost.
func (c *cluster) checkRecovery() {
	for _, info := range c.partitions.List() {
		members := c.listMembers(info)
		if !slices.ContainsFunc(members, func(owner *machine) bool {
			c.beginEpoch(info, owner, members, false)
			return c.finishChange(info, c.machines)
		}) {
			c.checker.fail("permanently unavailable", "no member can take over %v", info)
		}
		c.checkMembersAreInSync(info)
	}
	for _, key := range slices.Sorted(maps.Keys(c.checker.versions)) {
		_, info, _ := c.partitions.Find(routing.HashKey([]byte(key)))
		read := c.sendRequest(c.machines[info.Active.Owner-1], &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key)}, "the final read of "+key)
		c.settle(c.machines, settleDuration)
		if read.response == nil || read.response.Status > api.Status_STATUS_NOT_FOUND {
			c.checker.fail("permanently unavailable", "%s got %v", read.description, read.response)
		}
	}
}

// checkMembersAreInSync finds a member that cannot follow the active epoch, as after it has committed another entry.
func (c *cluster) checkMembersAreInSync(info *wire.PartitionInfo) {
	for _, m := range c.listMembers(info) {
		if !slices.Contains(c.lostNodes, m.number) && m.node != nil && !slices.ContainsFunc(m.node.ListCopyReports(), func(report *wire.CopyReport) bool {
			return report.Partition == info.Partition && report.IsCurrent && report.Last.Epoch == info.Active.Number
		}) {
			c.checker.fail("diverged copy", "%s has %v after the activation of %v", m.name, m.node.ListCopyReports(), info)
		}
	}
}
