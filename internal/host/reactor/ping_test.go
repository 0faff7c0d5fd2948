package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
)

// AnswerPing declines a ping that names a cluster.
func (p *echoProcess) AnswerPing(payload []byte, _ time.Duration) []byte {
	request := &api.Request{}
	if request.UnmarshalVT(payload) != nil || request.ClusterId != 0 {
		return nil
	}
	answer, _ := (&api.Response{CallId: request.CallId, RequestDelayMs: 1}).MarshalVT()
	return answer
}

func TestPingIsAnsweredByItsReaderUnlessTheProcessDeclines(t *testing.T) {
	server := startServer(t, anyPort, Config{})
	client := dialClient(t, transport.Dialer{}, server.address)
	for clusterID, expectedDelayMs := range map[uint64]uint32{0: 1, testClusterID: 0} {
		client.send(t, &api.Request{CallId: 1, Operation: api.Operation_OPERATION_PING, ClusterId: clusterID})
		if response, err := client.receive(); err != nil || response.CallId != 1 || response.RequestDelayMs != expectedDelayMs {
			t.Errorf("cluster_id %d: response {%v}, error %v, expected request_delay_ms %d", clusterID, response, err, expectedDelayMs)
		}
	}
}
