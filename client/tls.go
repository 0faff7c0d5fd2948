package client

import (
	"crypto/tls"

	"github.com/epochkv/epochkv/internal/security"
)

// LoadTLS returns a value for Config.TLS from a directory that "epochkv certs issue" has written: ca.crt, tls.crt and
// tls.key. New connections use the files' current content, so a renewed certificate needs no restart.
// A Client ignores a certificate with another name than its first, and logs a warning through log/slog.
// A Client closes a connection within 3 seconds once its server's certificate has expired or its authority has left ca.crt.
// For UDP sessions and joined connections, that server is the node that has issued their ticket.
// The value also suits net/http and gRPC. Leave its ClientSessionCache and SessionTicketsDisabled as they are: through
// them it learns a dialed IP address, which the server's certificate must name.
func LoadTLS(directory string) (*tls.Config, error) {
	credentials, err := security.Load(directory, nil)
	if err != nil {
		return nil, err
	}
	return credentials.NewClientConfig(), nil
}
