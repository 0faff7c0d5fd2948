package security

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"net/url"
	"reflect"
	"testing"

	"github.com/epochkv/epochkv/internal/testing/corpus"
)

// FuzzParseIdentity requires that an accepted URI has the same rights once the authority has written it again.
func FuzzParseIdentity(f *testing.F) {
	corpus.AddMutations(f, []byte("epochkv:client?read=a%2F&write=b%2F&write="), []byte("epochkv://example.org/client?namespace=n"), []byte("epochkv:admin"))
	parseURI := func(text string) (Identity, error) {
		uri, err := url.Parse(text)
		if err != nil {
			return Identity{}, err
		}
		return ParseIdentity(&x509.Certificate{Subject: pkix.Name{CommonName: "name"}, URIs: []*url.URL{uri}})
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		identity, err := parseURI(string(text))
		if err != nil {
			return
		}
		if decoded, err := parseURI(identity.encodeURI().String()); err != nil || !reflect.DeepEqual(decoded, identity) {
			t.Errorf("%+v is decoded as %+v with error %v, expected the same", identity, decoded, err)
		}
	})
}
