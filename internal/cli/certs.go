package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/security"
)

const certsHelp = `Create a certificate authority and identities for mutual TLS. No command overwrites a file.

An identity is a directory with ca.crt, tls.crt and tls.key. Pass it to any command as --tls-dir.

Roles:
  member   a node or a controller member; it has every right
  admin    every key, and the administrative commands
  monitor  /metrics and the status page
  client   the keys with its --read and --write prefixes, and the etcd namespace in --namespace`

const certsExample = `  epochkv certs create-ca ca
  epochkv certs issue n1 --ca-dir ca --role member --hosts n1.example.com,10.0.0.1
  epochkv certs issue alice --ca-dir ca --role admin
  epochkv certs issue workers --ca-dir ca --role client --write jobs/ --read config/`

func newCertsCommand(g *globals) *cobra.Command {
	command := &cobra.Command{Use: "certs", Short: "Create certificates for mutual TLS", Long: certsHelp, Example: certsExample}
	command.AddCommand(newCreateCACommand(), newIssueCommand(g), &cobra.Command{
		Use: "show DIR", Short: "Print an identity's role, rights and expiry", Args: requireArguments("DIR"),
		RunE: func(command *cobra.Command, arguments []string) error { return printIdentity(command, g, arguments[0]) },
	})
	return command
}

func newCreateCACommand() *cobra.Command {
	command := &cobra.Command{Use: "create-ca DIR", Short: "Create the certificate authority of one cluster", Args: requireArguments("DIR")}
	validity := command.Flags().Duration("valid-for", security.DefaultAuthorityValidity, "validity period")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if err := checkValidityFlag(*validity); err != nil {
			return err
		}
		_, err := security.CreateAuthority(arguments[0], *validity)
		return err
	}
	return command
}

func checkValidityFlag(validity time.Duration) error {
	if validity < time.Second {
		return newUsageError("--valid-for %v: expected at least 1s", validity)
	}
	return nil
}

func newIssueCommand(g *globals) *cobra.Command {
	command := &cobra.Command{
		Use: "issue DIR --ca-dir CA_DIR --role ROLE", Short: "Create an identity", Long: certsHelp, Example: certsExample, Args: requireArguments("DIR"),
	}
	var identity security.Identity
	flags := command.Flags()
	flags.StringVar(&identity.Name, "name", "", "name; identities with one name share their limits and idempotency keys (default: DIR's last element)")
	flags.StringVar((*string)(&identity.Role), "role", "", "member, admin, monitor or client")
	flags.StringArrayVar(&identity.ReadPrefixes, "read", nil, "key `prefix` that a client may read; repeatable; '' covers all keys")
	flags.StringArrayVar(&identity.WritePrefixes, "write", nil, "key `prefix` that a client may read and write; repeatable")
	flags.StringVar(&identity.Namespace, "namespace", "", "etcd namespace that a client reaches through --etcd-listen")
	authorityDirectory := flags.String("ca-dir", "", "directory from create-ca")
	hosts := flags.StringSlice("hosts", nil, "DNS names and IP addresses at which a member is dialed, its --advertise host included")
	validity := flags.Duration("valid-for", security.DefaultValidity, "validity period")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := arguments[0]
		identity.Name = cmp.Or(identity.Name, filepath.Base(directory))
		if err := cmp.Or(identity.Validate(), checkIssueFlags(*authorityDirectory, identity.Role, *hosts), checkValidityFlag(*validity)); err != nil {
			return withExitStatus(exitUsage, err)
		}
		authority, err := security.LoadAuthority(*authorityDirectory)
		if err != nil {
			return err
		}
		if err := authority.Issue(directory, identity, *hosts, *validity); err != nil {
			return err
		}
		return printIdentity(command, g, directory)
	}
	return command
}

func checkIssueFlags(authorityDirectory string, role security.Role, hosts []string) error {
	switch {
	case authorityDirectory == "":
		return errors.New("--ca-dir is empty: expected the directory from 'epochkv certs create-ca'")
	case role == security.RoleMember && len(hosts) == 0:
		return errors.New("role member needs --hosts: the names and addresses at which it is dialed")
	case role != security.RoleMember && len(hosts) > 0:
		return fmt.Errorf("role %s takes no --hosts: only a member serves", role)
	}
	for _, host := range hosts {
		if net.ParseIP(host) == nil && strings.ContainsAny(host, ":/; \t") {
			return fmt.Errorf("--hosts %q: expected comma-separated DNS names and IP addresses, without a scheme or a port", host)
		}
	}
	return nil
}

type identityResult struct {
	Name      string        `json:"name"`
	Role      security.Role `json:"role"`
	Read      []string      `json:"read,omitempty"`
	Write     []string      `json:"write,omitempty"`
	Namespace string        `json:"namespace,omitempty"`
	Hosts     []string      `json:"hosts,omitempty"`
	ExpiresAt time.Time     `json:"expires_at"`
}

func printIdentity(command *cobra.Command, g *globals, directory string) error {
	credentials, err := security.Load(directory, nil)
	if err != nil {
		return err
	}
	identity, certificate := credentials.GetIdentity(), credentials.GetCertificate()
	result := identityResult{
		identity.Name, identity.Role, identity.ReadPrefixes, identity.WritePrefixes, identity.Namespace, certificate.DNSNames, certificate.NotAfter,
	}
	for _, ip := range certificate.IPAddresses {
		result.Hosts = append(result.Hosts, ip.String())
	}
	return g.printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "%q has role %s until %s\n", result.Name, result.Role, result.ExpiresAt.Format(time.RFC3339))
		if result.Namespace != "" {
			fmt.Fprintf(output, "  namespace  %q\n", result.Namespace)
		}
		printList := func(label string, values []string) {
			if len(values) > 0 {
				fmt.Fprintf(output, "  %-5s  %q\n", label, values)
			}
		}
		printList("read", result.Read)
		printList("write", result.Write)
		printList("hosts", result.Hosts)
	})
}
