package node

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
)

// AdminRelay sends request to the controller member at address, without blocking. It later calls done, as a call of
// the process, with that member's response or with a failure.
type AdminRelay func(address string, request *api.Request, done func(*api.Response))

// maxAdminRelayCount bounds the unfinished calls of Config.RelayAdmin, each of which has a connection.
const maxAdminRelayCount = 64

// handleAdmin names the controller's members, or relays an authorized request to the one whose address is its key.
func (n *Node) handleAdmin(source replyAddress, request *api.Request) {
	callID, address := request.CallId, string(request.Key)
	switch {
	case address == "" || n.config.RelayAdmin == nil:
		n.router.sendResponse(source, &api.Response{
			CallId: callID, ClusterId: n.clusterID, Message: strings.Join(n.controller.addresses, ","),
		})
	case !slices.Contains(n.controller.addresses, address):
		// The status permits a retry, because the node can be about to learn of a new member.
		n.router.rejectRequest(source, request, api.Status_STATUS_OVERLOADED,
			fmt.Sprintf("node %q knows no controller member at %.100q", n.config.Name, address))
	case n.adminRelayCount == maxAdminRelayCount:
		n.router.rejectRequest(source, request, api.Status_STATUS_OVERLOADED,
			fmt.Sprintf("node %q is relaying %d administrative calls, which is its limit", n.config.Name, maxAdminRelayCount))
	default:
		n.adminRelayCount++
		relayed := &api.Request{
			CallId: callID, Operation: request.Operation, ClusterId: request.ClusterId, Value: bytes.Clone(request.Value),
			Actor: strings.Clone(request.Actor),
		}
		n.config.RelayAdmin(address, relayed, func(response *api.Response) {
			n.adminRelayCount--
			response.CallId = callID
			n.router.sendResponse(source, response)
		})
	}
}
