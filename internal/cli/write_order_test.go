package cli_test

import (
	"net"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// serveOrderCheck acts as the only owner. It denies each write, with a message that tells whether its request ID is ordered.
func serveOrderCheck(connection net.Conn) {
	defer connection.Close()
	reader := frame.NewReader(connection, api.MaxClientFrameBytes)
	_, _ = reader.ReadFrame() // It skips the Hello. After a failure, the next read fails too.
	owner := &api.Endpoint{Name: "n1", Address: connection.LocalAddr().String()}
	for payload, err := reader.ReadFrame(); err == nil; payload, err = reader.ReadFrame() {
		request, response := &api.Request{}, &api.Response{Epoch: 1, CommitVersion: 1, ClusterId: 1, RootCount: 1}
		switch _ = request.UnmarshalVT(payload); {
		case request.IsOrdered && len(request.IdempotencyKey) == 0:
			response.Status, response.Message = api.Status_STATUS_PERMISSION_DENIED, "the write is ordered"
		case request.IsWrite():
			response.Status = api.Status_STATUS_PERMISSION_DENIED
		default:
			response.Routes = []*api.Route{{Partition: 1, Epoch: 1, Members: []*api.Endpoint{owner}}}
		}
		response.CallId = request.CallId
		_, _ = connection.Write(frame.AppendMessage(nil, response)) // The command has ended if it fails.
	}
}

func TestEveryCommandOrdersItsWrites(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go serveOrderCheck(connection)
		}
	}()
	s := &shell{t: t, environment: map[string]string{"EPOCHKV_ENDPOINTS": listener.Addr().String()}}
	for _, line := range []string{
		"put k v", "put k v --if-version 1", "delete k", "txn", "fence reset k", "import " + etcdOutputPath,
		"lease acquire k --holder h", "lease release k --token 1", "lease transfer k --token 1 --to h", "lease claim k --holder h",
		"namespace create n", "namespace delete n",
	} {
		if output := s.run(1, "put k v\n", strings.Fields(line)...); !strings.Contains(output, "the write is ordered") {
			t.Errorf("%s: output %q, expected the denial of an ordered write without an idempotency key", line, output)
		}
	}
}
