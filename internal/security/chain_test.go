package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// newCustomAuthority returns an authority with the constraints of template. It signs itself if issuer is nil.
func newCustomAuthority(t *testing.T, template x509.Certificate, validity time.Duration, issuer *Authority) *Authority {
	template.Subject, template.KeyUsage, template.IsCA = pkix.Name{CommonName: "custom"}, x509.KeyUsageCertSign, true
	certificate, key, err := createCertificate(&template, validity, issuer)
	check(t, err)
	pair, err := tls.X509KeyPair(certificate, key)
	check(t, err)
	return &Authority{pair: pair, bundle: certificate}
}

func TestAuthorityMayHaveNameConstraints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, constraints := range []x509.Certificate{
			{PermittedDNSDomains: []string{"server"}},
			{ExcludedDNSDomains: []string{"other"}},
			{PermittedURIDomains: []string{"example.test"}},
			{PermittedURIDomains: []string{".example.test"}},
		} {
			authority := newCustomAuthority(t, constraints, time.Hour, nil)
			expected := Identity{Name: "a", Role: RoleClient, WritePrefixes: []string{"jobs/"}}
			server := issue(t, authority, Identity{Name: "n1", Role: RoleMember}, time.Hour)
			state, err := shakeHands(server, issue(t, authority, expected, time.Hour), "server")
			check(t, err)
			caller, err := server.Authenticate(state)
			check(t, err)
			if !reflect.DeepEqual(caller.Identity, expected) {
				t.Errorf("identity %+v, expected %+v", caller.Identity, expected)
			}
		}
	})
}

func TestExpiryIsTheEarliestOfTheChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each case has the validity of the root, the intermediate authority and the identity.
		for _, hours := range [][3]time.Duration{{1, 2, 3}, {3, 1, 2}, {3, 2, 1}} {
			root := newCustomAuthority(t, x509.Certificate{}, hours[0]*time.Hour, nil)
			root.pair.Leaf.NotAfter = time.Now().Add(DefaultValidity) // Other tools let a certificate outlast its issuer.
			intermediate := newCustomAuthority(t, x509.Certificate{}, hours[1]*time.Hour, root)
			intermediate.pair.Leaf.NotAfter = root.pair.Leaf.NotAfter
			directory := issue(t, intermediate, Identity{Name: "n1", Role: RoleMember}, hours[2]*time.Hour).directory
			leaf, err := os.ReadFile(filepath.Join(directory, CertificateFile))
			check(t, err)
			check(t, os.WriteFile(filepath.Join(directory, CertificateFile), append(leaf, intermediate.bundle...), 0o600))
			check(t, os.WriteFile(filepath.Join(directory, AuthorityFile), root.bundle, 0o600))
			credentials, err := Load(directory, nil)
			check(t, err)
			if remaining := time.Until(credentials.GetExpiry()); remaining != time.Hour {
				t.Errorf("validities of %d hours: expiry in %v, expected 1h", hours, remaining)
			}
		}
	})
}

func appendToFile(t *testing.T, path string, content []byte) {
	previous, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, append(previous, content...), 0o600))
}

func TestReloadAndStartRejectAnExpiredIntermediateThatIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := newCustomAuthority(t, x509.Certificate{}, 9*time.Hour, nil)
		expired := newCustomAuthority(t, x509.Certificate{}, time.Hour, root)
		expired.pair.Leaf.NotAfter = root.pair.Leaf.NotAfter
		server := issue(t, root, Identity{Name: "n1", Role: RoleMember}, 3*time.Hour)
		renewed := issue(t, expired, Identity{Name: "n1", Role: RoleMember}, 5*time.Hour).directory
		time.Sleep(2 * time.Hour)
		appendToFile(t, filepath.Join(renewed, CertificateFile), expired.bundle)
		for _, name := range []string{CertificateFile, KeyFile} {
			check(t, os.Rename(filepath.Join(renewed, name), filepath.Join(server.directory, name)))
		}
		if remaining := time.Until(server.GetExpiry()); remaining != time.Hour {
			t.Errorf("expiry in %v after the reload, expected the earlier chain's 1h", remaining)
		}
		_, err := Load(server.directory, nil)
		expectError(t, "a start", err, `"custom" expired`)
	})
}

func TestSpareIntermediateExpiresWithoutEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := newCustomAuthority(t, x509.Certificate{}, 9*time.Hour, nil)
		intermediate := newCustomAuthority(t, x509.Certificate{}, 8*time.Hour, root)
		earlier := *intermediate.pair.Leaf
		earlier.NotAfter = time.Now().Add(time.Hour)
		encoded, err := x509.CreateCertificate(rand.Reader, &earlier, root.pair.Leaf, earlier.PublicKey, root.pair.PrivateKey)
		check(t, err)
		unrelated := newCustomAuthority(t, x509.Certificate{}, time.Hour, root)
		running := issue(t, intermediate, Identity{Name: "n1", Role: RoleMember}, 3*time.Hour)
		appendToFile(t, filepath.Join(running.directory, CertificateFile),
			slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), intermediate.bundle, unrelated.bundle))
		check(t, os.WriteFile(filepath.Join(running.directory, AuthorityFile), root.bundle, 0o600))
		time.Sleep(reloadInterval)
		running.Reload()
		time.Sleep(2*time.Hour - reloadInterval)
		started, err := Load(running.directory, nil)
		check(t, err)
		for _, server := range []*Credentials{running, started} {
			_, err := shakeHands(server, issue(t, root, Identity{Name: "a", Role: RoleAdmin}, time.Hour), "server")
			if remaining := time.Until(server.GetExpiry()); err != nil || remaining != time.Hour {
				t.Errorf("handshake error %v and expiry in %v, expected none and the leaf's 1h", err, remaining)
			}
		}
	})
}

func TestConnectionOutlastsARenewalOfItsAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		server := issue(t, authority, Identity{Name: "n1", Role: RoleMember}, time.Hour)
		state, err := shakeHands(server, issue(t, authority, Identity{Name: "n2", Role: RoleMember}, time.Hour), "server")
		check(t, err)
		template := *authority.pair.Leaf
		renewAuthority := func() {
			template.NotAfter = time.Now().Add(time.Minute)
			encoded, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.pair.PrivateKey)
			check(t, err)
			check(t, os.WriteFile(filepath.Join(server.directory, AuthorityFile), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
			time.Sleep(reloadInterval)
		}
		renewAuthority()
		expectError(t, "after the renewal", server.CheckChains(state.VerifiedChains), "")
		time.Sleep(time.Minute)
		expectError(t, "after its expiry", server.CheckChains(state.VerifiedChains), "no longer in ca.crt")
		template.ExcludedDNSDomains = []string{"server"}
		renewAuthority()
		expectError(t, "with a new constraint", server.CheckChains(state.VerifiedChains), "no longer in ca.crt")
	})
}
