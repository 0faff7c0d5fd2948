package controller

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// Peer is a controller member as the operator names it.
type Peer struct {
	Name    string
	Address string
}

// Config configures a Member.
type Config struct {
	Name, Zone string
	// Address is the address that other processes dial. An entry for Name in Peers takes precedence.
	Address string
	// Peers are the members that a bootstrap creates, and from which an empty data directory learns its cluster.
	// Later changes of the group do not depend on it. Empty means a group of this member alone.
	Peers  []Peer
	FS     vfs.FS
	Marker restartmarker.Marker
	// Nonce is a random number, new for each start. It is the member's only source of randomness.
	Nonce  uint64
	Logger *slog.Logger
	Policy fsm.Policy
	Tuning Tuning
}

// Tuning holds sizes that tests lower. A zero field selects the default.
type Tuning struct {
	// A snapshot is written when the entries applied since the last one reach SnapshotEntryCount or SnapshotBytes.
	SnapshotEntryCount int
	SnapshotBytes      int
	// SegmentBytes is the maximum size of a log segment.
	SegmentBytes int64
	// MigrationDelay is the time for which a member with a data directory below ids.MinClusterVersion first listens for
	// processes of an earlier release. The default spans two reports of each node.
	MigrationDelay time.Duration
}

// ParsePeers parses a list of the form "c1=host:port,c2=host:port".
func ParsePeers(list string) ([]Peer, error) {
	if list == "" {
		return nil, nil
	}
	var peers []Peer
	for item := range strings.SplitSeq(list, ",") {
		name, address, hasSeparator := strings.Cut(strings.TrimSpace(item), "=")
		if !hasSeparator {
			return nil, fmt.Errorf("peer %q: expected ID=host:port", item)
		}
		peer := Peer{Name: name, Address: address}
		if err := peer.Validate(); err != nil {
			return nil, err
		}
		peers = append(peers, peer)
	}
	return peers, checkDistinct(peers)
}

// Validate returns an error unless p has a valid name and an address of the form host:port.
func (p Peer) Validate() error {
	if !ids.IsValidName(p.Name) {
		return fmt.Errorf("controller ID %q: expected %s", p.Name, ids.NameRule)
	}
	if !ids.IsValidAddress(p.Address) {
		return fmt.Errorf("address %q of controller %q: expected host:port", p.Address, p.Name)
	}
	return nil
}

func checkDistinct(peers []Peer) error {
	for index, peer := range peers {
		for _, earlier := range peers[:index] {
			if earlier.Name == peer.Name || earlier.Address == peer.Address {
				return fmt.Errorf("peers %s=%s and %s=%s have the same ID or address", earlier.Name, earlier.Address, peer.Name, peer.Address)
			}
		}
	}
	return nil
}

// normalize returns c with its defaults filled in and its peers sorted by name.
func (c Config) normalize() (Config, error) {
	if len(c.Peers) == 0 {
		c.Peers = []Peer{{Name: c.Name, Address: c.Address}}
	}
	c.Peers = slices.SortedFunc(slices.Values(c.Peers), func(a, b Peer) int { return cmp.Compare(a.Name, b.Name) })
	for _, peer := range c.Peers {
		if peer.Name == c.Name {
			c.Address = peer.Address
		}
	}
	if c.Name == "" || c.Address == "" {
		return c, errors.New("a controller member needs an ID and an address")
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.Tuning.SnapshotEntryCount = cmp.Or(c.Tuning.SnapshotEntryCount, 2048)
	c.Tuning.SnapshotBytes = cmp.Or(c.Tuning.SnapshotBytes, 8<<20)
	c.Tuning.SegmentBytes = cmp.Or(c.Tuning.SegmentBytes, 4<<20)
	c.Tuning.MigrationDelay = cmp.Or(c.Tuning.MigrationDelay, 2500*time.Millisecond)
	return c, checkDistinct(c.Peers)
}

// listOtherAddresses returns the addresses of the configured peers, without the member's own.
func (c Config) listOtherAddresses() []string {
	var addresses []string
	for _, peer := range c.Peers {
		if peer.Address != c.Address {
			addresses = append(addresses, peer.Address)
		}
	}
	return addresses
}
