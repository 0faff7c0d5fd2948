package datagram

import (
	"encoding/binary"
	"time"
)

// A client finds the size of the responses' packets with probes, as in RFC 8899, and states it in each of its own packets.
// Those never exceed minPacketBytes. journal/packet-rate.md has the reasons for these values.
const (
	// A search needs minSearchPacketCount further full packets, so the sessions of workers cause none.
	minSearchPacketCount = 16
	// The interval between searches doubles, since the answers to one can be lost.
	minSearchInterval, maxSearchInterval = time.Second, 10 * time.Minute
	// checkInterval is the least time between a sign that the size works and a check of it.
	checkInterval = time.Second
	// maxFailedCheckCount consecutive checks whose small answer arrives without the large one show that the MTU has fallen.
	maxFailedCheckCount = 3
	// maxProbeSizeCount bounds the answers to one probe, and maxResponseBytes the sum of their sizes.
	maxProbeSizeCount = 4
)

// searchedSizes fit MTUs of 8,850 and of 3,850, one of 1,500 with IPv4, and one of 1,450.
var searchedSizes = [maxProbeSizeCount]int{MaxPacketBytes, 3800, 1472, 1400}

// mtuSearch is a client's estimate of the largest packet that reaches it from a node. Only arriving packets drive it,
// so an outage changes nothing. A loss alone does not lower it, since a congested path needs large packets most.
type mtuSearch struct {
	// packetBytes is 0 if the node answers no probes.
	packetBytes int
	// fullCount counts the full packets since the last search.
	fullCount                         int
	searchAt, searchInterval, checkAt time.Duration
	// hasLoss is set from a gap in the sequence numbers until a packet of packetBytes.
	hasLoss     bool
	failedCount int
}

// observeResponses takes a packet with responses, and returns the payload of a probe, or nil.
func (m *mtuSearch) observeResponses(byteCount int, followsGap bool, now time.Duration) (probe []byte) {
	if m.packetBytes == 0 {
		return nil
	}
	m.hasLoss = m.hasLoss || followsGap && m.packetBytes > minPacketBytes
	if byteCount >= m.packetBytes {
		m.confirmSize(now)
		m.fullCount++
	}
	switch {
	case m.hasLoss && now >= m.checkAt:
		m.checkAt = now + checkInterval
		return m.encodeCheck()
	case m.fullCount >= minSearchPacketCount && now >= m.searchAt:
		return m.startSearch(now)
	default:
		return nil
	}
}

// observeProbeAnswer returns the payload of a further probe, or nil.
func (m *mtuSearch) observeProbeAnswer(byteCount int, now time.Duration) (probe []byte) {
	switch {
	case m.packetBytes == 0:
	case byteCount >= m.packetBytes:
		m.packetBytes = byteCount
		m.confirmSize(now)
	case byteCount == overheadBytes && m.hasLoss:
		if m.failedCount++; m.failedCount < maxFailedCheckCount {
			return m.encodeCheck()
		}
		*m = mtuSearch{packetBytes: minPacketBytes}
		return m.startSearch(now)
	}
	return nil
}

func (m *mtuSearch) confirmSize(now time.Duration) {
	m.hasLoss, m.failedCount, m.checkAt = false, 0, now+checkInterval
}

func (m *mtuSearch) encodeCheck() []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(nil, uint16(m.packetBytes)), overheadBytes)
}

// startSearch returns nil if no larger size exists.
func (m *mtuSearch) startSearch(now time.Duration) (probe []byte) {
	m.searchInterval = min(max(2*m.searchInterval, minSearchInterval), maxSearchInterval)
	m.fullCount, m.searchAt = 0, now+m.searchInterval
	for _, size := range searchedSizes {
		if size > m.packetBytes {
			probe = binary.BigEndian.AppendUint16(probe, uint16(size))
		}
	}
	return probe
}

// answerProbe adds a packet for each size in probe to output. It stops at an invalid size.
func (s *NodeSession[Identity]) answerProbe(probe []byte, output *Batch) {
	remainingBytes := maxResponseBytes
	for index := range min(len(probe)/2, maxProbeSizeCount) {
		size := int(binary.BigEndian.Uint16(probe[2*index:]))
		if remainingBytes -= size; size < overheadBytes || size > MaxPacketBytes || remainingBytes < 0 {
			return
		}
		output.data = s.appendPacket(output.data, kindProbeAnswer, laneProbeAnswers, nil, size)
		output.endRun(size, s.Address)
	}
}
