package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// anyNodeAddress is a DNS name for all nodes. It keeps working when all of a client's other endpoints have been replaced.
const anyNodeAddress = "nodes:1"

// client drives a session.Session, and implements session.Host.
type client struct {
	executor
	endpoint
	id          uint32
	session     *clientcore.Core
	connections map[string]*connection
	calls       callTracker
	// tickAt is the time of the earliest scheduled Tick, if it is in the future.
	tickAt time.Duration
	// lowestEpochs maps a call ID to the epoch that was active when that attempt was sent.
	lowestEpochs map[uint64]uint64
	// versions holds the last version that the client saw of each key.
	versions map[string]uint64
	// dropsRequest, if set, selects requests that are lost.
	dropsRequest func(request *api.Request) bool
	// dropsResponse, if set, selects responses that are lost.
	dropsResponse func(sender *machine, response *api.Response) bool
	// isRejected makes every request get STATUS_OVERLOADED.
	isRejected bool
	// initialNodes holds the nodes as of the client's start.
	initialNodes []*machine
	// paths is nil unless the client uses tickets and packets. It then has usesHandshakes.
	paths *clientPaths
	// usesHandshakes starts each connection with a handshake.
	usesHandshakes bool
	// callObserver, if not nil, gets the calls in place of the recorder.
	callObserver callObserver
}

// callObserver sees each call of a client, including those that its core starts for itself.
type callObserver interface {
	observeStart(request *api.Request)
	observeResult(c *client, request *api.Request, result clientcore.Result, startedAt time.Duration)
}

func (s *simulation) addClient() *client {
	return s.addClientWith(append(listAddresses(listMembers(s.nodes)), anyNodeAddress), s.drawBool(s.config.forwardingProbability))
}

func (s *simulation) addClientWith(endpoints []string, forwardsAll bool) *client {
	c := &client{
		executor: executor{simulation: s, clock: newClock(&s.scheduler, s.config.maxDrift)},
		endpoint: newEndpoint(fmt.Sprintf("client%d", len(s.clients))), id: uint32(len(s.clients)),
		connections: map[string]*connection{}, lowestEpochs: map[uint64]uint64{}, versions: map[string]uint64{},
		calls: callTracker{starts: map[*api.Request]callStart{}}, initialNodes: listMembers(s.nodes),
	}
	c.afterInput = c.scheduleTick
	c.session = clientcore.New(c, clientcore.Config{
		Endpoints: endpoints, SingleConnection: forwardsAll, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
		OnStart: c.handleStart, OnResult: c.handleResult,
	})
	if s.clientsUseDatagrams {
		c.paths, c.usesHandshakes = newClientPaths(c), true
		c.paths.AvoidsPackets = forwardsAll
	}
	s.clients = append(s.clients, c)
	return c
}

func (c *client) handleStart(request *api.Request) {
	c.calls.recordStart(request, c.simulation.now)
	if c.callObserver != nil {
		c.callObserver.observeStart(request)
	}
}

func (c *client) handleResult(request *api.Request, result clientcore.Result) {
	s, startedAt := c.simulation, c.calls.starts[request].at
	c.calls.recordEnd(request)
	if c.callObserver != nil {
		c.callObserver.observeResult(c, request, result, startedAt)
	} else {
		s.recorder.recordCall(c, request, result)
	}
}

func (c *client) scheduleTick() {
	s := c.simulation
	deadline, exists := c.session.GetNextDeadline()
	if c.paths != nil {
		c.paths.sendOutput()
		if pathDeadline, hasPathDeadline := c.paths.GetNextDeadline(); hasPathDeadline && (!exists || pathDeadline < deadline) {
			deadline, exists = pathDeadline, true
		}
	}
	if at := max(s.now, c.clock.toSimulationTime(deadline)); exists && (c.tickAt == 0 || at < c.tickAt) {
		c.tickAt = at
		c.runAfter(at-s.now, func() {
			if c.tickAt == at {
				if c.tickAt = 0; c.paths != nil {
					c.paths.Tick(c.getPathTime())
				}
				c.session.Tick()
			}
		})
	}
}

// Send implements session.Host.
func (c *client) Send(address string, request *api.Request) {
	if c.dropsRequest != nil && c.dropsRequest(request) {
		return
	}
	if c.isRejected {
		rejection := &api.Response{CallId: request.CallId, Status: api.Status_STATUS_OVERLOADED}
		c.runAfter(c.simulation.config.latency, func() { c.session.HandleResponse(address, rejection) })
		return
	}
	if c.paths == nil && c.connections[address] == nil {
		c.connections[address] = c.dial(address)
	}
	if request.Operation != api.Operation_OPERATION_ROUTES {
		c.noteLowestEpoch(request)
	}
	c.simulation.counters.add(sentCounterNames[int32(request.Operation)], 1)
	if c.simulation.trace != nil {
		c.simulation.log("%s -> %s: %v", c.name, address, request)
	}
	if c.paths != nil {
		c.paths.sendRequest(address, request)
	} else {
		c.connections[address].send(request)
	}
}

// Disconnect implements session.Host.
func (c *client) Disconnect(address string) {
	if c.paths != nil {
		c.paths.Disconnect(c.paths.getPath(address))
	} else {
		c.closeConnection(address)
	}
}

func (c *client) closeConnection(address string) {
	if current := c.connections[address]; current != nil {
		c.simulation.log("%s disconnects from %s", c.name, address)
		c.simulation.counters.add("client.disconnections", 1)
		current.isClosed = true
		delete(c.connections, address)
	}
}

