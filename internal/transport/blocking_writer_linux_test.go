package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
)

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	return len(entries)
}

func TestBlockedWritesTakeABoundedNumberOfDescriptors(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	reader, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	detached := &NewServerConn(accepted, nil).socket
	if err := errors.Join(dialErr, acceptErr, detached.detach()); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()

	initialCount := countDescriptors(t)
	for range 2 * maxDuplicateCount {
		writer, err := detached.openBlockingWriter()
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
	}
	if addedCount := countDescriptors(t) - initialCount; addedCount > maxDuplicateCount {
		t.Errorf("%d further descriptors, expected at most %d", addedCount, maxDuplicateCount)
	}

	data, writeErrors := bytes.Repeat([]byte("0123456"), 4<<20), make(chan error, 1)
	go func() {
		defer detached.release()
		writeErrors <- detached.writeAll(data)
	}()
	received, readErr := io.ReadAll(reader)
	if err := errors.Join(readErr, <-writeErrors); err != nil || !bytes.Equal(received, data) {
		t.Errorf("%d bytes and error %v, expected the %d written bytes", len(received), err, len(data))
	}
	if err := detached.writeAll(data); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a write after the release: error %v, expected %v", err, net.ErrClosed)
	}
}
