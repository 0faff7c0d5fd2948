package sim

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	adminTimeout       = 500 * time.Millisecond
	adminRetryInterval = 20 * time.Millisecond
)

// operator makes administrative calls. Its links are never cut.
type operator struct {
	endpoint
	simulation *simulation
	// activeCount counts the calls that are still being repeated.
	activeCount int
	// bootstrapCount is the nonce of the last bootstrap.
	bootstrapCount uint64
	// onAttempt, if not nil, observes each request that is sent.
	onAttempt func(*wire.AdminRequest)
}

func newOperator(s *simulation) *operator {
	return &operator{endpoint: newEndpoint("operator"), simulation: s}
}

// adminCall is one request, which is repeated until handle accepts a reply.
type adminCall struct {
	request *wire.AdminRequest
	// target, if set, is the only controller member to ask.
	target *machine
	// handle gets a reply, or nil for a rejection.
	handle func(*wire.AdminReply) (isDone bool)
}

func (o *operator) start(call adminCall) {
	o.simulation.log("admin: %v", call.request)
	o.activeCount++
	call.request = call.request.CloneVT()
	call.request.IsFenced = true
	o.sendAttempt(call, nil)
}

// sendAttempt asks the call's target, else suggested, else any member.
func (o *operator) sendAttempt(call adminCall, suggested *machine) {
	s := o.simulation
	c := &connection{simulation: s, client: &o.endpoint, machine: call.target}
	if c.machine == nil {
		c.machine = suggested
	}
	if c.machine == nil {
		c.machine = pick(s.random, listMembers(s.controllers)...)
	}
	retry := func(next *machine) { s.schedule(adminRetryInterval, func() { o.sendAttempt(call, next) }) }
	c.onFailure = func(bool, error) { retry(nil) }
	c.onResponse = func(response *api.Response) {
		c.isClosed = true
		reply := &wire.AdminReply{}
		s.require(reply.UnmarshalVT(response.Value) == nil, "invalid administrative reply %x", response.Value)
		switch {
		case reply.FencingToken != 0:
			call.request.FencingToken = reply.FencingToken
			o.sendAttempt(call, c.machine)
		case o.handleResponse(call, response, reply):
			o.activeCount--
		default:
			retry(s.machinesByAddress[response.Message])
		}
	}
	s.schedule(adminTimeout, func() { c.fail(true, nil) })
	if o.onAttempt != nil {
		o.onAttempt(call.request)
	}
	c.send(newAdminRequest(call.request))
}

func newAdminRequest(call *wire.AdminRequest) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_ADMIN, Value: encodeMessage(call)}
}

func (o *operator) handleResponse(call adminCall, response *api.Response, reply *wire.AdminReply) (isDone bool) {
	switch response.Status {
	case api.Status_STATUS_OK:
		return call.handle(reply)
	case api.Status_STATUS_INVALID:
		o.simulation.log("admin: %v is rejected: %s", call.request, response.Message)
		return call.handle(nil)
	default:
		return false
	}
}

// submit repeats request until the controller accepts or rejects it.
func (o *operator) submit(request *wire.AdminRequest) {
	o.start(adminCall{request: request, handle: func(*wire.AdminReply) bool { return true }})
}

// repeatUntil repeats request, also after a rejection, until isDone accepts a reply. It then calls next.
func (o *operator) repeatUntil(target *machine, request *wire.AdminRequest, isDone func(*wire.AdminReply) bool, next func()) {
	o.start(adminCall{request: request, target: target, handle: func(reply *wire.AdminReply) bool {
		if reply == nil || !isDone(reply) {
			return false
		}
		next()
		return true
	}})
}

func (o *operator) changeGroup(target *machine, request *wire.GroupRequest, next func()) {
	o.repeatUntil(target, &wire.AdminRequest{Group: request}, func(reply *wire.AdminReply) bool { return reply.Group.IsComplete }, next)
}

