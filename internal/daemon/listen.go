package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/epochkv/epochkv/internal/daemon/pacedconn"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// keepAlive finds the connections that clients have abandoned in a network outage within seconds of its end, before
// their replacements take the server to its limit. A worker that renews every 5 s is never probed.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 6 * time.Second, Interval: time.Second, Count: 120}

// ErrInvalidSettings marks an error that the settings alone cause.
var ErrInvalidSettings = errors.New("invalid settings")

func newSettingsError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidSettings, fmt.Errorf(format, arguments...))
}

func (s *Settings) validate() error {
	if s.Zone != "" && !ids.IsValidName(s.Zone) {
		return newSettingsError("--zone %q: expected %s", s.Zone, ids.NameRule)
	}
	if !ids.IsValidName(s.Name) {
		return newSettingsError("--id %q: expected %s", s.Name, ids.NameRule)
	}
	if s.DataDirectory == "" {
		return newSettingsError("--data-dir is empty")
	}
	if s.MaxConnectionCount < 0 || s.MaxClientConnectionCount < 0 {
		return newSettingsError("--max-connections %d, --max-client-connections %d: neither may be negative", s.MaxConnectionCount, s.MaxClientConnectionCount)
	}
	if s.AdvertisedAddress != "" {
		if err := checkRemoteAddress("--advertise", s.AdvertisedAddress); err != nil {
			return err
		}
	}
	ip, err := s.checkListenAddress("--listen", s.ListenAddress)
	if err != nil {
		return err
	}
	if isWildcard(ip) && s.AdvertisedAddress == "" {
		return newSettingsError("--listen %q names no single interface: set --advertise to the address that others dial", s.ListenAddress)
	}
	if s.HTTPListenAddress != "" {
		if _, err := s.checkListenAddress("--http-listen", s.HTTPListenAddress); err != nil {
			return err
		}
	}
	if s.DebugListenAddress != "" {
		if address, err := net.ResolveTCPAddr("tcp", s.DebugListenAddress); err != nil || !address.IP.IsLoopback() {
			return newSettingsError("--debug-listen %q: expected a loopback address and a port", s.DebugListenAddress)
		}
	}
	return nil
}

// checkListenAddress rejects a plaintext listener that other machines can reach, unless IsInsecure is set.
func (s *Settings) checkListenAddress(flag, address string) (net.IP, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, newSettingsError("%s %q: %w", flag, address, err)
	}
	if !resolved.IP.IsLoopback() && s.Security == nil && !s.IsInsecure {
		return nil, newSettingsError("%s %q is not a loopback address: without TLS, anyone who reaches it can read and change all data. "+
			"Pass --tls-dir, or --insecure to accept that", flag, address)
	}
	return resolved.IP, nil
}

// checkRemoteAddress requires an address that can be dialed.
func checkRemoteAddress(flag, address string) error {
	name, port, err := net.SplitHostPort(address)
	portNumber, _ := net.LookupPort("tcp", port) // It is 0 after an error.
	if err != nil || name == "" || portNumber == 0 || net.ParseIP(name).IsUnspecified() {
		return newSettingsError("%s %q: expected the host:port that others dial", flag, address)
	}
	return nil
}

func isWildcard(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }

func (d *Daemon) openListeners() (err error) {
	if d.listener, err = d.listen("--listen", d.settings.ListenAddress); err != nil {
		return err
	}
	transport.DelayAcknowledgements(d.listener)
	if d.address = d.settings.AdvertisedAddress; d.address == "" {
		d.address = d.listener.Addr().String()
	}
	if d.settings.HTTPListenAddress == "" {
		return nil
	}
	if d.httpListener, err = d.listen("--http-listen", d.settings.HTTPListenAddress); err != nil {
		return err
	}
	if d.httpPoller, err = pacedconn.NewPoller(d.httpInput); err != nil {
		return err
	}
	d.addCleanup(d.httpPoller.Close)
	d.httpAddress = d.getReachableAddress(d.httpListener)
	return nil
}

// getReachableAddress returns the address of listener, with the advertised host in place of a wildcard.
func (d *Daemon) getReachableAddress(listener net.Listener) string {
	name, port, _ := net.SplitHostPort(listener.Addr().String())
	if isWildcard(net.ParseIP(name)) {
		name, _, _ = net.SplitHostPort(d.address)
	}
	return net.JoinHostPort(name, port)
}

func (d *Daemon) listen(flag, address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: keepAlive, Control: transport.LimitSegmentSize}
	config.SetMultipathTCP(false) // Older kernels reject TCP_MAXSEG on an MPTCP socket.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	d.addCleanup(listener.Close)
	return listener, nil
}

// listenForDatagrams opens the UDP port with the number of the native TCP port. It returns nil if clients must use TCP.
func (d *Daemon) listenForDatagrams() []*datagram.Socket {
	if d.settings.IsTCPOnly || d.settings.EventLoopCount == 0 {
		return nil
	}
	sockets, err := datagram.ListenGroup(d.listener.Addr().String(), d.settings.EventLoopCount)
	if err != nil {
		d.settings.Logger.Warn("cannot open the UDP port: clients use only TCP", "error", err)
	}
	for _, socket := range sockets {
		d.addCleanup(socket.Close)
	}
	return sockets
}
