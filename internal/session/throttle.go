package session

import (
	"fmt"
	"time"
)

// journal/cpu-overload.md has the reasons for these values.
const (
	// overloadLatency is the latency above which a route is throttled, and the latency that a throttle aims for.
	// It is also the wait in a throttle after which the backlog may no longer grow.
	overloadLatency = 500 * time.Millisecond
	// throttleInterval is the time between a throttle's rounds of sending and shedding.
	throttleInterval = 20 * time.Millisecond
	// minWindow is the number of calls that a route can always have in progress.
	minWindow = 8
	// backlogMargin is the number of calls by which a backlog may grow, besides a quarter of its size.
	backlogMargin = 64
)

// throttle keeps the backlog of an overloaded partition in the client, where renewals can pass other calls and a call
// can be refused. In the connection, where the owner cannot see it, every call would wait behind all earlier ones.
type throttle struct {
	session *Session
	route   *route
	timer   timer
	// window is the number of answers in about the last overloadLatency. By Little's law, as many calls in progress
	// take that long.
	window float64
	// isSlow tells whether the last answer took more than overloadLatency.
	isSlow bool
	// renewals and others hold the calls that have not been sent, oldest first. Their dueAt is the time of their arrival.
	renewals, others callSet
	// maxBacklog bounds the route's calls, held or in progress. It is 0 while no call has been held for overloadLatency.
	maxBacklog int
}

// measureLoad counts an answer on route that has taken latency, and starts a throttle if that is too long.
func (s *Session) measureLoad(route *route, latency time.Duration) {
	isSlow := latency > overloadLatency
	if t := route.throttle; t != nil {
		t.window, t.isSlow = t.window+1, isSlow
	} else if isSlow && route.calls.count > minWindow {
		t = &throttle{session: s, route: route, window: float64(route.calls.count), isSlow: true}
		route.throttle, t.timer.handler = t, t
		s.timers.set(&t.timer, s.host.Now()+throttleInterval)
	}
}

// hold delays call, which has not been sent, until the throttle admits or refuses it.
func (t *throttle) hold(call *Call) {
	queue := &t.others
	if call.Request.IsRenewal() {
		queue = &t.renewals
	}
	call.dueAt, call.obstacle = t.session.host.Now(), errOverloaded
	t.session.block(call, queue)
}

func (t *throttle) handleTimer() {
	s := t.session
	s.timers.set(&t.timer, s.host.Now()+throttleInterval)
	t.window *= 1 - float64(throttleInterval)/float64(overloadLatency)
	for _, queue := range t.listQueues() {
		for queue.first != nil && t.route.calls.count < int(t.window)+minWindow {
			queue.first.isAdmitted = true
			s.dispatch(queue.first)
		}
	}
	if t.renewals.count+t.others.count == 0 && (!t.isSlow || t.route.calls.count == 0) {
		t.stop()
	} else {
		t.shed()
	}
}

// shed refuses the calls that have been held for overloadLatency, once the backlog has grown since the first of them was.
// A burst, or the backlog of a failover, is large but shrinks, and so only waits.
func (t *throttle) shed() {
	switch {
	case !t.isOverdue(&t.renewals) && !t.isOverdue(&t.others):
		t.maxBacklog = 0
	case t.maxBacklog == 0:
		t.maxBacklog = t.getBacklog()*5/4 + backlogMargin
	case t.getBacklog() > t.maxBacklog:
		t.maxBacklog = 0
		err := fmt.Errorf("%w: partition %d answers fewer requests than it is sent", ErrTooManyRequests, t.route.partition)
		for _, queue := range t.listQueues() {
			for t.isOverdue(queue) {
				t.session.fail(queue.first, err)
			}
		}
	}
}

// listQueues returns the held calls in the order of their priority.
func (t *throttle) listQueues() [2]*callSet { return [2]*callSet{&t.renewals, &t.others} }

func (t *throttle) getBacklog() int { return t.route.calls.count + t.renewals.count + t.others.count }

func (t *throttle) isOverdue(queue *callSet) bool {
	return queue.first != nil && t.session.host.Now()-queue.first.dueAt >= overloadLatency
}

// stop ends the throttle, which can be nil, and moves its calls to those of the route. The caller dispatches or ends them.
func (t *throttle) stop() {
	if t == nil {
		return
	}
	t.session.timers.stop(&t.timer)
	t.route.throttle = nil
	for _, queue := range t.listQueues() {
		for queue.first != nil {
			queue.first.joinSet(&t.route.calls)
		}
	}
}
