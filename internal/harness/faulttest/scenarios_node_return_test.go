package faulttest

import (
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestNodeServesItsLoadShareFromTheMeanRateOn(t *testing.T) {
	for _, test := range []struct {
		ownedRate, otherRate uint64
		isExpected           bool
	}{{100, 200, true}, {99, 200, false}, {0, 0, false}} {
		partitions := []*wire.PartitionStatus{{Owner: "n1", RequestsPerSecond: test.otherRate}, {Owner: "n2", RequestsPerSecond: test.ownedRate}}
		if servesLoadShare(partitions, "n2", 3) != test.isExpected {
			t.Errorf("rates %d and %d: servesLoadShare is %v, expected %v", test.ownedRate, test.otherRate, !test.isExpected, test.isExpected)
		}
	}
}
