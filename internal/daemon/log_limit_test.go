package daemon

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRepeatedMessagesAreSuppressedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		logger := limitRepeats(slog.New(slog.NewTextHandler(&output, nil)))
		for index := range maxRepeatCount + 7 {
			logger.With("index", index).Warn("repeated")
		}
		logger.Info("other")
		time.Sleep(repeatWindow)
		logger.Warn("repeated")
		for text, expected := range map[string]int{
			"msg=repeated": maxRepeatCount + 1, "msg=other": 1, "suppressing_repeats": 1, "suppressed_count": 1, "suppressed_count=7\n": 1,
		} {
			if count := strings.Count(output.String(), text); count != expected {
				t.Errorf("the log has %q %d times, expected %d", text, count, expected)
			}
		}
	})
}
