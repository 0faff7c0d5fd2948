package validation

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestValidateChecksStreamChanges(t *testing.T) {
	newAddition := func(watchCount, prefixBytes int, positions ...*api.Positions) *api.StreamChange {
		watches := slices.Repeat([]*api.StreamWatch{{IsPrefix: true, Key: make([]byte, prefixBytes)}}, watchCount)
		return &api.StreamChange{AdditionNumber: 1, Watches: watches, Positions: positions}
	}
	many := &api.Positions{}
	for partition := range uint64(512) {
		many.Partitions = append(many.Partitions, partition)
	}
	for expected, change := range map[string]*api.StreamChange{
		"":                            newAddition(128, api.MaxKeyBytes, many),
		"needs a stream_id":           nil,
		"needs an addition_number":    {Watches: []*api.StreamWatch{{}}},
		"key is empty":                {AdditionNumber: 1, Watches: []*api.StreamWatch{{}}, Positions: []*api.Positions{many}},
		"has 0 positions":             newAddition(1, 0),
		"key has 4097 bytes":          newAddition(1, api.MaxKeyBytes+1, many),
		"257 watches":                 newAddition(257, 0, many),
		"66048 pairs":                 newAddition(129, 0, many),
		"expected ascending order":    newAddition(1, 0, &api.Positions{Partitions: []uint64{2, 2}}),
		"1 versions for 2 partitions": newAddition(1, 0, &api.Positions{Partitions: []uint64{2, 3}, Versions: []uint64{1}}),
	} {
		status, message := Validate(&api.Request{Operation: api.Operation_OPERATION_STREAM, Stream: change})
		if (status == statusOK) != (expected == "") || !strings.Contains(message, expected) {
			t.Errorf("Validate: %v %q, expected %q", status, message, expected)
		}
	}
}
