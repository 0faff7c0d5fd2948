package client

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func newNamedCertificate(name string, expiry time.Time) *tls.Certificate {
	return &tls.Certificate{Leaf: &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: expiry}}
}

func TestCertificateWithAnotherNameIsReportedOnce(t *testing.T) {
	var output strings.Builder
	defer log.SetOutput(log.Writer())
	log.SetOutput(&output)
	var own identity
	for _, name := range []string{"worker", "worker", "renamed", "renamed"} {
		own.keepName(newNamedCertificate(name, time.Now().Add(time.Hour)))
	}
	if count := strings.Count(output.String(), "name=renamed expected_name=worker"); count != 1 {
		t.Errorf("the log is %q, expected one warning with both names", output.String())
	}
}

func TestCertificateWithAnotherNameReplacesAnExpiredOne(t *testing.T) {
	knownIssue := xfail.Mark(t)
	var own identity
	own.keepName(newNamedCertificate("worker", time.Now().Add(-time.Hour)))
	if renamed := newNamedCertificate("renamed", time.Now().Add(time.Hour)); own.keepName(renamed) != renamed {
		knownIssue.Errorf("the client presents its expired certificate, expected the one with the name renamed")
	}
}
