// Package security implements mutual TLS: identities and their rights, certificates that reload, and a certificate
// authority. docs/operations/security.md describes the model.
package security

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// Role is the kind of an identity.
type Role string

// The roles.
const (
	// RoleMember is a node or a controller member. It has every right, and is the only role that may serve.
	RoleMember Role = "member"
	// RoleAdmin may access every key and send administrative calls.
	RoleAdmin Role = "admin"
	// RoleMonitor may read the metrics and the status page.
	RoleMonitor Role = "monitor"
	// RoleClient may access the keys with its prefixes.
	RoleClient Role = "client"
)

// uriScheme marks the subject alternative name that holds the rights, as in "epochkv:client?read=a%2F&write=b%2F".
// The form "epochkv://DOMAIN/client?..." means the same.
const uriScheme = "epochkv"

// Identity is what a certificate says about its holder.
type Identity struct {
	// Name is the common name. Certificates with one name share their limits, request IDs and idempotency keys.
	Name string
	Role Role
	// ReadPrefixes and WritePrefixes are a client's rights. Write access includes read access.
	ReadPrefixes, WritePrefixes []string
	// Namespace is the etcd namespace to which a client has every right, or is empty.
	Namespace string
}

// Validate returns an error if no certificate may hold the identity.
func (i *Identity) Validate() error {
	hasPrefix := len(i.ReadPrefixes)+len(i.WritePrefixes) > 0
	switch {
	case i.Name == "":
		return errors.New("the name is empty")
	case !slices.Contains([]Role{RoleMember, RoleAdmin, RoleMonitor, RoleClient}, i.Role):
		return fmt.Errorf("role %q: expected member, admin, monitor or client", i.Role)
	case i.Role == RoleClient && !hasPrefix && i.Namespace == "":
		return errors.New("role client needs a read or write prefix, or a namespace; the empty prefix covers all keys")
	case i.Namespace != "" && (i.Role != RoleClient || !ids.IsValidName(i.Namespace)):
		return fmt.Errorf("namespace %q with role %s: expected role client, and %s", i.Namespace, i.Role, ids.NameRule)
	case i.Role != RoleClient && hasPrefix:
		return fmt.Errorf("role %s takes no prefix: only a client is limited to prefixes", i.Role)
	}
	return nil
}

func (i *Identity) encodeURI() *url.URL {
	rights := url.Values{"read": i.ReadPrefixes, "write": i.WritePrefixes}
	if i.Namespace != "" {
		rights.Set("namespace", i.Namespace)
	}
	return &url.URL{Scheme: uriScheme, Opaque: string(i.Role), RawQuery: rights.Encode()}
}

// ParseIdentity returns the identity in certificate. It does not verify the certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	identity := Identity{Name: certificate.Subject.CommonName}
	uris := slices.DeleteFunc(slices.Clone(certificate.URIs), func(uri *url.URL) bool { return uri.Scheme != uriScheme })
	if len(uris) != 1 {
		return Identity{}, fmt.Errorf("certificate %q has %d URIs of the form %s:ROLE, expected 1", identity.Name, len(uris), uriScheme)
	}
	rights, err := url.ParseQuery(uris[0].RawQuery)
	if err == nil {
		identity.Role = Role(cmp.Or(uris[0].Opaque, strings.TrimPrefix(uris[0].Path, "/")))
		identity.ReadPrefixes, identity.WritePrefixes = rights["read"], rights["write"]
		identity.Namespace = strings.Join(rights["namespace"], ",") // Validate rejects more than one.
		err = identity.Validate()
	}
	// An unknown parameter may be a later release's restriction.
	delete(rights, "read")
	delete(rights, "write")
	delete(rights, "namespace")
	if err == nil && len(rights) > 0 {
		err = fmt.Errorf("unknown parameters %q", rights.Encode())
	}
	if err != nil {
		return Identity{}, fmt.Errorf("certificate %q: %w", identity.Name, err)
	}
	return identity, nil
}

// Caller is an authenticated Identity. It implements host.Caller.
type Caller struct {
	Identity
	scope uint64
}

// NewCaller returns the Caller that has the rights of identity.
func NewCaller(identity Identity) *Caller {
	digest := sha256.Sum256([]byte(identity.Name))
	return &Caller{Identity: identity, scope: binary.LittleEndian.Uint64(digest[:]) | 1}
}

// GetScope returns the caller's scope, or claimedScope if the caller is a member, which forwards others' requests.
func (c *Caller) GetScope(claimedScope uint64) uint64 {
	if c.Role == RoleMember {
		return claimedScope
	}
	return c.scope
}

