package daemon

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/daemon/etcdapi"
	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/security"
)

// EtcdSettings holds the settings of a node's etcd listener.
type EtcdSettings struct {
	// ListenAddress serves etcd's API. If it is empty, that is not served.
	ListenAddress string
	// AdvertisedAddress is where clients reach ListenAddress. The default is the listener's address.
	AdvertisedAddress string
	// Namespace is that of the callers whose certificate names none. The default is namespace.DefaultName.
	Namespace string
	// MemberAddresses holds the other listeners that MemberList returns. Each must lead to the same namespaces.
	MemberAddresses []string
}

func (e *EtcdSettings) validate(settings *Settings) error {
	if e.Namespace = cmp.Or(e.Namespace, namespace.DefaultName); !ids.IsValidName(e.Namespace) {
		return newSettingsError("--etcd-namespace %q: expected %s", e.Namespace, ids.NameRule)
	}
	if e.ListenAddress == "" {
		if e.AdvertisedAddress != "" || len(e.MemberAddresses) > 0 || e.Namespace != namespace.DefaultName {
			return newSettingsError("--etcd-advertise, --etcd-members and --etcd-namespace need --etcd-listen")
		}
		return nil
	}
	_, err := settings.checkListenAddress("--etcd-listen", e.ListenAddress)
	if e.AdvertisedAddress != "" {
		err = cmp.Or(err, checkRemoteAddress("--etcd-advertise", e.AdvertisedAddress))
	}
	for _, address := range e.MemberAddresses {
		err = cmp.Or(err, checkRemoteAddress("--etcd-members", address))
	}
	return err
}

// serveEtcd starts the etcd listener, if settings has one.
func (d *Daemon) serveEtcd(process *node.Node, settings EtcdSettings) error {
	if settings.ListenAddress == "" {
		return nil
	}
	listener, err := d.listen("--etcd-listen", settings.ListenAddress)
	if err != nil {
		return err
	}
	poller, err := pacedconn.NewPoller(d.httpInput)
	if err != nil {
		return err
	}
	d.addCleanup(poller.Close)
	calls, watches, err := d.newFrontEndClients(process, poller)
	if err != nil {
		return err
	}
	config := etcdapi.Config{
		Calls: calls, Watches: watches, Buffers: d.buffers, Stopping: d.server.Context(),
		SelectNamespace: func(state *tls.ConnectionState) (string, error) { return d.selectNamespace(state, settings.Namespace) },
	}
	scheme := "http://"
	if d.settings.Security != nil {
		scheme = "https://"
	}
	address := cmp.Or(settings.AdvertisedAddress, d.getReachableAddress(listener))
	config.URL = scheme + address
	for _, member := range slices.Compact(slices.Sorted(slices.Values(append([]string{address}, settings.MemberAddresses...)))) {
		config.MemberURLs = append(config.MemberURLs, scheme+member)
	}
	d.etcd = etcdapi.New(config)
	d.serveSharedPort(poller.WrapListener(listener), d.etcd, d.etcd.NewGRPCServer(), nil)
	return nil
}

// selectNamespace returns the namespace in a client's certificate, and listenerNamespace for an administrator or plaintext.
func (d *Daemon) selectNamespace(state *tls.ConnectionState, listenerNamespace string) (string, error) {
	if d.settings.Security == nil {
		return listenerNamespace, nil
	}
	identity, err := d.settings.Security.Authenticate(*state)
	if err != nil {
		return "", err
	}
	switch caller := identity.Caller.(*security.Caller); {
	case caller.Namespace != "":
		return caller.Namespace, nil
	case caller.Role == security.RoleAdmin || caller.Role == security.RoleMember:
		return listenerNamespace, nil
	default:
		return "", fmt.Errorf("certificate %q names no namespace: `epochkv certs issue --role client --namespace NAME` issues one that does", caller.Name)
	}
}
