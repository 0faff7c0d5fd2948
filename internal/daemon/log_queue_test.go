package daemon

import (
	"bytes"
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// blockingWriter accepts no data until unblocked is closed.
type blockingWriter struct {
	unblocked chan struct{}
	written   bytes.Buffer
}

func (w *blockingWriter) Write(data []byte) (int, error) {
	<-w.unblocked
	return w.written.Write(data)
}

func newJSONHandler(output io.Writer) slog.Handler { return slog.NewJSONHandler(output, nil) }

func TestLineReachesResponsiveOutputBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		logger, _ := NewQueuedLogger(&output, newJSONHandler)
		for _, message := range []string{"first", "second"} {
			if logger.Info(message); !strings.Contains(output.String(), message) {
				t.Errorf("output %q, expected message %q", output.String(), message)
			}
		}
	})
}

func TestBlockedOutputDropsExcessLinesAndReportsTheirCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const paddingBytes = 4096
		const lineCount = 2 * maxQueuedLogBytes / paddingBytes
		output := &blockingWriter{unblocked: make(chan struct{})}
		logger, queue := NewQueuedLogger(output, newJSONHandler)
		start := time.Now()
		for index := range lineCount {
			logger.Info("line", "index", index, "padding", strings.Repeat("x", paddingBytes))
		}
		if elapsed := time.Since(start); elapsed != logWriteTimeout {
			t.Errorf("%d lines took %v, expected %v", lineCount, elapsed, logWriteTimeout)
		}
		if queue.Flush(time.Second) {
			t.Error("Flush succeeded while the output was blocked")
		}
		if close(output.unblocked); !queue.Flush(time.Second) {
			t.Fatal("Flush failed after the output was unblocked")
		}
		if size := output.written.Len(); size < maxQueuedLogBytes || size > maxQueuedLogBytes+3*paddingBytes {
			t.Errorf("%d bytes written, expected about %d", size, maxQueuedLogBytes)
		}

		type record struct {
			Index        int `json:"index"`
			DroppedCount int `json:"dropped_count"`
		}
		lines := bytes.Split(bytes.TrimSpace(output.written.Bytes()), []byte("\n"))
		for index, line := range lines {
			actual, expected := record{}, record{Index: index}
			if index == len(lines)-1 {
				expected = record{DroppedCount: lineCount - index}
			}
			if err := json.Unmarshal(line, &actual); err != nil || actual != expected {
				t.Fatalf("line %d: %+v, error %v, expected %+v", index, actual, err, expected)
			}
		}
	})
}
