package daemon

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"
)

const (
	// maxRepeatCount records with one message are logged in each repeatWindow. That keeps every epoch change of a
	// rack's failure at 512 partitions, and bounds what a misconfigured fleet of clients can cause.
	maxRepeatCount = 200
	repeatWindow   = time.Minute
)

// limitedHandler drops records whose message repeats too often, except at the debug level. The next record with that
// message has the number of dropped ones in suppressed_count. Messages are constants, so the state is bounded.
type limitedHandler struct {
	slog.Handler
	repeats *repeatCounter
}

type repeatCounter struct {
	mutex   sync.Mutex
	windows map[string]messageWindow
}

type messageWindow struct {
	startedAt   time.Time
	recordCount int
}

func limitRepeats(logger *slog.Logger) *slog.Logger {
	return slog.New(limitedHandler{logger.Handler(), &repeatCounter{windows: map[string]messageWindow{}}})
}

func (h limitedHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return limitedHandler{h.Handler.WithAttrs(attributes), h.repeats}
}

func (h limitedHandler) WithGroup(name string) slog.Handler {
	return limitedHandler{h.Handler.WithGroup(name), h.repeats}
}

func (h limitedHandler) Handle(ctx context.Context, record slog.Record) error {
	if h.Enabled(ctx, slog.LevelDebug) {
		return h.Handler.Handle(ctx, record)
	}
	recordCount, suppressedCount := h.repeats.count(record.Message, record.Time)
	if recordCount > maxRepeatCount {
		return nil
	}
	record = record.Clone()
	if suppressedCount > 0 {
		record.Add("suppressed_count", suppressedCount)
	}
	if recordCount == maxRepeatCount {
		record.Add("suppressing_repeats", true)
	}
	return h.Handler.Handle(ctx, record)
}

// count returns the number of records in message's window, and, if this one starts it, the excess of the previous window.
func (c *repeatCounter) count(message string, now time.Time) (recordCount, suppressedCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window := c.windows[message]
	if now.Sub(window.startedAt) >= repeatWindow {
		suppressedCount, window = max(window.recordCount-maxRepeatCount, 0), messageWindow{startedAt: now}
	}
	window.recordCount++
	c.windows[message] = window
	return window.recordCount, suppressedCount
}

// messageWriter logs the lines of a log.Logger under one constant message.
type messageWriter struct {
	logger  *slog.Logger
	message string
}

func (w messageWriter) Write(line []byte) (int, error) {
	w.logger.Warn(w.message, "error", string(bytes.TrimSpace(line)))
	return len(line), nil
}
