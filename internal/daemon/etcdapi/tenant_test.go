package etcdapi

import (
	"crypto/tls"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/security"
)

func TestNamespaceSharesNoScopeWithACertificate(t *testing.T) {
	handle := namespace.NewHandle(nil, "a")
	certificateScope := security.NewCaller(security.Identity{Name: "{a}"}).GetScope(0)
	if handle.Scope() == certificateScope {
		t.Errorf("the namespace a and the certificate {a} both have the scope %x", certificateScope)
	}
	// Release 0.4.0 reports this ID for a cluster whose own ID is 0. etcd's clients fail if it changes.
	if header := newTestListener(t).newHeader(&tenant{calls: handle}, &namespace.Result{}, 0); header.ClusterId != certificateScope {
		t.Errorf("the cluster ID is %x, expected %x", header.ClusterId, certificateScope)
	}
}

// etcd's client starts a watch again only after Unavailable or Internal.
func TestCallOnAConnectionWhoseCertificateHasEndedCanBeRetried(t *testing.T) {
	l := newTestListener(t)
	for cause, expected := range map[error]codes.Code{
		fmt.Errorf("%w: expired", security.ErrCertificateEnded): codes.Unavailable, errors.New("no namespace"): codes.PermissionDenied,
	} {
		l.config.SelectNamespace = func(*tls.ConnectionState) (string, error) { return "", cause }
		if _, err := l.withCaller(t.Context(), nil, pacedconn.FindFlow(nil)); status.Code(err) != expected {
			t.Errorf("the error is %v after %q, expected the code %v", err, cause, expected)
		}
	}
}
