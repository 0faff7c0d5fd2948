package client

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"slices"
	"sync"

	"github.com/epochkv/epochkv/internal/security"
)

// identity is the name under which the cluster stores a Client's outcomes.
type identity struct {
	mutex sync.Mutex
	name  string
	// certificate is the last one that was presented, or nil.
	certificate *tls.Certificate
	// ignoredName is the last other name that keepName has reported.
	ignoredName string
}

// observeHandshakes returns a copy of config, which can be nil, whose certificates all have one name.
func (i *identity) observeHandshakes(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	observed := config.Clone()
	observed.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		certificate, err := selectCertificate(config, request)
		if err != nil || certificate == nil || len(certificate.Certificate) == 0 {
			return certificate, err
		}
		return i.keepName(certificate), nil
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

// keepName returns certificate, or the previous one if that has another name. Under a new name, a retry would not find
// the outcome of its write, and would apply again.
func (i *identity) keepName(certificate *tls.Certificate) *tls.Certificate {
	name := parseName(certificate)
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.certificate == nil || name == i.name {
		i.name, i.certificate = name, certificate
	} else if name != i.ignoredName {
		i.ignoredName = name
		slog.Warn("epochkv: keeping the previous certificate, because the new one has another name; create a new Client before it expires",
			"name", name, "expected_name", i.name)
	}
	return i.certificate
}

func (i *identity) getName() string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.name
}

// parseName returns "" for members, which share their outcomes.
func parseName(certificate *tls.Certificate) string {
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