// Authorize returns an error that names the missing right if the caller must not send request. Otherwise it sets the
// request's scope to the caller's, unless a member forwards it for another caller. It allocates only for an error.
func (c *Caller) Authorize(request *api.Request) error {
	if c.Role == RoleMember {
		if request.Actor == "" && request.IsIntervention() {
			request.Actor = c.Name
		}
		return nil
	}
	request.Scope, request.Actor = c.scope, ""
	if request.IsIntervention() {
		request.Actor = c.Name
	}
	switch c.Role {
	case RoleAdmin:
		return nil
	case RoleClient:
		return c.authorizeClient(request)
	default:
		return c.rejectOperation(request)
	}
}

func (c *Caller) authorizeClient(request *api.Request) error {
	if request.IsRestore {
		return fmt.Errorf("%q has role %s, which does not permit a restore: role admin does", c.Name, c.Role)
	}
	if err := c.checkSession(request.SessionKey); err != nil {
		return err
	}
	switch request.Operation {
	case api.Operation_OPERATION_ROUTES, api.Operation_OPERATION_PING:
		return nil
	case api.Operation_OPERATION_PROBE:
		if len(request.Key) == 0 && !request.IsPrefix {
			return nil
		}
		return c.checkKey(request.Key, false) // It starts a watch.
	// The key of a LIST or a WATCH can be a prefix. Every key under it then has the granted prefix too.
	case api.Operation_OPERATION_GET, api.Operation_OPERATION_LIST, api.Operation_OPERATION_WATCH,
		api.Operation_OPERATION_LOCK_WAIT, api.Operation_OPERATION_LEASE_HISTORY:
		return c.checkKey(request.Key, false)
	case api.Operation_OPERATION_PUT, api.Operation_OPERATION_DELETE, api.Operation_OPERATION_FENCE_RESET,
		api.Operation_OPERATION_MARK_PREFIX, api.Operation_OPERATION_LEASE_TRANSFER, api.Operation_OPERATION_LEASE_CLAIM,
		api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LEASE_RENEW, api.Operation_OPERATION_LEASE_RELEASE,
		api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LOCK_REFRESH, api.Operation_OPERATION_LOCK_CANCEL:
		return c.checkKey(request.Key, true)
	case api.Operation_OPERATION_RESOLVE:
		// The key can be one that the transaction only read. The scope confines the call to the caller's own writes.
		return c.checkKey(request.Key, len(c.WritePrefixes) == 0)
	case api.Operation_OPERATION_STREAM:
		return c.authorizeStream(request.Stream)
	case api.Operation_OPERATION_TRANSACTION:
		return c.authorizeTransaction(request.Transaction)
	default:
		return c.rejectOperation(request)
	}
}

func (c *Caller) authorizeStream(change *api.StreamChange) error {
	for _, watch := range change.GetWatches() {
		if err := c.checkKey(watch.GetKey(), false); err != nil {
			return err
		}
	}
	return nil
}

func (c *Caller) authorizeTransaction(transaction *api.Transaction) error {
	for _, condition := range transaction.GetConditions() {
		if err := c.checkKey(condition.GetKey(), condition.GetFence() != nil); err != nil {
			return err
		}
	}
	for _, operation := range transaction.GetOperations() {
		if err := c.checkKey(operation.GetKey(), operation.GetOperation() != api.Operation_OPERATION_GET); err != nil {
			return err
		}
		if err := c.checkSession(operation.GetSessionKey()); err != nil {
			return err
		}
	}
	return nil
}

// checkSession requires the right to read a session's key, because an attached record shows when that session ends.
func (c *Caller) checkSession(key []byte) error {
	if len(key) == 0 {
		return nil
	}
	return c.checkKey(key, false)
}

func (c *Caller) checkKey(key []byte, isWrite bool) error {
	switch {
	case hasAnyPrefix(key, c.WritePrefixes), !isWrite && hasAnyPrefix(key, c.ReadPrefixes):
		return nil
	case isWrite:
		return fmt.Errorf("client %q may not write %.100q: its write prefixes are %q", c.Name, key, c.WritePrefixes)
	default:
		return fmt.Errorf("client %q may not read %.100q: its prefixes are %q", c.Name, key, slices.Concat(c.ReadPrefixes, c.WritePrefixes))
	}
}

func hasAnyPrefix(key []byte, prefixes []string) bool {
	for _, prefix := range prefixes {
		if len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return true
		}
	}
	return false
}

func (c *Caller) rejectOperation(request *api.Request) error {
	return fmt.Errorf("%q has role %s, which does not permit %v: role admin does", c.Name, c.Role, request.Operation)
}
