package datagram

import (
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// MaxGreetingBytes bounds the encoding of the greeting in an accept. Its tag and length in the response take 4 bytes.
const MaxGreetingBytes = minPacketBytes - acceptClearBytes - tagBytes - frame.HeaderBytes - 4

// ProbeHost is a ClientHost whose probes for a seen version an accept may answer. No other read may have such an answer.
type ProbeHost interface {
	IsSeenVersionProbe(callID uint64) bool
}

// answerProbes takes the queued probes of p that the recent_versions in the frames of an accept make needless. It returns
// the greeting without those versions, which the core would keep, and then a response for each such probe.
func (c *Client) answerProbes(p *Path, accepted []byte) (frames []byte, answeredCount int) {
	var response api.Response
	if len(accepted) < frame.HeaderBytes || response.UnmarshalVT(accepted[frame.HeaderBytes:]) != nil || len(response.Greeting.GetRecentVersions()) == 0 {
		return accepted, 0
	}
	versions, clusterID := response.Greeting.RecentVersions, response.Greeting.ClusterId
	response.Greeting.RecentVersions = nil
	frames = frame.AppendMessage(nil, &response)
	queued := p.queued[laneRenewals]
	host, hasProbes := c.host.(ProbeHost)
	if queued == nil || !hasProbes {
		return frames, 0
	}
	kept := (*queued)[:0]
	for whole := range frame.Split(*queued) {
		if answer := buildAnswer(whole[frame.HeaderBytes:], versions, clusterID); answer != nil && host.IsSeenVersionProbe(answer.CallId) {
			frames = frame.AppendMessage(frames, answer)
			answeredCount++
		} else {
			kept = append(kept, whole...)
		}
	}
	if *queued = kept; len(kept) == 0 {
		bufferpool.Release(queued)
		p.queued[laneRenewals] = nil
	}
	p.queuedCount -= answeredCount
	return frames, answeredCount
}

// buildAnswer returns nil unless one of versions, which are from the cluster with clusterID, has the route of the request in payload.
func buildAnswer(payload []byte, versions []*api.RecentVersion, clusterID uint64) *api.Response {
	var request api.Request
	if request.UnmarshalVTUnsafe(payload) != nil || request.ClusterId != clusterID {
		return nil
	}
	index := slices.IndexFunc(versions, func(v *api.RecentVersion) bool { return v.Partition == request.Partition && v.Epoch == request.Epoch })
	if index < 0 {
		return nil
	}
	return &api.Response{CallId: request.CallId, Epoch: request.Epoch, CommitVersion: versions[index].CommitVersion}
}
