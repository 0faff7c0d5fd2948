package transport

import "time"

// journal/peer-packets.md and journal/packet-rate.md have the measurements behind these values.
const (
	// minUnacknowledgedCount is one more than the packets for which a receiver delays its acknowledgement, which
	// lengthens the measured round trip without any queue.
	minUnacknowledgedCount = 2
	// The interval between writes rises to the queue delay divided by queueDelayDivisor. Below minWriteInterval it is 0.
	queueDelayDivisor = 2
	minWriteInterval  = time.Millisecond
	maxWriteInterval  = 100 * time.Millisecond
	// intervalDecayTime is the time constant with which the interval falls. An empty queue may only show that it suffices.
	intervalDecayTime = 300 * time.Millisecond
	// pathSampleInterval is the time between two measurements of a path without a queue.
	pathSampleInterval = 50 * time.Millisecond
	// maxPacedBytes is the output from which a larger batch saves little.
	maxPacedBytes = 16 << 10
)

// pathState is TCP's view of a connection's path.
type pathState struct {
	// queueDelay is the mean round trip less the shortest.
	queueDelay          time.Duration
	unacknowledgedCount int
	// segmentBytes is the data of a full packet.
	segmentBytes int
}

type pathMeter interface{ measurePath() pathState }

// Pacer holds back the partial packets of an Outbox while its packets wait in the network, so that the same frames need
// fewer. TCP limits only bytes, and so does not relieve a path whose limit is packets. A full packet leaves at once:
// the receiver answers two in a row with a bare acknowledgement. The zero value is ready for use.
type Pacer struct {
	writtenAt, sampledAt time.Time
	writeInterval        time.Duration
	segmentBytes         int
}

// scheduleWrite returns how many of queuedBytes the caller is to write now, and the time from now at which the others are due.
// A write adds overheadBytes.
func (p *Pacer) scheduleWrite(now time.Time, queuedBytes, overheadBytes int, meter pathMeter) (byteCount int, delay time.Duration) {
	gap, sampleAge := now.Sub(p.writtenAt), now.Sub(p.sampledAt)
	if p.writeInterval > 0 && sampleAge >= p.writeInterval || gap < maxWriteInterval && sampleAge >= pathSampleInterval {
		path := meter.measurePath()
		p.sampledAt, p.segmentBytes = now, path.segmentBytes
		p.adjustInterval(path, sampleAge)
	}
	switch wireBytes := queuedBytes + overheadBytes; {
	case gap >= p.writeInterval || queuedBytes >= maxPacedBytes:
		byteCount = queuedBytes
	case !p.fillsPacket(wireBytes):
		return 0, p.writeInterval - gap
	default:
		byteCount = queuedBytes - wireBytes%p.segmentBytes
	}
	p.writtenAt = now
	return byteCount, p.writeInterval
}

func (p *Pacer) fillsPacket(wireBytes int) bool {
	return p.segmentBytes > recordOverheadBytes && wireBytes >= p.segmentBytes
}

// adjustInterval at most doubles the interval, because one sample can mislead: after an idle period, TCP's mean round trip
// includes delayed acknowledgements.
func (p *Pacer) adjustInterval(path pathState, sampleAge time.Duration) {
	interval := p.writeInterval - p.writeInterval*min(sampleAge, intervalDecayTime)/intervalDecayTime
	if path.unacknowledgedCount >= minUnacknowledgedCount {
		interval = max(interval, min(max(2*p.writeInterval, minWriteInterval), path.queueDelay/queueDelayDivisor, maxWriteInterval))
	}
	if p.writeInterval = interval; interval < minWriteInterval {
		p.writeInterval = 0
	}
}
