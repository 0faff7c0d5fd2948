package client

import (
	"crypto/tls"
	"crypto/x509"
	"slices"
	"sync/atomic"

	"github.com/epochkv/epochkv/internal/security"
)

// identity is the name under which the cluster stores a Client's outcomes.
type identity struct{ name atomic.Value }

// observeHandshakes returns a copy of config, which can be nil, that records the certificate that it presents.
func (i *identity) observeHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	observed := config.Clone()
	observed.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := selectCertificate(config, request)
		if err == nil {
			i.name.Store(parseName(certificate))
		}
		return certificate, err
	}
	return observed
}

// selectCertificate makes the choice that crypto/tls makes for config.
func selectCertificate(config *tls.Config, request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	if config.GetClientCertificate != nil {
		return config.GetClientCertificate(request)
	}
	isSupported := func(certificate tls.Certificate) bool { return request.SupportsCertificate(&certificate) == nil }
	if index := slices.IndexFunc(config.Certificates, isSupported); index >= 0 {
		return &config.Certificates[index], nil
	}
	return &tls.Certificate{}, nil
}

func (i *identity) getName() string {
	name, _ := i.name.Load().(string)
	return name
}

// parseName returns "" without a certificate, and for members, which share their outcomes.
func parseName(certificate *tls.Certificate) string {
	if certificate == nil || len(certificate.Certificate) == 0 {
		return ""
	}
	leaf := certificate.Leaf
	if leaf == nil {
		if leaf, _ = x509.ParseCertificate(certificate.Certificate[0]); leaf == nil {
			return "" // No node accepts it.
		}
	}
	if parsed, err := security.ParseIdentity(leaf); err == nil && parsed.Role == security.RoleMember {
		return ""
	}
	return leaf.Subject.CommonName
}
