package host

import "github.com/epochkv/epochkv/api"

// Caller is the authenticated identity of a client. A nil Caller, on a plaintext connection, has every right.
type Caller interface {
	// Authorize returns an error that names the missing right if the caller must not send request.
	// It sets request.Scope, which must then stay with the request.
	Authorize(request *api.Request) error
	// GetScope returns the scope that Authorize gives a request that has claimedScope.
	GetScope(claimedScope uint64) uint64
}

// ConnectionDescriber is a Host that knows the remote addresses of its connections.
type ConnectionDescriber interface {
	// GetRemoteHost returns the IP address of a client, or "" if its connection has closed.
	GetRemoteHost(connection Connection) string
}
