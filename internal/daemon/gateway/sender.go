package gateway

import (
	"context"
	"crypto/tls"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/host"
)

// senderContext is the context of a call. It describes the call's sender.
type senderContext struct {
	context.Context
	// name is the name in the sender's certificate.
	name string
	// caller is nil if the sender has every right, or if denial is set.
	caller  host.Caller
	denial  error
	flow    *pacedconn.Flow
	gateway *Gateway
	arrival arrival
	// isInCluster is set once checkExpected has accepted the call.
	isInCluster bool
	// mayRepeatLostOutcome is set if the call names a predecessor, whose outcomes may still be expected.
	mayRepeatLostOutcome bool
	// waitingCall is nil unless the call is a unary one of HTTP that can wait indefinitely.
	waitingCall *httpCall
	// httpMethod is empty for gRPC.
	httpMethod string
	// mayBeProxyRetry is the result of that function.
	mayBeProxyRetry bool
	// isUnordered is the call's unorderedHeader.
	isUnordered bool
}

type senderKey struct{}

func (s *senderContext) Value(key any) any {
	if key == (senderKey{}) {
		return s
	}
	return s.Context.Value(key)
}

// withSender returns the context of a call that arrived on the connection with flow and state. That is nil for plaintext.
func (g *Gateway) withSender(ctx context.Context, state *tls.ConnectionState,
	flow *pacedconn.Flow, arrived arrival,
) context.Context {
	s := &senderContext{
		Context: ctx, name: getCertificateName(state), flow: flow, gateway: g, arrival: arrived,
	}
	if g.config.Authenticate != nil {
		s.caller, s.denial = g.config.Authenticate(state)
	}
	return s
}

// getCertificateName returns "" for a plaintext connection, whose state is nil.
func getCertificateName(state *tls.ConnectionState) string {
	if state == nil || len(state.PeerCertificates) == 0 {
		return ""
	}
	return state.PeerCertificates[0].Subject.CommonName
}

// getSenderName returns the identity to which the limits of a call apply.
func getSenderName(ctx context.Context) string {
	if sender, exists := ctx.Value(senderKey{}).(*senderContext); exists {
		return sender.name
	}
	return ""
}

// authorize is the one check that every call passes before it is forwarded. It returns an error if the sender must not
// send request, if the node sheds it, or if it is a write that its sender has given up.
// It sets the scope of request.
func authorize(ctx context.Context, request *api.Request) error {
	sender, exists := ctx.Value(senderKey{}).(*senderContext)
	if !exists {
		return fmt.Errorf("%w: the call has no identity", client.ErrPermissionDenied)
	}
	denial := sender.denial
	if denial == nil && sender.caller != nil {
		denial = sender.caller.Authorize(request)
	}
	if denial != nil {
		return fmt.Errorf("%w: %s", client.ErrPermissionDenied, denial.Error())
	}
	if err := sender.admitRequest(request); err != nil || !request.IsWrite() {
		return err
	}
	return sender.arrival.checkWrite(ctx)
}

// getSender requires a context that derives from withSender.
func getSender(ctx context.Context) *senderContext { return ctx.Value(senderKey{}).(*senderContext) }

// getScope returns the scope that authorize gives the requests of a call.
func getScope(ctx context.Context) uint64 {
	request := &api.Request{Operation: api.Operation_OPERATION_ROUTES}
	if caller := getSender(ctx).caller; caller != nil {
		_ = caller.Authorize(request) // Every role that may list or watch may ask for routes.
	}
	return request.Scope
}
