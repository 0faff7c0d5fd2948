package gateway

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/validation"
)

// A delayed or repeated request has the same bytes as a new one, so a write must itself prove its order.
// docs/internals/gateway.md has the rules.

const (
	// unorderedHeader is the HTTP header and gRPC metadata with which a caller waives that proof.
	unorderedHeader = "Epochkv-Unordered"
)

var (
	errPermitRequired        = errors.New("permit required")
	errUnknownClusterVersion = errors.New("the node has not registered since its restart, and an owner runs release 0.4.0: try again")
	errForeignPermit         = &client.UnknownError{Cause: fmt.Errorf(
		"%w: the permit is from another cluster, where an earlier attempt may have applied: get a new one", client.ErrOutcomeExpired)}
	errLostOutcome = &client.UnknownError{Cause: fmt.Errorf("%w: a restore has replaced the cluster that %s names, and a backup lacks "+
		"later idempotency keys: send new writes with the ID in this response", client.ErrOutcomeExpired, clusterHeader)}
)

// WriteCounts counts the writes that need a proof of their order. It is safe for concurrent use.
type WriteCounts struct {
	permit, stalePermit, missing, unordered atomic.Uint64
}

// GetCounts returns the counts by proof. Those with a stale permit are also among those with a permit.
func (c *WriteCounts) GetCounts() map[string]uint64 {
	return map[string]uint64{
		"permit": c.permit.Load(), "stale_permit": c.stalePermit.Load(), "missing": c.missing.Load(),
		"unordered": c.unordered.Load(),
	}
}

func (s *senderContext) getClusterID() uint64 { return s.gateway.cluster.name.Load().id }

// applyOrderHeaders parses the unorderedHeader of a call, and rejects a seenVersionHeader.
func (s *senderContext) applyOrderHeaders(getValues func(name string) []string) error {
	values := getValues(unorderedHeader)
	text := strings.Join(values, ", ")
	if s.isUnordered = text == "true"; values != nil && !s.isUnordered && text != "false" {
		return newInvalidError("%s is %.100q: expected true or false", unorderedHeader, text)
	}
	if getValues(seenVersionHeader) != nil {
		return errEarlierProgram
	}
	return nil
}

// waiveOrder reports whether a write that needs a proof goes without the owner's check, and then counts it.
func (s *senderContext) waiveOrder(hasPermit bool) bool {
	config := &s.gateway.config
	isWaived := s.isUnordered || !hasPermit && config.AllowsUnorderedWrites
	if isWaived {
		config.WriteCounts.unordered.Add(1)
	}
	return isWaived
}

// decodePermit returns the permit in text if it is from the node's cluster.
func (s *senderContext) decodePermit(text string) (permit, error) {
	decoded, err := decodePermit(text)
	if err == nil && decoded.clusterID != s.getClusterID() {
		return permit{}, errForeignPermit
	}
	return decoded, err
}

// applyProof gives the authorized write of the call the seen version, the idempotency key and the check that its permit implies.
// If it lacks a proof that it needs, applyProof sets missingProof instead.
func (c *keyCall) applyProof(permitText string) error {
	request, sender := c.request, c.sender
	missingProof := "the write has no permit"
	switch hasKey := len(request.IdempotencyKey) > 0; {
	case permitText != "":
		decoded, err := sender.decodePermit(permitText)
		if err != nil {
			return err
		}
		if !hasKey {
			request.IdempotencyKey = deriveIdempotencyKey(decoded, request)
		}
		if request.SeenVersion = decoded.getVersion(c.key); request.SeenVersion == 0 {
			return c.requireProof("the permit belongs to another key")
		}
	case hasKey && sender.mayRepeatLostOutcome:
		return errLostOutcome
	}
	needsProof := request.CanOverwrite()
	if reason := c.explainNeedForIdentity(); reason != "" && len(request.IdempotencyKey) == 0 && !needsProof {
		needsProof, missingProof = true, reason+", and it has neither an idempotency key nor a permit"
	}
	// Any other write is ordered if it has a permit, once all owners can check that.
	offersProof := !needsProof && request.SeenVersion != 0 && request.CanUndoWrite() && !sender.gateway.cluster.isBeforeVersion5()
	if !needsProof {
		c.markAnonymousWrite()
	}
	if !needsProof && !offersProof || sender.waiveOrder(permitText != "") {
		return nil
	}
	if request.SeenVersion == 0 {
		return c.requireProof(missingProof)
	}
	request.IsOrdered = true
	sender.gateway.config.WriteCounts.permit.Add(1)
	return nil
}

