package gateway

import "github.com/epochkv/epochkv/internal/daemon/pacedconn"

// journal/gateway-connections.md and journal/gateway-scheduler.md have the measurements behind these values.
const (
	// A turn ends after maxTurnFrameCount frames, and each of its reads passes the current frame by at most turnReadBytes.
	maxTurnFrameCount = 6
	turnReadBytes     = 256
	// lateTurnFactor lengthens a late turn, whose calls are rejected, so that their responses share a write.
	lateTurnFactor = 4
)

// readTurn limits the calls that one gRPC connection starts for each pass through the queue of input.
// One read can hold hundreds, and gRPC starts a goroutine for each.
type readTurn struct {
	flow *pacedconn.Flow
	// frameCount counts the frames that have been read in this turn.
	frameCount int
}

// prepareRead waits for the next turn if this one is over, and returns the part of buffer that may be filled.
// payloadBytes is the unread rest of the current frame.
func (t *readTurn) prepareRead(buffer []byte, payloadBytes int) []byte {
	if !t.flow.IsContended() {
		t.frameCount = 0
		return buffer
	}
	if t.frameCount >= maxTurnFrameCount*t.getFactor() {
		t.frameCount = 0
		t.flow.WaitForTurn()
	}
	return buffer[:min(len(buffer), payloadBytes+turnReadBytes*t.getFactor())]
}

func (t *readTurn) getFactor() int {
	if t.flow.IsLate() {
		return lateTurnFactor
	}
	return 1
}
