package cli_test

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestInterruptEndsACommandWhoseOutputIsBlocked(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "put", "key", "value")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	s.expectStatus(ctx, 1, "", writerFunction(func() error {
		cancel()
		select {
		case <-t.Context().Done():
		case <-time.After(30 * time.Second):
		}
		return nil
	}), "get", "key")
}

func TestDemoRemovesItsDirectoryIfItsOutputIsClosed(t *testing.T) {
	directory := t.TempDir()
	command := exec.CommandContext(t.Context(), "sh", "-c", `"$0" demo | head -n 1`, os.Args[0])
	command.Env = append(os.Environ(), "TMPDIR="+directory, "GOMAXPROCS=1")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("TMPDIR holds %v with error %v, expected nothing", entries, err)
	}
}

func TestWatchWithCountPrintsACursorThatResumesIt(t *testing.T) {
	s := newShell(t)
	for _, prefix := range []string{"{t}", "k/"} {
		cursor := s.runJSON("list", prefix)["cursor"]
		for _, name := range []string{"a", "b", "c", "d", "e"} {
			s.run(0, "", "put", prefix+name+"{t}", "v")
		}
		s.run(0, "", "txn", "put", prefix+"f{t}", "v", "put", prefix+"g{t}", "v")
		s.run(0, "", "put", prefix+"h{t}", "v")
		var names string
		for range 7 {
			output := s.run(0, "", "watch", prefix, "--prefix", "--cursor", cursor, "--count", "1", "-o", "json")
			var event struct{ Key, Cursor string }
			for decoder := json.NewDecoder(strings.NewReader(output)); decoder.Decode(&event) != io.EOF; {
				names += event.Key[len(prefix):][:1]
			}
			if cursor = event.Cursor; cursor == "" {
				t.Fatalf("output %q has no cursor", output)
			}
		}
		expectText(t, names, "abcdefgh")
	}
}
