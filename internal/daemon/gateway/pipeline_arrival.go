package gateway

import (
	"encoding/binary"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
)

const (
	// paddedFlag marks a DATA frame whose first byte is the length of the padding at its end.
	paddedFlag = 8
	// messagePrefixBytes is the size of a gRPC message's compression flag and length.
	messagePrefixBytes = 5
	// arrivalResolution is the time within which messages share an arrivalGroup.
	arrivalResolution = time.Millisecond
)

// arrivalGroup describes consecutive messages, none of which has arrived before earliestTime.
type arrivalGroup struct {
	earliestTime time.Time
	messageCount int
}

// messageArrivals records when each message of one stream begins to arrive. gRPC buffers messages while the handler
// waits, up to the stream's window, and keeps no times. The mutex of the countedConn guards all fields.
type messageArrivals struct {
	input pacedconn.Input
	// groups holds the messages that the handler has not received, oldest first.
	groups []arrivalGroup

	// frameBytes is the rest of the current DATA frame. It excludes the padding unless needsPadLength is set.
	frameBytes     int
	needsPadLength bool
	prefix         [messagePrefixBytes]byte
	prefixBytes    int
	// bodyBytes is the rest of the current message.
	bodyBytes uint32
}

func (m *messageArrivals) startFrame(frame frameHeader) {
	m.frameBytes, m.needsPadLength = int(frame.length), frame.flags&paddedFlag != 0
}

// scanPayload takes the next bytes of the current DATA frame. data must not be empty.
func (m *messageArrivals) scanPayload(data []byte) {
	if m.needsPadLength {
		m.frameBytes, m.needsPadLength, data = max(m.frameBytes-1-int(data[0]), 0), false, data[1:]
	}
	data = data[:min(len(data), m.frameBytes)]
	m.frameBytes -= len(data)
	for uint32(len(data)) > m.bodyBytes {
		if m.prefixBytes == 0 {
			m.addMessage()
		}
		data, m.bodyBytes = data[m.bodyBytes:], 0
		count := copy(m.prefix[m.prefixBytes:], data)
		data, m.prefixBytes = data[count:], m.prefixBytes+count
		if m.prefixBytes == messagePrefixBytes {
			m.prefixBytes, m.bodyBytes = 0, binary.BigEndian.Uint32(m.prefix[1:])
		}
	}
	m.bodyBytes -= uint32(len(data))
}

func (m *messageArrivals) addMessage() {
	arrivalTime := m.input.GetArrivalTime()
	if len(m.groups) == 0 || arrivalTime.Sub(m.groups[len(m.groups)-1].earliestTime) >= arrivalResolution {
		m.groups = append(m.groups, arrivalGroup{earliestTime: arrivalTime})
	}
	m.groups[len(m.groups)-1].messageCount++
}

// recordMessageArrivals enables takeArrival. It must precede the stream's first DATA frame.
func (s *countedStream) recordMessageArrivals(input pacedconn.Input) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.arrivals = &messageArrivals{input: input}
}

// takeArrival must follow each received message. It returns a time that precedes its arrival.
func (s *countedStream) takeArrival() (time.Time, error) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	m := s.arrivals
	if len(m.groups) == 0 { // Only a message that follows the stream's end has no record.
		return time.Time{}, errCallerGone
	}
	oldest := &m.groups[0]
	if oldest.messageCount--; oldest.messageCount == 0 {
		m.groups = m.groups[1:]
	}
	return oldest.earliestTime, nil
}
