package e2e

import (
	"crypto/tls"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/security"
)

func TestHTTPCallerRejectsAMemberCertificateForAnotherIPAddress(t *testing.T) {
	authority, err := security.CreateAuthority(t.TempDir(), time.Hour)
	check(t, err)
	callerDirectory := t.TempDir()
	check(t, authority.Issue(callerDirectory, security.Identity{Name: "caller", Role: security.RoleAdmin}, nil, time.Hour))
	callMember := func(certifiedHost string) error {
		directory := t.TempDir()
		check(t, authority.Issue(directory, security.Identity{Name: "member", Role: security.RoleMember}, []string{certifiedHost}, time.Hour))
		pair, err := tls.LoadX509KeyPair(filepath.Join(directory, security.CertificateFile), filepath.Join(directory, security.KeyFile))
		check(t, err)
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{pair}}, log.New(io.Discard, "", 0)
		server.StartTLS()
		defer server.Close()
		config, err := client.LoadTLS(callerDirectory)
		check(t, err)
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: config}}).Get(server.URL)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	check(t, callMember("127.0.0.1"))
	if callMember("127.0.0.2") == nil {
		t.Errorf("a call to 127.0.0.1 accepted a certificate for 127.0.0.2")
	}
}
