package kv

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestListEndsJustBeforeAValueThatExceedsItsLimit(t *testing.T) {
	owner := newTestOwner(t)
	keys := []string{"\x00", "\x00\x00", "a", "a\x00", "a\x00\xff", "a\x01", "a" + strings.Repeat("\xff", api.MaxKeyBytes-1), "b"}
	for _, key := range keys {
		owner.call(&api.Request{Operation: opPut, Key: []byte(key), Value: make([]byte, 100)}, statusOK)
	}
	var listed []string
	var startAfter []byte
	for range keys {
		empty := owner.call(&api.Request{Operation: opList, StartAfter: startAfter, MaxValueBytes: 99}, statusOK)
		if len(empty.Records) != 0 || !empty.HasMore || empty.OmittedValueBytes != 100 || bytes.Compare(empty.NextStartAfter, startAfter) < 0 {
			t.Fatalf("after %q: got %v, expected an empty page that omits 100 bytes", startAfter, empty)
		}
		for _, record := range owner.call(&api.Request{Operation: opList, StartAfter: empty.NextStartAfter, MaxValueBytes: 199}, statusOK).Records {
			listed, startAfter = append(listed, string(record.Key)), record.Key
		}
	}
	if !slices.Equal(listed, keys) {
		t.Errorf("listed %q, expected %q", listed, keys)
	}
}