// newBootstrapRequest returns the request of a new run of the command.
func (o *operator) newBootstrapRequest(confirmsNew bool) *wire.GroupRequest {
	c := &o.simulation.config
	o.bootstrapCount++
	return &wire.GroupRequest{
		Operation: wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP, RootCount: uint32(c.partitionCount), InitialNodeCount: uint32(c.nodeCount),
		MemberId: o.bootstrapCount, ConfirmsNew: confirmsNew,
	}
}

func (o *operator) bootstrap() { o.changeGroup(nil, o.newBootstrapRequest(false), func() {}) }

// confirmNewCluster repeats the bootstrap while the partitions have never been placed, as status advises after a doubt.
func (o *operator) confirmNewCluster() {
	isPlaced := func(*wire.AdminReply) bool { return o.simulation.observer.partitions.Len() > 0 }
	if !isPlaced(nil) {
		o.repeatUntil(nil, &wire.AdminRequest{Group: o.newBootstrapRequest(true)}, isPlaced, func() {})
	}
}

// drainNode drains m for duration.
func (o *operator) drainNode(m *machine, duration time.Duration) {
	o.start(adminCall{request: wire.NewDrainRequest(m.name, true), handle: func(*wire.AdminReply) bool {
		o.activeCount++
		o.simulation.schedule(duration, func() {
			o.activeCount--
			o.submit(wire.NewDrainRequest(m.name, false))
		})
		return true
	}})
}

// removeNode removes m from the cluster, and then calls next. Its process exits when it finds out.
func (o *operator) removeNode(m *machine, isLost bool, next func()) {
	m.isLeaving = true
	o.repeatUntil(nil, &wire.AdminRequest{RemoveNode: &wire.RemoveNodeRequest{Name: m.name, IsLost: isLost}},
		func(reply *wire.AdminReply) bool { return reply.Nodes[0].IsRemoved }, func() {
			m.isRetired = true
			next()
		})
}

// replaceLostNode declares m lost, and adds an empty node. m's process is not restarted.
func (o *operator) replaceLostNode(m *machine, next func()) {
	m.isRetired, m.isLeaving = true, true
	o.simulation.addMachine(false).start()
	if m.hasRegistered() {
		o.removeNode(m, true, next)
	} else {
		next()
	}
}

// addController adds an empty member to the controller's group, and then calls next.
func (o *operator) addController(next func()) {
	m := o.simulation.addMachine(true)
	m.start()
	o.changeGroup(nil, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_ADD, Name: m.name, Address: m.address}, next)
}

func (o *operator) removeController(m *machine, next func()) {
	m.isLeaving = true
	o.changeGroup(nil, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_REMOVE, Name: m.name}, func() {
		m.isRetired = true
		o.reconfigureStrandedNodes()
		next()
	})
}

// reconfigureStrandedNodes restarts, with the present addresses, each node of which the controller has never heard and
// whose configuration names no remaining member. Nothing else can connect the two.
func (o *operator) reconfigureStrandedNodes() {
	s := o.simulation
	for _, m := range listMembers(s.nodes) {
		if m.process != nil && !m.hasRegistered() && len(listMembers(m.process.configuredControllers)) == 0 {
			s.counters.add("operator.reconfigured_nodes", 1)
			m.kill(time.Millisecond)
		}
	}
}

// replaceLostController destroys m, declares it lost on each survivor, removes it, adds another member, and then calls next.
func (o *operator) replaceLostController(m *machine, next func()) {
	m.isRetired = true
	m.cutPower(indefinitely)
	survivors := listMembers(o.simulation.controllers)
	remainingCount := len(survivors)
	for _, survivor := range survivors {
		o.changeGroup(survivor, &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST, Name: m.name}, func() {
			if remainingCount--; remainingCount == 0 {
				o.removeController(m, func() { o.addController(next) })
			}
		})
	}
}
