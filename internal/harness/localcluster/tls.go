package localcluster

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/epochkv/epochkv/internal/security"
)

// GetAuthorityDirectory returns the directory of the certificate authority of a cluster that uses TLS.
func (c *Cluster) GetAuthorityDirectory() string { return filepath.Join(c.directory, "tls", "ca") }

// GetIdentityDirectory returns the --tls-dir of role, which is member or admin, or "" if the cluster does not use TLS.
func (c *Cluster) GetIdentityDirectory(role security.Role) string {
	if !c.layout.UsesTLS {
		return ""
	}
	return filepath.Join(c.directory, "tls", string(role))
}

// IssueClientIdentity returns the --tls-dir of a new identity that may write every key. The cluster must use TLS.
func (c *Cluster) IssueClientIdentity() (string, error) {
	authority, err := security.LoadAuthority(c.GetAuthorityDirectory())
	if err != nil {
		return "", err
	}
	directory := c.GetIdentityDirectory(security.RoleClient)
	identity := security.Identity{Name: string(security.RoleClient), Role: security.RoleClient, WritePrefixes: []string{""}}
	return directory, authority.Issue(directory, identity, nil, security.DefaultAuthorityValidity)
}

// prepareTLS creates the authority and the identities that the directory lacks, and loads the administrator's.
func (c *Cluster) prepareTLS() error {
	if !c.layout.UsesTLS {
		return nil
	}
	authority, err := security.LoadAuthority(c.GetAuthorityDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		authority, err = security.CreateAuthority(c.GetAuthorityDirectory(), security.DefaultAuthorityValidity)
	}
	if err != nil {
		return err
	}
	memberHosts := append([]string{loopbackHost, "localhost"}, c.config.RackHosts...)
	for role, hosts := range map[security.Role][]string{security.RoleMember: memberHosts, security.RoleAdmin: nil} {
		identity := security.Identity{Name: string(role), Role: role}
		if err := authority.Issue(c.GetIdentityDirectory(role), identity, hosts, security.DefaultAuthorityValidity); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	credentials, err := security.Load(c.GetIdentityDirectory(security.RoleAdmin), nil)
	if err == nil {
		c.adminTLS = credentials.NewClientConfig()
	}
	return err
}
