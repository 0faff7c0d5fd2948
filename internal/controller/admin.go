package controller

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Bounds of a bootstrap's parameters.
const (
	maxRootCount        = 1 << 16
	minInitialNodeCount = 3
)

const waitingForLeader = "the election of a leader"

// redirectError sends the caller to the member at address, or to any other if address is empty.
type redirectError struct{ address string }

func (e redirectError) Error() string { return e.address }

// notReadyError makes the caller try again.
type notReadyError struct{ reason string }

func (e notReadyError) Error() string { return e.reason }

// HandleRequest implements host.Process.
func (m *Member) HandleRequest(connection host.Connection, caller host.Caller, payload []byte) error {
	request := &api.Request{}
	if err := request.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode a request of %d bytes: %w", len(payload), err)
	}
	call := adminCall{connection: connection, callID: request.CallId, request: &wire.AdminRequest{}}
	status, err := m.decodeAdminCall(caller, request, call.request)
	if caller != nil {
		call.actor = request.Actor
	}
	switch {
	case err != nil:
		m.reply(call, &api.Response{Status: status, Message: err.Error()})
	case m.view.isLeader && needsLeader(call.request):
		m.requestConfirmation(call)
	default:
		m.executeCall(call)
	}
	return nil
}

// logChange names the administrator behind a call that can change the cluster, once for all its polls.
func (m *Member) logChange(call adminCall) {
	request := call.request
	isAwaitingToken := request.GetSubject() != "" && request.IsFenced && request.FencingToken == 0
	switch request.Group.GetOperation() {
	case wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP, wire.GroupOperation_GROUP_OPERATION_RECOVER,
		wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST:
	case wire.GroupOperation_GROUP_OPERATION_CHECK_LOSS:
		return
	default:
		if request.GetSubject() == "" || !m.view.isLeader || isAwaitingToken {
			return
		}
	}
	if text := call.actor + request.String(); text != m.lastLoggedChange {
		m.lastLoggedChange = text
		shown := request.CloneVT()
		shown.IsFenced, shown.FencingToken = false, 0
		m.logger.Info("administrative call", "actor", call.actor, "request", strings.Join(strings.Fields(shown.String()), " "))
	}
}

func (m *Member) executeCall(call adminCall) {
	m.logChange(call)
	switch {
	case m.isListening():
		m.reply(call, &api.Response{Status: api.Status_STATUS_OVERLOADED, Message: "the member is starting a migration"})
	case call.request.Group != nil:
		m.reply(call, m.answerGroupRequest(call.request.Group))
	case m.machine == nil:
		m.reply(call, &api.Response{Status: api.Status_STATUS_OVERLOADED, Message: m.newNoClusterError().Error()})
	case !m.view.isLeader:
		m.reply(call, &api.Response{Status: api.Status_STATUS_REDIRECT, Message: m.getLeaderAddress()})
	default:
		m.machine.HandleAdmin(call.connection, call.callID, call.request)
	}
}

func (m *Member) reply(call adminCall, response *api.Response) {
	response.CallId, response.ClusterId = call.callID, m.GetClusterID()
	m.host.Reply(call.connection, mustSucceed(response.MarshalVT()))
}

func newAdminResponse(reply *wire.AdminReply) *api.Response {
	return &api.Response{Value: mustSucceed(reply.MarshalVT())}
}

// decodeAdminCall checks request, and decodes its value into call. An error comes with the status that rejects it.
func (m *Member) decodeAdminCall(caller host.Caller, request *api.Request, call *wire.AdminRequest) (api.Status, error) {
	if request.Operation != api.Operation_OPERATION_ADMIN {
		return api.Status_STATUS_INVALID, fmt.Errorf("%s is controller %q, which does not serve %v: use a storage node's address",
			m.config.Address, m.config.Name, request.Operation)
	}
	if caller != nil {
		if err := caller.Authorize(request); err != nil {
			return api.Status_STATUS_PERMISSION_DENIED, err
		}
	}
	if len(request.Key) > 0 {
		return api.Status_STATUS_INVALID, fmt.Errorf("%s is controller %q, which relays no call: use a storage node's address",
			m.config.Address, m.config.Name)
	}
	if m.machine != nil && request.ClusterId != 0 && request.ClusterId != m.GetClusterID() {
		return api.Status_STATUS_WRONG_CLUSTER, fmt.Errorf("the request is for cluster %016x, but controller %q belongs to cluster %016x",
			request.ClusterId, m.config.Name, m.GetClusterID())
	}
	if err := api.CheckEncoding(call.ProtoReflect().Descriptor(), request.Value); err != nil {
		return api.Status_STATUS_INVALID, fmt.Errorf("decode the administrative call: %w", err)
	}
	if err := call.UnmarshalVT(request.Value); err != nil {
		return api.Status_STATUS_INVALID, fmt.Errorf("decode the administrative call: %w", err)
	}
	return api.Status_STATUS_OK, nil
}

func (m *Member) newNoClusterError() error {
	return notReadyError{fmt.Sprintf("controller %q waits for %s", m.config.Name, m.describeWait())}
}

func (m *Member) answerGroupRequest(request *wire.GroupRequest) *api.Response {
	waitingFor, err := m.runGroupOperation(request)
	if err == nil {
		reply := &wire.GroupReply{IsComplete: waitingFor == "", WaitingFor: waitingFor, Status: m.GetGroupStatus()}
		if request.Name != "" && m.group != nil {
			reply.MemberId = cmp.Or(findMemberByName(m.group, request.Name).GetId(), m.group.NextId)
		}
		return newAdminResponse(&wire.AdminReply{Group: reply})
	}
	response := &api.Response{Status: api.Status_STATUS_INVALID, Message: err.Error()}
	if errors.As(err, &redirectError{}) {
		response.Status = api.Status_STATUS_REDIRECT
	} else if errors.As(err, &notReadyError{}) {
		response.Status = api.Status_STATUS_OVERLOADED
	}
	return response
}