func (c *client) resolveAddress(address string) *machine {
	s := c.simulation
	target := s.resolveAddress(address)
	if address == anyNodeAddress {
		candidates := listMembers(s.nodes)
		if s.isUnrestricted && len(listMembers(c.initialNodes)) > 0 {
			candidates = c.initialNodes
		}
		target = pick(s.random, candidates...)
	}
	s.require(target != nil, "%s dials the unknown address %q", c.name, address)
	return target
}

func (m *machine) newGreeting() *api.Greeting {
	return &api.Greeting{ProtocolVersion: api.MaxProtocolVersion, MemberName: m.name}
}

// observeResponse checks a response from sender, and reports whether the client gets it.
func (c *client) observeResponse(address string, sender *machine, response *api.Response) (isDelivered bool) {
	s := c.simulation
	if s.trace != nil {
		s.log("%s <- %s: %v", c.name, address, response)
	}
	c.checkEpoch(address, response)
	if s.config.spreadsAllReads {
		response.ReadReplicas = 0b110
	}
	return c.dropsResponse == nil || !c.dropsResponse(sender, response)
}

func (c *client) dial(address string) *connection {
	target := c.resolveAddress(address)
	dialed := &connection{simulation: c.simulation, client: &c.endpoint, machine: target}
	var path *datagram.Path
	if c.paths != nil {
		path = c.paths.getPath(address)
	}
	// A paused client can disconnect before it reaches an input that has already arrived.
	runIfConnected := func(input func()) {
		c.run(func() {
			if c.connections[address] == dialed {
				input()
			}
		})
	}
	greeting := target.newGreeting()
	dialed.onResponse = func(response *api.Response) {
		if !c.observeResponse(address, target, response) {
			return
		}
		runIfConnected(func() {
			c.session.HandleGreeting(address, greeting)
			if path != nil {
				path.ObserveConnectionResponse(response, c.getPathTime())
				defer c.paths.CheckConnection(path, c.getPathTime())
			}
			c.session.HandleResponse(address, response)
		})
	}
	dialed.onFailure = func(mayHaveSent bool, cause error) {
		runIfConnected(func() {
			delete(c.connections, address)
			if mayHaveSent = mayHaveSent && !dialed.handshake.isDialing(); path != nil {
				c.paths.HandleConnectionFailure(path, mayHaveSent, cause, c.getPathTime())
			} else {
				c.session.HandleLinkFailure(address, mayHaveSent, cause)
			}
		})
	}
	if !c.usesHandshakes {
		return dialed
	}
	onConnect := func() {
		if path == nil || c.paths.HandleConnected(path, c.getPathTime()) {
			c.session.HandleDialProgress(address)
		}
	}
	onGreeting := func(issued *api.Ticket) {
		if path != nil {
			c.paths.HandleGreeting(path, &api.Greeting{Ticket: issued}, c.getPathTime())
		}
		c.session.HandleGreeting(address, greeting)
	}
	startHandshake(&handshake{
		connection: dialed, onConnect: func() { runIfConnected(onConnect) },
		onGreeting: func(issued *api.Ticket) { runIfConnected(func() { onGreeting(issued) }) },
	})
	return dialed
}

func (c *client) noteLowestEpoch(request *api.Request) {
	o, id := c.simulation.observer, routing.Partition(request.Partition)
	c.lowestEpochs[request.CallId] = max(o.activeEpochs[id], o.servedEpochs[id])
}

// checkEpoch checks that no epoch answers an attempt that was sent after the controller had activated a later one.
func (c *client) checkEpoch(address string, response *api.Response) {
	s, lowest := c.simulation, c.lowestEpochs[response.CallId]
	delete(c.lowestEpochs, response.CallId)
	s.counters.add(receivedCounterNames[int32(response.Status)], 1)
	if isAnswer := response.Status <= api.Status_STATUS_NEVER_APPLIED; isAnswer && response.Epoch < lowest {
		s.fail("%s answered %s in an old epoch: %v, but epoch %d was active when the request was sent", address, c.name, response, lowest)
	}
}

// resetConnections fails all of the client's connections, and ends its sessions. Requests in flight on TCP still arrive.
func (c *client) resetConnections() {
	for _, m := range c.simulation.nodes {
		if m.process != nil && m.process.sessions != nil {
			m.process.sessions.endSessions(c)
		}
	}
	for _, address := range slices.Sorted(maps.Keys(c.connections)) {
		if current := c.connections[address]; current != nil { // The client can close it on an earlier failure.
			current.fail(true, syscall.ECONNRESET)
		}
	}
}

// pendingCall is the progress of a call that a scenario has started.
type pendingCall struct {
	clientcore.Result
	isDone bool
}

func (c *client) startCall(request *api.Request, timeout time.Duration) *pendingCall {
	call := &pendingCall{}
	c.run(func() {
		c.session.Do(request, timeout, func(result clientcore.Result) { *call = pendingCall{result, true} })
	})
	return call
}

// call runs the simulation until request has a result.
func (c *client) call(request *api.Request, timeout time.Duration) clientcore.Result {
	call := c.startCall(request, timeout)
	c.simulation.require(c.simulation.runUntil(2*timeout, func() bool { return call.isDone }), "%v outlasted its timeout %v", request, timeout)
	return call.Result
}
