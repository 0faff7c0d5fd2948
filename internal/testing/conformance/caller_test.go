package conformance

import (
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"time"

	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
)

// caller is one client in the adapter.
type caller struct {
	run *run
	id  uint32
	// name is unique. linkName is the client's end of its links, which several clients can share.
	name, linkName string
}

// connect returns a client with its own links.
func (r *run) connect() *caller { return r.connectThrough(r.newName("link")) }

func (r *run) connectThrough(linkName string) *caller {
	var endpoints []string
	for _, node := range r.listNodes() {
		address, err := r.network.GetAddress(faultnet.Link{From: linkName, To: node})
		r.requireNoError(err)
		endpoints = append(endpoints, address)
	}
	return r.newCaller(linkName, command{Endpoints: endpoints})
}

func (r *run) newCaller(linkName string, connect command) *caller {
	id := r.lastNumber.Add(1)
	c := &caller{run: r, id: id, name: fmt.Sprint("client", id), linkName: linkName}
	connect.Op = "connect"
	c.requireSuccess(connect)
	return c
}

// startCall sends request. waitForReply records the call in the history.
func (c *caller) startCall(request command) (waitForReply func() reply) {
	r := c.run
	request.Client, request.TimeoutMs = c.name, cmp.Or(request.TimeoutMs, callTimeout.Milliseconds())
	calledAt, timeout := r.readClock(), time.After(time.Duration(request.TimeoutMs)*time.Millisecond+replyGracePeriod)
	receiver := r.adapter.sendCommand(request)
	return func() (answer reply) {
		select {
		case answer = <-receiver:
			r.recordCall(c.id, request, answer, calledAt)
		case <-timeout:
			r.require(false, "%s has no reply %v after its timeout", formatMessage(request), replyGracePeriod)
		case <-r.ctx.Done():
			runtime.Goexit()
		}
		return answer
	}
}

func (c *caller) call(request command) reply { return c.startCall(request)() }

func (c *caller) requireSuccess(request command) reply { return c.requireError("", request) }

func (c *caller) requireError(expected string, request command) reply {
	answer := c.call(request)
	c.run.require(answer.Error == expected, "%s: reply %s, expected error %q", formatMessage(request), formatMessage(answer), expected)
	return answer
}

func (c *caller) requireValue(key, expected string) record {
	actual := c.requireSuccess(command{Op: "get", Key: key}).Record
	c.run.require(actual.Value == expected, "get %.80q: value %.80q, expected %.80q", key, actual.Value, expected)
	return actual
}

// startWatch returns the watch's handle.
func (c *caller) startWatch(key string, isPrefix bool) string {
	handle := c.run.newName("watch")
	c.requireSuccess(command{Op: "watch", Handle: handle, Key: key, IsPrefix: isPrefix})
	return handle
}

// formatMessage returns the start of a command's or a reply's line.
func formatMessage(message any) string {
	line, _ := json.Marshal(message) // The fields are strings, integers and booleans.
	return fmt.Sprintf("%.500s", line)
}