// runGroupOperation takes the next step of request, and returns what it still waits for, or "" if it is complete.
func (m *Member) runGroupOperation(request *wire.GroupRequest) (waitingFor string, err error) {
	switch operation := request.Operation; {
	case operation == wire.GroupOperation_GROUP_OPERATION_DESCRIBE:
		m.probeSilentVoters()
		return "", nil
	case operation == wire.GroupOperation_GROUP_OPERATION_BOOTSTRAP:
		return m.bootstrap(request)
	case operation == wire.GroupOperation_GROUP_OPERATION_RECOVER:
		return m.recoverGroup(request.ClusterId)
	case m.machine == nil:
		return "", m.newNoClusterError()
	case operation == wire.GroupOperation_GROUP_OPERATION_LIST:
		return "", nil
	case operation == wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST:
		return m.declareLost(request.Name, request.MemberId)
	case operation == wire.GroupOperation_GROUP_OPERATION_CHECK_LOSS:
		return m.checkLoss(request.Name, request.MemberId)
	case !m.view.isLeader:
		return "", redirectError{m.getLeaderAddress()}
	case operation == wire.GroupOperation_GROUP_OPERATION_ADD:
		return m.addMember(Peer{Name: request.Name, Address: request.Address}, request.MemberId)
	case operation == wire.GroupOperation_GROUP_OPERATION_REMOVE:
		return m.removeMember(request.Name, request.MemberId)
	default:
		return "", fmt.Errorf("unknown group operation %d", operation)
	}
}

// ValidateBootstrap returns an error unless a cluster can be created with these counts.
func ValidateBootstrap(partitionCount, nodeCount uint32) error {
	if partitionCount == 0 || partitionCount > maxRootCount {
		return fmt.Errorf("the partition count is %d: expected 1 to %d", partitionCount, maxRootCount)
	}
	if nodeCount < minInitialNodeCount {
		return fmt.Errorf("the node count is %d: expected at least %d", nodeCount, minInitialNodeCount)
	}
	return nil
}

// bootstrap creates the cluster on the first of the peers, once all have said that they belong to none.
// The others then join it as they would after losing their disks, so concurrent calls cannot create two clusters.
func (m *Member) bootstrap(request *wire.GroupRequest) (waitingFor string, err error) {
	if err := ValidateBootstrap(request.RootCount, request.InitialNodeCount); err != nil {
		return "", err
	}
	if m.machine == nil {
		if waitingFor, err := m.createCluster(request); m.machine == nil {
			return waitingFor, err
		}
	}
	genesis := m.store.state.Membership.Genesis
	// A recovered group does not know the initial node count.
	if genesis.RootCount != request.RootCount || genesis.GroupGeneration == 0 && genesis.InitialNodeCount != request.InitialNodeCount {
		return "", fmt.Errorf("controller %q already belongs to cluster %016x, which was created with %d partitions and %d nodes",
			m.config.Name, genesis.ClusterId, genesis.RootCount, genesis.InitialNodeCount)
	}
	if genesis.AwaitsRestore != request.AwaitsRestore {
		return "", fmt.Errorf("controller %q already belongs to cluster %016x, which was created with --await-restore=%v",
			m.config.Name, genesis.ClusterId, genesis.AwaitsRestore)
	}
	if m.getLeaderAddress() == "" {
		return waitingForLeader, nil
	}
	if !m.view.isLeader {
		return "", redirectError{m.getLeaderAddress()}
	}
	if m.machine.NeedsBootstrap() && !m.isKnownToBeNew(request) {
		return "", fmt.Errorf("cluster %016x exists without partitions, and its controller cannot prove that it has never placed any: "+
			"if the cluster has served, start its nodes; only if it is new, add --confirm-new", genesis.ClusterId)
	}
	if !m.machine.PermitPlacement() || m.awaitsProvenFollowers() {
		return "the other members to catch up", nil
	}
	return "", nil
}

// isKnownToBeNew reports whether the bootstrap in request shows that no lost command has placed partitions. That holds for
// the run that has created the cluster, for an operator's statement, and for a leader that has raised the first doubt.
func (m *Member) isKnownToBeNew(request *wire.GroupRequest) bool {
	previousDoubt := m.getTermProof().previousDoubt
	return request.MemberId != 0 && request.MemberId == m.store.state.Membership.Genesis.BootstrapNonce ||
		request.ConfirmsNew || previousDoubt != nil && *previousDoubt == 0
}

func (m *Member) createCluster(request *wire.GroupRequest) (waitingFor string, err error) {
	if err := m.discovery.joinFailure; err != nil {
		return "", fmt.Errorf("a cluster already exists: %w", err)
	}
	silent, err := m.checkPeersForBootstrap()
	if err != nil {
		return "", err
	}
	if len(silent) > 0 {
		return "an answer from " + formatList(silent), nil
	}
	if first := m.config.Peers[0]; first.Name != m.config.Name {
		return "", redirectError{first.Address}
	}
	group := newInitialGroup(m.config.Peers)
	m.enterCluster(&wire.Genesis{
		ClusterVersion: uint32(ids.MaxClusterVersion), AwaitsRestore: request.AwaitsRestore, BootstrapNonce: request.MemberId,
		ClusterId: max(m.random.Uint64(), 1), RootCount: request.RootCount, InitialNodeCount: request.InitialNodeCount, Group: group,
	}, group.Members[0].Id)
	return "", nil
}
