package cli_test

import (
	"bytes"
	"context"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/cli"
)

const serverExitTimeout = time.Minute

// blockingLog is a standard error that blocks, until done is closed, at the first line with blockingText. It sends that line to blocked.
type blockingLog struct {
	done         <-chan struct{}
	blockingText string
	blocked      chan string
}

func (l blockingLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), l.blockingText) {
		l.blocked <- string(line)
		<-l.done
	}
	return len(line), nil
}

func lookUpNoVariable(string) (string, bool) { return "", false }

func TestControllerServesAndExitsWhileItsLogIsBlocked(t *testing.T) {
	log := blockingLog{done: t.Context().Done(), blockingText: "msg=started", blocked: make(chan string, 1)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	arguments := []string{
		"controller", "--id", "c1", "--data-dir", t.TempDir(), "--unsafe-volatile-storage",
		"--marker-dir", t.TempDir(), "--listen", "127.0.0.1:0",
	}
	statuses := make(chan int, 1)
	go func() { statuses <- cli.Run(ctx, arguments, lookUpNoVariable, nil, io.Discard, log) }()
	var address string
	select {
	case line := <-log.blocked:
		address = regexp.MustCompile(` address=(\S+)`).FindStringSubmatch(line)[1]
	case status := <-statuses:
		t.Fatalf("the controller exited with status %d before it had started", status)
	}

	// The controller logs its entry into the cluster and its election within iterations.
	var output bytes.Buffer
	bootstrap := []string{"bootstrap", "--controllers", address, "--timeout", "30s"}
	if status := cli.Run(ctx, bootstrap, lookUpNoVariable, nil, &output, &output); status != 0 {
		t.Errorf("bootstrap: status %d with %q, expected 0", status, output.String())
	}
	stop()
	select {
	case status := <-statuses:
		if status != 0 {
			t.Errorf("exit status %d, expected 0", status)
		}
	case <-time.After(serverExitTimeout):
		t.Errorf("the controller has not exited after %v", serverExitTimeout)
	}
}

func TestNodeRejectsANegativeEventLoopCount(t *testing.T) {
	arguments := []string{
		"node", "--id", "n1", "--data-dir", t.TempDir(), "--unsafe-volatile-storage", "--marker-dir", t.TempDir(),
		"--listen", "127.0.0.1:0", "--controllers", "127.0.0.1:1", "--event-loops", "-1",
	}
	var output bytes.Buffer
	if status := cli.Run(t.Context(), arguments, lookUpNoVariable, nil, &output, &output); !strings.Contains(output.String(), "--event-loops -1") {
		t.Errorf("status %d with %q, expected a rejection of --event-loops", status, output.String())
	}
}
