package clientcore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/api"
)

// pinCluster sets the session's cluster from Config.GetClusterID, unless it has one. No request may precede its success.
func (s *Session) pinCluster() error {
	if s.clusterID != 0 || s.config.GetClusterID == nil {
		return nil
	}
	clusterID, err := s.config.GetClusterID()
	if err == nil {
		s.clusterID = clusterID
	}
	return err
}

// checkCluster returns an error if expectedID is set and differs from the ID of the cluster that serves the session.
func (s *Session) checkCluster(expectedID uint64) error {
	if expectedID != 0 && s.routes != nil && expectedID != s.clusterID {
		return fmt.Errorf("%w: the endpoints serve cluster %016x, expected %016x", ErrWrongCluster, s.clusterID, expectedID)
	}
	return nil
}

// isForeign reports whether the sender's greeting or response, which can be nil, shows another cluster than the session's.
func (s *Session) isForeign(sender *peer, response *api.Response) bool {
	senderID := cmp.Or(response.GetClusterId(), sender.greeting.GetClusterId())
	return response.GetStatus() == api.Status_STATUS_WRONG_CLUSTER || senderID != s.clusterID && senderID != 0 && s.clusterID != 0
}

// handleForeignResponse follows the sender's cluster if a restore has declared it the successor of the session's.
// Any other cluster's server is only a bad address.
func (s *Session) handleForeignResponse(sender *peer, response *api.Response) {
	if response.ClusterId != 0 && slices.Contains(response.PredecessorClusterIds, s.clusterID) {
		s.endRejectedAttempt(response, nil)
		s.followSuccessor(sender.address, response.ClusterId)
		return
	}
	reached := "another cluster"
	if senderID := cmp.Or(response.ClusterId, sender.greeting.GetClusterId()); senderID != 0 {
		reached = fmt.Sprintf("cluster %016x", senderID)
	}
	s.rejectResponse(sender, response,
		fmt.Errorf("%w: %s is in %s, expected cluster %016x", ErrWrongCluster, sender.address, reached, s.clusterID))
}

// followSuccessor moves the session to the cluster successorID, which has a node at address.
// Without routes the session has sent no call, so nothing ends.
func (s *Session) followSuccessor(address string, successorID uint64) {
	cause := fmt.Errorf("%w: a restore has replaced cluster %016x by %016x", ErrWrongCluster, s.clusterID, successorID)
	s.clusterID = successorID
	if s.routes == nil {
		s.outcomes.recordSuccession(false, s.host.Now())
		s.restartLookup()
		return
	}
	for _, p := range s.contacts {
		s.disconnect(p)
	}
	s.abandonCluster(cause)
	s.outcomes.recordSuccession(true, s.host.Now())
	s.getPeer(address)
}

// checkMember returns an error if sender is another server than the member that the route of call names.
// Without a call, the response answers a query, and must not release the calls that wait for the member.
func (s *Session) checkMember(sender *peer, call *Call) error {
	var named *route
	switch {
	case call != nil:
		named = call.route
	case sender.isDown() && len(sender.poll.routes) > 0 && !s.config.SingleConnection:
		named = sender.poll.routes[0]
	default:
		return nil
	}
	reached, index := sender.greeting.GetMemberName(), slices.Index(named.members, sender)
	if reached == "" || index < 0 {
		return nil
	}
	if expected := named.memberNames[index]; expected != "" && expected != reached {
		return fmt.Errorf("%s is the address of %q, expected %q", sender.address, reached, expected)
	}
	return nil
}

// rejectResponse fails the connection on which the wrong server has sent response.
func (s *Session) rejectResponse(sender *peer, response *api.Response, cause error) {
	s.endRejectedAttempt(response, cause)
	s.disconnect(sender)
	s.HandleLinkFailure(sender.address, true, cause)
}

// endRejectedAttempt ends the attempt that response answers, so that the end of its connection leaves it in no doubt.
func (s *Session) endRejectedAttempt(response *api.Response, lastError error) {
	if call := s.FindCall(response.CallId); call != nil {
		s.endAttempt(call, response.Status == api.Status_STATUS_IN_DOUBT || isOutcome(response.Status))
		call.lastError = lastError
		s.backOff(call)
	}
}
