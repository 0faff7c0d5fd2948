package cli_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/cli"
)

// writerFunction is an output that calls itself for each write.
type writerFunction func() error

func (f writerFunction) Write(data []byte) (int, error) { return len(data), f() }

func (s *shell) expectStatus(ctx context.Context, expected int, input string, output io.Writer, arguments ...string) {
	s.t.Helper()
	var messages strings.Builder
	if status := cli.Run(ctx, arguments, s.lookupEnv, strings.NewReader(input), output, &messages); status != expected {
		s.t.Errorf("%q: exit status %d, expected %d; output:\n%s", arguments, status, expected, &messages)
	}
}

// repeatInBackground calls action until it returns false or the test ends.
func repeatInBackground(t *testing.T, action func() bool) {
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	go func() {
		defer close(done)
		for t.Context().Err() == nil && action() {
			time.Sleep(time.Millisecond)
		}
	}()
}

func TestChangeWhoseResultIsLostExitsWith5(t *testing.T) {
	s := newShellWithSpareNode(t)
	path := filepath.Join(t.TempDir(), "backup")
	s.run(0, "", "backup", path)
	partition := decodeOutput[partitionOutput](s, "partition", "locate", "key").Partition
	fullOutput := writerFunction(func() error { return errors.New("no space left on device") })
	for _, arguments := range [][]string{
		{"restore", path, "--test-copy"}, {"partition", "split", partition}, {"node", "undrain", s.ListNodes()[0]},
	} {
		s.expectStatus(t.Context(), 5, "", fullOutput, arguments...)
	}
	s.expectStatus(t.Context(), 1, "", fullOutput, "partition", "list")
}

func TestControllerRemovalThatTimesOutBeforeAnyChangeExitsWith1(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	newShell(t).expectStatus(t.Context(), 1, "", io.Discard, "controller", "remove", "c1", "--lost", "--timeout=200ms", "--controllers", silent.Addr().String())
}

func TestWriteIntoAClosedPipeExitsWith5(t *testing.T) {
	s := newShell(t)
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	command := exec.CommandContext(t.Context(), os.Args[0], "put", "key", "value", "--endpoints", s.environment["EPOCHKV_ENDPOINTS"])
	command.Stdout = writer
	if err := command.Run(); command.ProcessState.ExitCode() != 5 {
		t.Errorf("put: %v, expected exit status 5", err)
	}
}

func TestInterruptedImportExitsWith5(t *testing.T) {
	s := newShell(t)
	records := make([]string, 50_000)
	for index := range records {
		records[index] = fmt.Sprintf(`{"key":%q,"value":"dg=="}`, base64.StdEncoding.EncodeToString(fmt.Append(nil, index)))
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	repeatInBackground(t, func() bool {
		_, err := s.Client.Get(ctx, "0")
		if err == nil {
			cancel()
		}
		return ctx.Err() == nil
	})
	s.expectStatus(ctx, 5, `{"header":{},"kvs":[`+strings.Join(records, ",")+"]}", io.Discard, "import", "-")
}

func TestInterruptedWatchWithCountFails(t *testing.T) {
	s := newShell(t)
	repeatInBackground(t, func() bool {
		_, _ = s.Client.Put(t.Context(), "key", nil) // It fails at the end of the test.
		return true
	})
	for count, expected := range map[string]int{"0": 0, "1000000": 1} {
		ctx, cancel := context.WithCancel(t.Context())
		s.expectStatus(ctx, expected, "", writerFunction(func() error { cancel(); return nil }), "watch", "key", "--count", count)
		cancel()
	}
}

func TestRevokePrintsTheRevokedToken(t *testing.T) {
	s := newShell(t)
	watcher, err := s.Client.Watch(t.Context(), "key", client.WatchOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer watcher.Close()
	for range 4 {
		repeatInBackground(t, func() bool {
			if lease, err := s.Client.Lock(t.Context(), "key", client.LeaseOptions{}); err == nil {
				time.Sleep(time.Millisecond << (lease.Token() % 7))
				_ = lease.Release(t.Context()) // The lease may be revoked.
			}
			return true
		})
	}
	for revocationCount := 0; revocationCount < 50; {
		var output strings.Builder
		if cli.Run(t.Context(), []string{"lease", "revoke", "key"}, s.lookupEnv, nil, &output, io.Discard) != 0 {
			continue
		}
		revocationCount++
		if token := waitForRevocation(t, watcher); !strings.Contains(output.String(), fmt.Sprintf("token %d\n", token)) {
			t.Fatalf("output %q, expected the revoked token %d", &output, token)
		}
	}
}

func waitForRevocation(t *testing.T, watcher *client.Watcher) (token uint64) {
	for {
		events, err := watcher.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, event := range events {
			if event.IsRevocation {
				return event.Token
			}
		}
	}
}

func TestHangupLeavesNoTemporaryBackup(t *testing.T) {
	s, directory := newShell(t), t.TempDir()
	for _, name := range s.ListNodes()[1:] {
		s.KillNode(name)
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "backup", filepath.Join(directory, "backup"), "--endpoints", s.ListEndpoints()[0])
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	listFiles := func() []string { names, _ := filepath.Glob(filepath.Join(directory, "*")); return names }
	for start := time.Now(); len(listFiles()) == 0 && time.Since(start) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	if err := errors.Join(command.Process.Signal(syscall.SIGHUP), command.Wait()); command.ProcessState.ExitCode() != 1 || len(listFiles()) > 0 {
		t.Errorf("error %v and files %q, expected exit status 1 and no file", err, listFiles())
	}
}