// explainNeedForIdentity returns the reason for which the call's write must be told from its repetitions, or "".
func (c *keyCall) explainNeedForIdentity() string {
	request := c.request
	isAttachedAcquisition := func(operation *api.TransactionOperation) bool {
		return operation.IsAcquisition() && operation.SessionToken != 0
	}
	switch {
	case request.IfVersion != 0 && isRepeatableMethod(c.sender.httpMethod):
		return "a proxy can repeat this " + c.sender.httpMethod
	case request.Operation == api.Operation_OPERATION_LEASE_ACQUIRE && request.SessionToken != 0,
		slices.ContainsFunc(request.Transaction.GetOperations(), isAttachedAcquisition):
		return "a late copy of this acquisition would hold its key until the session ends"
	default:
		return ""
	}
}

// requireProof turns the call into a read, whose permit the rejection offers. An invalid write keeps its own rejection.
func (c *keyCall) requireProof(missingProof string) error {
	switch status, message := validation.Validate(c.request); status {
	case api.Status_STATUS_TOO_LARGE:
		return fmt.Errorf("%w: %s", client.ErrTooLarge, message)
	case api.Status_STATUS_INVALID:
		return newInvalidError("%s", message)
	}
	c.request, c.missingProof = newProbe(c.key), missingProof
	c.sender.gateway.config.WriteCounts.missing.Add(1)
	return nil
}

// deriveIdempotencyKey includes the content of request. So if two different writes share a permit, the second does not
// get the outcome of the first, and the owner's check orders them. Every node of every release must derive the same key, so
// the content is a fixed list of the fields that the call and its sender's certificate determine.
func deriveIdempotencyKey(source permit, request *api.Request) []byte {
	content := api.Request{
		Operation: request.Operation, Key: request.Key, Value: request.Value, HasValue: request.HasValue, Token: request.Token,
		IfVersion: request.IfVersion, IfAbsent: request.IfAbsent, Holder: request.Holder, TtlMs: request.TtlMs,
		Transaction: request.Transaction, IsImmediate: request.IsImmediate, PermitCount: request.PermitCount, IsSession: request.IsSession,
		SessionKey: request.SessionKey, SessionToken: request.SessionToken, SessionProof: request.SessionProof,
		Scope: request.Scope, Actor: request.Actor,
	}
	encoded, _ := content.MarshalVT() // It fails for no request.
	digest := xxh3.Hash128Seed(encoded, source.nonce).Bytes()
	return fmt.Appendf(nil, "%s%016x%x", api.GeneratedKeyPrefix, source.nonce, digest)
}

// explainOrderFailure returns the error of the call, given that of its request and the permit of response.
func (c *keyCall) explainOrderFailure(response *api.Response, err error, permitText string) error {
	switch {
	case c.missingProof != "" && permitText != "":
		return c.newPermitError(c.missingProof, permitText)
	case response.GetStatus() == api.Status_STATUS_NEVER_APPLIED && response.IsSeenVersionStale:
		c.sender.gateway.config.WriteCounts.stalePermit.Add(1)
		return c.newPermitError("the key may have been written since the permit was issued", permitText)
	case clientcore.IsRejectedOrder(response):
		return errUnknownClusterVersion
	default:
		return err
	}
}

// newPermitError returns the rejection of a write, with its remedy.
func (c *keyCall) newPermitError(reason, permitText string) error {
	if c.sender.httpMethod != "" && !c.isElement {
		return formatPermitError(reason, fmt.Sprintf("the header '%s: %s'", permitHeader, permitText))
	}
	return formatPermitError(reason, "the field permit set to "+permitText)
}

func formatPermitError(reason, remedy string) error {
	return fmt.Errorf("%w: %s, so nothing has applied. Repeat it with %s. Or send the header '%s: true' if a delayed or "+
		"repeated request may overwrite a later write", errPermitRequired, reason, remedy, unorderedHeader)
}
