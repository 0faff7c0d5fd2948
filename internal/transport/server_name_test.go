package transport

import (
	"crypto/tls"
	"testing"
)

func TestAddressWithoutAHostIsVerifiedAsLocalhost(t *testing.T) {
	if name := newDialConfig(&tls.Config{}, ":7400", &certificateRecord{}).ServerName; name != "localhost" {
		t.Errorf("the server name is %q, expected localhost", name)
	}
}
