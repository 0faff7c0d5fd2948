package daemon

import (
	"crypto/rand"
	"net/http"
	"time"

	"google.golang.org/grpc"

	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/daemon/metrics"
	"github.com/epochkv/epochkv/internal/host"
)

// ControllerSettings holds the settings of a controller member.
type ControllerSettings struct {
	Settings
	// Peers lists the group's members. An entry for Name sets AdvertisedAddress.
	Peers  []controller.Peer
	Policy fsm.Policy
	Tuning controller.Tuning
}

// StartController recovers a controller member and starts to serve. If it succeeds, the caller must call Run.
func StartController(settings ControllerSettings) (*Daemon, error) {
	if policy := settings.Policy; !(policy.BusyRequestRate >= 0) || policy.LoadWindow < 0 {
		return nil, newSettingsError("--busy-request-rate %v, --load-window %v: neither may be negative", policy.BusyRequestRate, policy.LoadWindow)
	}
	if delay := settings.Policy.SlowNodeDelay; delay < 0 {
		return nil, newSettingsError("--slow-node-delay %v may not be negative", delay)
	}
	for _, peer := range settings.Peers {
		if peer.Name != settings.Name {
			continue
		}
		if settings.AdvertisedAddress != "" && settings.AdvertisedAddress != peer.Address {
			return nil, newSettingsError("--advertise %q differs from %s=%s in --peers", settings.AdvertisedAddress, peer.Name, peer.Address)
		}
		settings.AdvertisedAddress = peer.Address
	}
	if settings.Policy.KeySource = rand.Reader; settings.Security != nil {
		settings.Policy.ListAuthorities = settings.Security.ListAuthorities
	}
	settings.Policy.ReadWallClock = time.Now
	var member *controller.Member
	return start(settings.Settings, assembly{
		role: RoleController,
		newProcess: func(d *Daemon, nonce uint64, h host.StrandHost) (_ host.Process, err error) {
			member, err = controller.New(controller.Config{
				Name: settings.Name, Zone: settings.Zone, Address: d.address, Peers: settings.Peers,
				FS: d.directory, Marker: d.marker, Nonce: nonce, Logger: d.settings.Logger, Policy: settings.Policy, Tuning: settings.Tuning,
			}, h)
			return member, err
		},
		newHandlers: func(d *Daemon) (http.Handler, *grpc.Server, error) {
			mux := d.newMux(func() error { return member.GetStats().CheckReady() })
			mux.Handle("GET /metrics", metrics.NewControllerHandler(newSampler(d, member.GetStats)))
			return mux, nil, nil
		},
	})
}
