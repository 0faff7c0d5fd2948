package conformance

import (
	"crypto/tls"
	"maps"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// defect breaks one rule in the Go adapter. Every function is optional.
type defect struct {
	// caseName is a case that must fail, with a message that matches failurePattern.
	caseName, failurePattern string

	changeRequest  func(*api.Request)
	changeResponse func(*api.Response)
	changeTLS      func(*tls.Config)
	changeLine     func(*reply)
	beforeCommand  func(*goAdapter, command)
	wrapHandle     func(leaseHandle, time.Duration) leaseHandle
}

var defects = map[string]defect{
	"deadline-from-reply": {
		caseName: "deadline", failurePattern: "deadline is .* after",
		wrapHandle: func(handle leaseHandle, ttl time.Duration) leaseHandle {
			return fixedDeadlineHandle{handle, time.Now().Add(client.GetLeaseValidity(ttl))}
		},
	},
	"new-request-id": {
		caseName: "lost-reply", failurePattern: "condition_failed",
		changeRequest: func(request *api.Request) {
			if request.IsRetry {
				request.ClientId = rand.Uint64()
			}
		},
	},
	"new-request-id-marked-as-retry": {
		caseName: "lost-reply", failurePattern: "condition_failed",
		changeRequest: func(request *api.Request) { request.ClientId, request.IsRetry = rand.Uint64(), true },
	},
	"new-request-id-after-rejection": newIDChangerAfterRejections(),
	"no-resolve": {
		caseName: "unknown-write", failurePattern: `value "earlier", expected "later"`,
		changeRequest: func(request *api.Request) {
			if request.Operation == api.Operation_OPERATION_RESOLVE {
				request.ClientId = rand.Uint64()
			}
		},
	},
	"unknown-as-failure": {
		caseName: "unknown-write", failurePattern: `expected error "unknown"`,
		changeLine: func(line *reply) {
			if line.Error == errorUnknown {
				line.Error = errorFailed
			}
		},
	},
	"no-cluster-check": {
		caseName: "foreign-cluster", failurePattern: "foreign cluster", beforeCommand: newClusterForgetter(),
	},
	"ignored-window": {
		caseName: "window", failurePattern: "expected at most the window",
		changeResponse: func(response *api.Response) { response.Window, response.Windows = 0, nil },
	},
	"ignored-pause": {
		caseName: "overload", failurePattern: "retry_after_ms",
		changeResponse: func(response *api.Response) { response.RetryAfterMs = 0 },
	},
	"watch-gap": {
		caseName: "splits", failurePattern: "no event for version",
		changeLine: func(line *reply) {
			if line.Type == "delete" {
				line.Handle = ""
			}
		},
	},
	"certificate-loaded-once": {
		caseName: "certificate-renewal", failurePattern: "the live holder has lost",
		changeTLS: func(config *tls.Config) {
			certificate, _ := config.GetClientCertificate(&tls.CertificateRequestInfo{}) // LoadTLS has read it.
			config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }
		},
	},
	"no-server-verification": {
		caseName: "certificate-renewal", failurePattern: "other authority",
		changeTLS: func(config *tls.Config) { config.VerifyConnection = nil },
	},
}

type fixedDeadlineHandle struct {
	leaseHandle
	deadline time.Time
}

func (h fixedDeadlineHandle) Deadline() time.Time { return h.deadline }

// newClusterForgetter replaces the client before each put, so that it accepts whichever cluster its endpoints lead to.
func newClusterForgetter() func(*goAdapter, command) {
	return func(a *goAdapter, request command) {
		switch request.Op {
		case "connect":
			a.handles.Store(request.Client, request)
		case "put":
			_ = a.connect(loadNamed[command](&a.handles, request.Client)) // The same call has succeeded before.
		}
	}
}

// newIDChangerAfterRejections returns the defect of a client that forgets its attempts in doubt at each OVERLOADED.
func newIDChangerAfterRejections() defect {
	var rejectionCount atomic.Uint64
	return defect{
		caseName: "lost-reply", failurePattern: "condition_failed",
		changeRequest: func(request *api.Request) { request.ClientId += rejectionCount.Load() },
		changeResponse: func(response *api.Response) {
			if response.Status == api.Status_STATUS_OVERLOADED {
				rejectionCount.Add(1)
			}
		},
	}
}

func (d defect) changeConfig(config *client.Config) {
	if d.changeTLS != nil {
		d.changeTLS(config.TLS)
	}
	if d.changeRequest == nil && d.changeResponse == nil {
		return
	}
	config.TCPOnly = true
	config.ConnectLocally = func(address string) net.Conn {
		node, err := net.Dial("tcp", address)
		if err != nil {
			return nil
		}
		clientEnd, proxyEnd := net.Pipe()
		go copyFrames(node, proxyEnd, d.changeRequest)
		go copyFrames(proxyEnd, node, d.changeResponse)
		return clientEnd
	}
}

// copyFrames applies change, which can be nil, to each frame after the Hello or the greeting.
func copyFrames[T any, Message interface {
	*T
	frame.Message
	UnmarshalVT([]byte) error
}](sink, source net.Conn, change func(Message)) {
	defer sink.Close()
	reader := frame.NewReader(source, api.MaxClientFrameBytes)
	for isFirst := true; ; isFirst = false {
		payload, err := reader.ReadFrame()
		if err != nil {
			return
		}
		output := frame.AppendPayload(nil, payload)
		if message := Message(new(T)); !isFirst && change != nil && message.UnmarshalVT(payload) == nil {
			change(message)
			output = frame.AppendMessage(nil, message)
		}
		if _, err := sink.Write(output); err != nil {
			return
		}
	}
}

func TestSuiteDetectsDefects(t *testing.T) {
	if testing.Short() {
		t.Skip("-short excludes this test")
	}
	names := slices.Sorted(maps.Keys(defects))
	runSubtests(t, names, func(t *testing.T, index int) {
		d := defects[names[index]]
		err := runCase(t, testCases[slices.Index(listCaseNames(), d.caseName)], getGoAdapterCommand(t, names[index]))
		if err == nil || !regexp.MustCompile(d.failurePattern).MatchString(err.Error()) {
			t.Fatalf("case %s: failure %v, expected one that matches %q", d.caseName, err, d.failurePattern)
		}
		t.Log(err)
	})
}
