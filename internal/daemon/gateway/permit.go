package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// permitHeader holds the field permit of an HTTP request or response.
	permitHeader = "Epochkv-Permit"
	// An encoded permit is its cluster ID and its nonce, and then each span's first hash, last hash and version.
	permitHeadBytes = 2 * 8
	permitSpanBytes = 3 * 8
	// markConcurrency bounds the requests that one permit for a prefix has in flight.
	markConcurrency = 64
)

// permit proves that its write was sent after some versions had committed. It grants no right, and so has no signature.
type permit struct {
	clusterID uint64
	// nonce distinguishes two writes with the same content.
	nonce uint64
	// spans is in hash order. The permit of a key has one, with only the key's routing hash.
	spans []permitSpan
}

// permitSpan holds a version that the partitions of hashes had committed when the permit was issued.
type permitSpan struct {
	hashes  routing.Range
	version uint64
}

// encodePermit returns a new permit with spans.
func encodePermit(clusterID uint64, spans ...permitSpan) string {
	data := make([]byte, 0, permitHeadBytes+permitSpanBytes)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, clusterID), rand.Uint64())
	for _, span := range spans {
		for _, number := range [...]uint64{span.hashes.First, span.hashes.Last, span.version} {
			data = binary.BigEndian.AppendUint64(data, number)
		}
	}
	return base64.RawURLEncoding.EncodeToString(data)
}

func decodePermit(text string) (permit, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(data) <= permitHeadBytes || (len(data)-permitHeadBytes)%permitSpanBytes != 0 {
		return permit{}, newInvalidError("permit %.100q is not one that a node has returned", text)
	}
	read := binary.BigEndian.Uint64
	decoded := permit{clusterID: read(data), nonce: read(data[8:])}
	for span := range slices.Chunk(data[permitHeadBytes:], permitSpanBytes) {
		decoded.spans = append(decoded.spans, permitSpan{routing.Range{First: read(span), Last: read(span[8:])}, read(span[16:])})
	}
	return decoded, nil
}

// getVersion returns 0 if the permit does not cover key. A version of another partition would prove nothing.
func (p permit) getVersion(key string) uint64 {
	hash := routing.HashKey([]byte(key))
	index, _ := slices.BinarySearchFunc(p.spans, hash, func(span permitSpan, hash uint64) int { return cmp.Compare(span.hashes.Last, hash) })
	if index == len(p.spans) || !p.spans[index].hashes.Contains(hash) {
		return 0
	}
	return p.spans[index].version
}

// coversPrefix reports whether the permit covers every key that starts with prefix.
func (p permit) coversPrefix(prefix string) bool {
	if routing.FindTag([]byte(prefix)) != nil {
		return p.getVersion(prefix) != 0
	}
	lastHash := uint64(math.MaxUint64)
	for _, span := range p.spans {
		if span.hashes.First != lastHash+1 {
			return false
		}
		lastHash = span.hashes.Last
	}
	return lastHash == math.MaxUint64
}

// issuePermit returns a permit for the call's key, or "" unless response is an owner's decision. After any other
// failure, the caller must keep its permit, because an earlier attempt may have applied.
func (c *keyCall) issuePermit(response *api.Response) string {
	if !isDecision(response) || c.omitsPermit && c.missingProof == "" {
		return ""
	}
	hash := routing.HashKey([]byte(c.key))
	return encodePermit(c.sender.getClusterID(), permitSpan{routing.Range{First: hash, Last: hash}, response.CommitVersion})
}

// isDecision reports whether response, which can be nil, is the result of the owner's evaluation.
func isDecision(response *api.Response) bool {
	switch response.GetStatus() {
	case api.Status_STATUS_OK, api.Status_STATUS_NOT_FOUND, api.Status_STATUS_CONDITION_FAILED, api.Status_STATUS_LEASE_HELD,
		api.Status_STATUS_LEASE_LOST, api.Status_STATUS_NEVER_APPLIED, api.Status_STATUS_QUOTA_EXCEEDED:
		return response != nil
	default:
		return false
	}
}

// newProbe returns the cheapest read whose response yields a permit for key.
func newProbe(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key), KeysOnly: true}
}

// probeKey returns the call of newProbe and its response, also if the key of message is absent.
func (s *service) probeKey(ctx context.Context, message keyedMessage) (keyCall, *api.Response, error) {
	call := newKeyCall(message, nil, newProbe(""))
	if err := call.prepareRequest(ctx); err != nil {
		return call, nil, err
	}
	response, err := s.backend.TryDo(ctx, call.request)
	if err != nil && response.GetStatus() != api.Status_STATUS_NOT_FOUND {
		return call, nil, call.convertFailure(response, err)
	}
	return call, response, nil
}

func (s *service) GetPermit(ctx context.Context, request *api.PermitRequest) (*api.Permit, error) {
	if request.Prefix {
		return s.getPrefixPermit(ctx, request)
	}
	call, response, err := s.probeKey(ctx, request)
	if err != nil {
		return nil, err
	}
	return &api.Permit{Permit: call.issuePermit(response)}, nil
}

// getPrefixPermit begins a bulk removal, so no write with an earlier permit may follow it. It needs the right to delete
// under the prefix, and the capacity for a list of it.
func (s *service) getPrefixPermit(ctx context.Context, request *api.PermitRequest) (*api.Permit, error) {
	prefix, err := authorizeKey(ctx, request, api.Operation_OPERATION_DELETE)
	if err != nil {
		return nil, err
	}
	ctx, _, release, err := s.admitList(ctx, prefix)
	if err != nil {
		return nil, err
	}
	defer release()
	spans, err := s.markPrefix(ctx, []byte(prefix))
	switch {
	case errors.Is(err, client.ErrUnknown): // A mark changes no key.
		return nil, fmt.Errorf("%w: %s", client.ErrUnavailable, err.Error())
	case errors.Is(err, client.ErrInvalid) && isFromEarlierOwner(err.Error()):
		return nil, errEarlierOwner
	case err != nil:
		return nil, err
	}
	slices.SortFunc(spans, func(a, b permitSpan) int { return cmp.Compare(a.hashes.First, b.hashes.First) })
	return &api.Permit{Permit: encodePermit(getSender(ctx).getClusterID(), spans...)}, nil
}

// markPrefix sends MARK_PREFIX to each partition that can have a key with prefix, and returns their versions in any order.
func (s *service) markPrefix(ctx context.Context, prefix []byte) (spans []permitSpan, _ error) {
	hash := routing.HashKey(prefix)
	newRequest := func() *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: prefix, RouteHash: hash}
	}
	if routing.FindTag(prefix) != nil {
		response, err := s.backend.Do(ctx, newRequest())
		return []permitSpan{{routing.Range{First: hash, Last: hash}, response.GetCommitVersion()}}, err
	}
	routes, err := s.backend.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	_, err = fanout.VisitPartitions(ctx, s.backend, markConcurrency, func(send fanout.Sender) error {
		request := newRequest()
		response, err := send(request)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			hashes := routing.Layout(routes.RootCount).Range(routing.Partition(request.Partition))
			spans = append(spans, permitSpan{hashes, response.CommitVersion})
		}
		return err
	})
	return spans, err
}
