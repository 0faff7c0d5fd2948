package replication

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// stoppedClock implements only Peers.Now.
type stoppedClock struct{ Peers }

func (stoppedClock) Now() time.Duration { return 0 }

// newRecord returns a record with one entry for each of epochs.
func newRecord(previous Position, epochs ...ids.Epoch) *wire.Append {
	log := Log{base: previous}
	for _, epoch := range epochs {
		log.appendEntry(epoch, []byte(Position{epoch, log.LastIndex() + 1}.String()))
	}
	entries, _ := log.getEntries(previous.Index, log.LastIndex(), math.MaxInt)
	return &wire.Append{PreviousEpoch: uint64(previous.Epoch), PreviousIndex: uint64(previous.Index), Entries: entries}
}

// newArchivedCopy returns a copy that has replayed records, and trimmed all their entries.
func newArchivedCopy(t *testing.T, maxArchiveBytes int, records ...*wire.Append) *Copy {
	c := NewCopy(&Config{Peers: stoppedClock{}, MaxAppendBytes: 1 << 10}, nil, nil, 1, State{HasCopy: true}, Position{})
	for _, record := range records {
		if err := c.Replay(record); err != nil {
			t.Fatal(err)
		}
	}
	for c.log.Bytes() > 0 {
		c.TrimLog(c.log.LastIndex(), maxArchiveBytes)
	}
	return c
}

func TestArchiveSkipsTruncatedAndRepeatedEntries(t *testing.T) {
	records := []*wire.Append{
		newRecord(Position{}, 1, 1, 1, 1),
		newRecord(Position{1, 4}, 1),
		newRecord(Position{1, 2}, 2, 2, 2),
		newRecord(Position{1, 1}, 1, 2),
		newRecord(Position{2, 4}, 5, 5, 6),
	}
	parent := newArchivedCopy(t, math.MaxInt, records...)
	expected := newRecord(Position{1, 1}, 1, 2, 2, 5, 5, 6).Entries
	for name, c := range map[string]*Copy{"parent": parent, "child": parent.Fork(2, nil, nil)} {
		if entries, _ := c.readEntries(7, 1, 7, c.config.MaxAppendBytes); len(entries) > 0 {
			t.Fatalf("%s: got entries %q before any record was loaded", name, entries)
		}
		for _, record := range records {
			if err := c.LoadRecord(c.ListArchiveReaders()[0], record); err != nil {
				t.Fatal(err)
			}
		}
		if entries, _ := c.readEntries(7, 1, 7, c.config.MaxAppendBytes); !bytes.Equal(entries, expected) {
			t.Errorf("%s: entries %q, expected %q", name, entries, expected)
		}
	}
}

func TestArchiveEndsAtItsLimitOrWhenNoFollowerNeedsIt(t *testing.T) {
	record := newRecord(Position{}, 1, 1, 1)
	for _, test := range []struct {
		maxArchiveBytes            int
		releaseIndex, expectedBase ids.LogIndex
	}{{len(record.Entries), 2, 0}, {len(record.Entries), 3, 3}, {len(record.Entries) - 1, 0, 3}} {
		c := newArchivedCopy(t, test.maxArchiveBytes, record)
		c.releaseIndex = test.releaseIndex
		c.ReleaseLog(3)
		if base := c.GetArchiveBase(); base != test.expectedBase {
			t.Errorf("%+v: the archive starts after index %d", test, base)
		}
	}
}
