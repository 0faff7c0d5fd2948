package daemon

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/host/reactor"
	"github.com/epochkv/epochkv/internal/security"
)

// LoadSecurity returns Settings.Security for the member's identity in directory.
func LoadSecurity(directory string, logger *slog.Logger) (*reactor.Security, error) {
	credentials, err := security.Load(directory, logger)
	if err != nil {
		return nil, newSettingsError("--tls-dir: %w", err)
	}
	if own := credentials.GetIdentity(); own.Role != security.RoleMember {
		return nil, newSettingsError("--tls-dir %q: certificate %q has role %s, but a server needs role %s",
			directory, own.Name, own.Role, security.RoleMember)
	}
	authenticate := func(state tls.ConnectionState) (reactor.Identity, error) {
		caller, err := credentials.Authenticate(state)
		if err != nil {
			return reactor.Identity{}, err
		}
		chains := state.VerifiedChains
		identity := newIdentity(caller, func() error { return credentials.CheckChains(chains) })
		identity.EncodeClaims = func() ([]byte, time.Time) { return credentials.EncodeClaims(caller, chains) }
		return identity, nil
	}
	decodeClaims := func(claims []byte) (reactor.Identity, error) {
		caller, authority, err := credentials.DecodeClaims(claims)
		if err != nil {
			return reactor.Identity{}, err
		}
		return newIdentity(caller, func() error { return credentials.CheckAuthority(authority) }), credentials.CheckAuthority(authority)
	}
	return &reactor.Security{
		ServerTLS: credentials.NewServerConfig(), DialTLS: credentials.NewClientConfig(), Authenticate: authenticate,
		DecodeClaims: decodeClaims, Reload: credentials.Reload, ListAuthorities: credentials.ListAuthorities,
		GetScopeName: credentials.GetScopeName,
		GetExpiry:    credentials.GetExpiry,
	}, nil
}

func newIdentity(caller *security.Caller, checkValidity func() error) reactor.Identity {
	return reactor.Identity{
		Name: caller.Name, Caller: caller, CheckValidity: checkValidity,
		IsMember: caller.Role == security.RoleMember, MayMonitor: caller.Role != security.RoleClient,
	}
}

// requireMonitor rejects a client's request for any path but the probes and /v1/, where each call is authorized by itself.
func requireMonitor(next http.Handler, settings *reactor.Security) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path != "/healthz" && path != "/readyz" && !strings.HasPrefix(path, "/v1/") {
			identity, err := settings.Authenticate(*request.TLS)
			if err == nil && !identity.MayMonitor {
				err = fmt.Errorf("client %q may not read %.100q: role monitor or admin may", identity.Name, path)
			}
			if err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}
