package cli_test

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

// tunnel forwards connections to one address, and records the responses.
type tunnel struct {
	mutex     sync.Mutex
	responses []byte
	// stallMarker, if set, delays by a second the first response after one that contains it.
	stallMarker []byte
}

func (t *tunnel) Write(data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stallMarker != nil && bytes.Contains(t.responses, t.stallMarker) {
		t.stallMarker = nil
		time.Sleep(time.Second)
	}
	t.responses = append(t.responses, data...)
	return len(data), nil
}

func (t *tunnel) takeResponses() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	responses := t.responses
	t.responses = nil
	return responses
}

func (t *tunnel) forwardConnection(accepted net.Conn, address string) {
	defer accepted.Close()
	dialed, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(dialed, accepted)
		dialed.Close()
	}()
	_, _ = io.Copy(io.MultiWriter(t, accepted), dialed)
}

// useTunnel makes the commands of s reach only its first node.
func (s *shell) useTunnel(started *tunnel) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { listener.Close() })
	address := s.ListEndpoints()[0]
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go started.forwardConnection(accepted, address)
		}
	}()
	s.environment["EPOCHKV_ENDPOINTS"], s.environment["EPOCHKV_SINGLE_CONNECTION"] = listener.Addr().String(), "true"
}

func TestLockLeavesTheQueueThroughAStallOfOneSecond(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "lease", "acquire", "k", "--holder", "first-holder", "--ttl", "1h")
	s.useTunnel(&tunnel{stallMarker: []byte("first-holder")}) // lock reads the key before it enqueues.
	s.expectMatch(3, "lock k --wait 50ms -- true", "not free within")
}

func TestCommandsWorkThroughOneTunnel(t *testing.T) {
	s := newShell(t)
	recorder := &tunnel{}
	s.useTunnel(recorder)
	expectInTunnel := func(expected string, arguments ...string) {
		t.Helper()
		recorder.takeResponses()
		s.run(0, "", arguments...)
		if !bytes.Contains(recorder.takeResponses(), []byte(expected)) {
			t.Errorf("%q: the tunnel has carried no response with %q", arguments, expected)
		}
	}
	for _, key := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		s.run(0, "", "put", key, "value of "+key)
		expectInTunnel("value of "+key, "get", key)
		expectInTunnel("value of "+key, "backup", filepath.Join(t.TempDir(), "backup"))
	}
	expectInTunnel("c1", "status")
	expectInTunnel("n3", "node", "list")
	s.run(0, "", "session", "open", "revoked-host", "--holder", "h", "--ttl", "1h")
	expectInTunnel("revoked-host", "session", "revoke-all")
	s.run(0, "", "top")
	s.run(0, "", "partition", "split", decodeOutput[partitionOutput](s, "partition", "locate", "a").Partition)

	path := filepath.Join(t.TempDir(), "backup")
	s.run(0, "", "backup", path)
	t.Run("restore", func(t *testing.T) {
		target := newShell(t)
		target.useTunnel(&tunnel{})
		target.run(0, "", "restore", path, "--test-copy")
		expectText(t, target.run(0, "", "get", "a"), "value of a")
	})
}
