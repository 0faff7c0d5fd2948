package sim

import (
	"context"
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// deliverAttempt sends request unchanged to the target partition's owner, as a relay that has delayed it does.
func (s *simulation) deliverAttempt(request *api.Request) (response *api.Response) {
	relay := &connection{simulation: s, client: &s.operator.endpoint, machine: s.getOwner(s.getTarget()), onFailure: func(bool, error) {}}
	relay.onResponse = func(received *api.Response) { response = received }
	s.addressRequest(request, s.getTarget())
	relay.send(request)
	s.waitUntil(maxOutage, "the response to the late attempt", func() bool { return response != nil })
	return response
}

// loseKeyedWrite cancels a put with an idempotency key whose only attempt the network holds back, and returns that attempt.
func (s *simulation) loseKeyedWrite(writer *client, request *api.Request) (lateAttempt *api.Request) {
	s.requireAnswer(writer, s.newPutRequest(probeKey)) // It fetches the route and a seen version.
	writer.dropsRequest = func(sent *api.Request) bool {
		lateAttempt = sent.CloneVT()
		return true
	}
	var err error
	call := writer.session.Do(request.CloneVT(), 0, func(result clientcore.Result) { err = result.Err })
	writer.session.Cancel(call, context.Canceled)
	writer.dropsRequest = nil
	s.require(errors.Is(err, clientcore.ErrUnknown), "the cancelled put ended with %v, expected ErrUnknown", err)
	return lateAttempt
}

func runUnknownKeyedWrite(s *simulation) {
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.clientCount = 1, 4, 4, 0
	s.startCluster()
	s.runFor(5 * time.Second) // The controller raises the cluster version.
	writer, request := s.addClient(), s.newPutRequest(probeKey)
	request.IdempotencyKey = []byte("delayed")
	lateAttempt := s.loseKeyedWrite(writer, request)
	nextVersion := s.requireAnswer(writer, s.newPutRequest(probeKey)).Response.Version

	s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).cutPower(time.Second) })
	response := s.deliverAttempt(lateAttempt)
	version := s.requireAnswer(writer, newGetRequest(probeKey)).Response.Version
	s.require(version == nextVersion, "the retry of an unknown write got %v, and replaced version %d", response, nextVersion)

	repetition := s.requireAnswer(writer, request.CloneVT())
	s.require(repetition.Err == nil && repetition.Response.Version > nextVersion,
		"the repetition ended with %v, expected a version above %d", repetition, nextVersion)
}
