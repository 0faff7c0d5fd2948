package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// blockedOutputTimeout is the time for which an interrupted command waits for the reader of its output.
const blockedOutputTimeout = time.Second

// interruptibleWriter is a command's standard output. It abandons a write that blocks after an interrupt.
type interruptibleWriter struct{ command *cobra.Command }

func (w interruptibleWriter) Write(data []byte) (int, error) {
	ctx, output, results := w.command.Context(), w.command.OutOrStdout(), make(chan error, 1)
	data = bytes.Clone(data) // An abandoned write outlasts this call.
	go func() {
		_, err := output.Write(data)
		results <- err
	}()
	var timeout <-chan time.Time
	for interrupted := ctx.Done(); ; {
		select {
		case err := <-results:
			if err != nil {
				return 0, err
			}
			return len(data), nil
		case <-interrupted:
			interrupted, timeout = nil, time.After(blockedOutputTimeout)
		case <-timeout:
			return 0, fmt.Errorf("the output has been blocked for %v: %w", blockedOutputTimeout, ctx.Err())
		}
	}
}

// catchBrokenPipes makes a write to a closed standard output fail, instead of ending the process, until stop is called.
func catchBrokenPipes() (stop func()) {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	return func() { signal.Stop(brokenPipes) }
}

// cancelOnOutputError makes a failed output end the context of command, which can then clean up.
func cancelOnOutputError(command *cobra.Command) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	command.SetContext(ctx)
	command.SetOut(cancellingWriter{command.OutOrStdout(), cancel})
	command.SetErr(cancellingWriter{command.ErrOrStderr(), cancel})
	return catchBrokenPipes()
}

// cancellingWriter calls cancel if its writer fails.
type cancellingWriter struct {
	writer io.Writer
	cancel context.CancelFunc
}

func (w cancellingWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	if err != nil {
		w.cancel()
	}
	return count, err
}
