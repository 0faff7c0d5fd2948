package lockexec

import (
	"encoding/gob"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// startMessage is the first message to the supervisor.
type startMessage struct {
	Path      string
	Arguments []string
	// Group is the process group that the command joins.
	Group    int
	TTL      time.Duration
	Deadline clock.Instant
}

// updateMessage is each further message to the supervisor. Every field is optional.
type updateMessage struct {
	Deadline clock.Instant
	// Signal goes to the descendants, except to those in startMessage.Group if SkipsGroup is set.
	Signal        syscall.Signal
	SkipsGroup    bool
	HasLeaseEnded bool
}

// reportMessage is the supervisor's last message, or an earlier one with only HasStarted.
type reportMessage struct {
	HasStarted bool
	WaitStatus syscall.WaitStatus
	// HasLeaseEnded is true if the command was signalled, or not started, because of the lease.
	HasLeaseEnded            bool
	StartError, CleanupError string
}

// receiveMessages returns a channel that is closed when the input of decoder ends.
func receiveMessages[Message any](decoder *gob.Decoder) <-chan *Message {
	messages := make(chan *Message)
	go func() {
		defer close(messages)
		for {
			message := new(Message)
			if err := decoder.Decode(message); err != nil {
				return
			}
			messages <- message
		}
	}()
	return messages
}
