package gateway

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"
)

// encodeDataFrame returns a DATA frame of stream 1.
func encodeDataFrame(payload []byte, padBytes byte) []byte {
	var flags byte
	if padBytes > 0 {
		flags, payload = paddedFlag, slices.Concat([]byte{padBytes}, payload, make([]byte, padBytes))
	}
	return append([]byte{2: byte(len(payload)), 3: dataFrame, 4: flags, frameHeaderBytes - 1: 1}, payload...)
}

func (f *backlogFixture) checkArrivalTimes(payloadBytes, readBytes int, padBytes byte) {
	f.receiveInput([]byte{3: headersFrame, 4: endHeadersFlag, frameHeaderBytes - 1: 1})
	stream := f.connection.adoptStream(false, func() {})
	stream.recordMessageArrivals(f)
	const messageCount = 4
	message, startedAt := []byte{0, 0, 0, 0, 3, 'a', 'b', 'c'}, time.Now()
	for payload := range slices.Chunk(bytes.Repeat(message, messageCount), payloadBytes) {
		for data := range slices.Chunk(slices.Concat(encodeDataFrame(payload, padBytes), testPing), readBytes) {
			f.receiveInput(data)
		}
		time.Sleep(time.Second)
	}
	for index := range messageCount {
		expected := startedAt.Add(time.Duration(index*len(message)/payloadBytes) * time.Second)
		if actual, err := stream.takeArrivalTime(); err != nil || !actual.Equal(expected) {
			f.t.Fatalf("payloadBytes %d, readBytes %d, padBytes %d: message %d has time %v and error %v, expected %v",
				payloadBytes, readBytes, padBytes, index, actual, err, expected)
		}
	}
	if _, err := stream.takeArrivalTime(); !errors.Is(err, errCallerGone) {
		f.t.Fatalf("takeArrivalTime returned %v after the last message, expected %v", err, errCallerGone)
	}
}

func TestMessageHasTheArrivalTimeOfItsFirstByteInAnyFraming(t *testing.T) {
	for payloadBytes := 1; payloadBytes <= 32; payloadBytes++ {
		for _, readBytes := range []int{1, 7, 100} {
			for _, padBytes := range []byte{0, 6} {
				runAfterSilence(t, func(f *backlogFixture) { f.checkArrivalTimes(payloadBytes, readBytes, padBytes) })
			}
		}
	}
}
