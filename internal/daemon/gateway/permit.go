package gateway

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/routing"
)

const (
	// permitHeader holds the field permit of an HTTP request or response.
	permitHeader = "Epochkv-Permit"
	// An encoded permit is its cluster ID and its nonce, and then each span's first hash, last hash and version.
	permitHeadBytes = 2 * 8
	permitSpanBytes = 3 * 8
)

// permit proves that its write was sent after some versions had committed. It grants no right, and so has no signature.
type permit struct {
	clusterID uint64
	// nonce distinguishes two writes with the same content. In the permit of a prefix, its lower half is hashPrefix.
	nonce uint64
	// spans is in hash order. The permit of a key has one, with only the key's routing hash.
	spans []permitSpan
}

// permitSpan holds a version that the partitions of hashes had committed when the permit was issued.
type permitSpan struct {
	hashes  routing.Range
	version uint64
}

func hashPrefix(prefix string) uint32 { return uint32(xxh3.HashString(prefix)) }

func encodePermit(clusterID, nonce uint64, spans ...permitSpan) string {
	data := make([]byte, 0, permitHeadBytes+permitSpanBytes)
	data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, clusterID), nonce)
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

// coversPrefix reports whether the permit was issued for prefix, and so has marked it, and covers all its keys.
func (p permit) coversPrefix(prefix string) bool {
	if uint32(p.nonce) != hashPrefix(prefix) {
		return false
	}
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
	return encodePermit(c.sender.getClusterID(), rand.Uint64(), permitSpan{routing.Range{First: hash, Last: hash}, response.CommitVersion})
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
	var spans []permitSpan
	err = fanout.MarkPrefix(ctx, s.backend, []byte(prefix), getScope(ctx), func(hashes routing.Range, version uint64) {
		spans = append(spans, permitSpan{hashes, version})
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(spans, func(a, b permitSpan) int { return cmp.Compare(a.hashes.First, b.hashes.First) })
	nonce := rand.Uint64()<<32 | uint64(hashPrefix(prefix))
	return &api.Permit{Permit: encodePermit(getSender(ctx).getClusterID(), nonce, spans...)}, nil
}
