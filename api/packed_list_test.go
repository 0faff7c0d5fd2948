package api_test

import (
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestOversizedPackedListIsRejectedBeforeItIsDecoded(t *testing.T) {
	const partitionCount = 5_000_000
	request := &api.Request{
		Operation: api.Operation_OPERATION_STREAM,
		Stream:    &api.StreamChange{Positions: []*api.Positions{{Partitions: make([]uint64, partitionCount)}}},
	}
	encoded, err := request.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	if api.CheckEncoding(request.ProtoReflect().Descriptor(), encoded) == nil {
		t.Errorf("CheckEncoding accepts %d partitions in %d bytes, expected an error", partitionCount, len(encoded))
	}
}
