package clientcore

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// discardingHost keeps only the call ID of the last request.
type discardingHost struct {
	now    time.Duration
	callID uint64
}

func (h *discardingHost) Now() time.Duration                  { return h.now }
func (h *discardingHost) Send(_ string, request *api.Request) { h.callID = request.CallId }
func (h *discardingHost) Disconnect(string)                   {}

// BenchmarkRenewal measures the Core's share of a successful call, without encoding and sockets.
func BenchmarkRenewal(b *testing.B) {
	host := &discardingHost{now: time.Second}
	s := New(host, Config{Endpoints: []string{"a"}, Random: rand.New(rand.NewPCG(1, 2))})
	s.Do(newGet("k"), 0, func(Result) {})
	routes := []*api.Route{{Partition: 1, Epoch: 1, Members: []*api.Endpoint{{Address: "a"}}}}
	s.HandleResponse("a", &api.Response{CallId: host.callID, ClusterId: 1, RootCount: 1, Routes: routes})
	response := &api.Response{CallId: host.callID, Epoch: 1}
	s.HandleResponse("a", response)

	calls := make([]Call, 2048)
	for index := range calls {
		request := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(strconv.Itoa(index)), Token: 1}
		calls[index] = Call{Request: request, Timeout: 15 * time.Second, Handler: HandlerFunc(func(result Result) {
			if result.Err != nil {
				b.Fatal(result.Err)
			}
		})}
	}
	b.ResetTimer()
	for range b.N/len(calls) + 1 {
		for index := range calls {
			s.Start(&calls[index])
		}
		host.now += time.Millisecond
		for index := range calls {
			response.CallId = calls[index].Request.CallId
			s.HandleResponse("a", response)
		}
	}
}
