package lockexec

import (
	"encoding/gob"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// commandMessage is the only message to the starter.
type commandMessage struct {
	Path      string
	Arguments []string
	// IgnoresPipeSignal is true if the command inherits SIGPIPE as ignored.
	IgnoresPipeSignal bool
	// ClearsDeathSignal is true if only the exitGuard may kill the command at the supervisor's exit. The parent-death
	// signal comes earlier, so that other descendants could react to it.
	ClearsDeathSignal bool
}

// startMessage is the first message to the supervisor.
type startMessage struct {
	Command          commandMessage
	HasUserNamespace bool
	TTL              time.Duration
	Deadline         clock.Instant
}

// updateMessage is each further message to the supervisor. Every field is optional.
type updateMessage struct {
	Deadline clock.Instant
	// Signal goes to the descendants, except to those in the command's initial process group if SkipsGroup is set.
	Signal        syscall.Signal
	SkipsGroup    bool
	HasLeaseEnded bool
}

// reportMessage is the supervisor's last message, or an earlier one with only HasStarted or Warning.
type reportMessage struct {
	HasStarted bool
	Warning    string
	WaitStatus syscall.WaitStatus
	// HasLeaseEnded is true if the command was signalled, or not started, because of the lease.
	HasLeaseEnded            bool
	StartError, CleanupError string
	// IsDenied is true if StartError is a deniedError.
	IsDenied bool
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
