package ticket

import (
	"bytes"
	"crypto/rand"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// exchangeKeys is one report of node, and its answer. Both processes trust authorities.
func exchangeKeys(node, leader *Keyring, now time.Duration, authorities ...[]byte) {
	leader.Merge(node.Export(now), authorities, now)
	leader.RotateIfDue(rand.Reader, false, authorities, now)
	node.Merge(leader.Export(now), authorities, now)
}

func issueTicket(r *Keyring) []byte {
	sealed, _ := r.Issue(rand.Reader, []byte("claims"), time.UnixMilli(7))
	return sealed
}

func canOpen(r *Keyring, sealed []byte) bool {
	_, isValid := r.Open(sealed)
	return isValid
}

func TestAnotherNodeOpensOnlyTheUnchangedTicket(t *testing.T) {
	var leader, issuer, other, foreign Keyring
	exchangeKeys(&issuer, &leader, 0)
	exchangeKeys(&other, &leader, 0)
	exchangeKeys(&foreign, &Keyring{}, 0)
	sealed, secret := issuer.Issue(rand.Reader, []byte("claims"), time.UnixMilli(7))
	content, _ := other.Open(sealed)
	if !bytes.Equal(content.Secret, secret) || string(content.Claims) != "claims" || content.ExpiresAt.UnixMilli() != 7 {
		t.Errorf("Open returned %+v, expected the secret %x, the claims and the expiry", content, secret)
	}
	if canOpen(&foreign, sealed) || canOpen(nil, sealed) || bytes.Contains(sealed, secret) {
		t.Error("the ticket can be read without its cluster's key")
	}
	for index := range sealed {
		changed := bytes.Clone(sealed)
		changed[index] ^= 1
		if canOpen(&other, changed) || canOpen(&other, sealed[:index]) {
			t.Errorf("a ticket that is changed or cut at byte %d is valid", index)
		}
	}
}

func TestTicketOutlivesRotationsAndLeadersButNotItsKey(t *testing.T) {
	var issuer, other Keyring
	tickets := map[time.Duration][]byte{}
	for now := time.Duration(0); now < 100*time.Hour; now += time.Hour {
		var leader Keyring
		if now == 5*time.Hour || now == 50*time.Hour {
			exchangeKeys(&Keyring{}, &leader, now) // Only a restarted node reports in time.
		}
		exchangeKeys(&issuer, &leader, now)
		tickets[now] = issueTicket(&issuer)
		if now > 0 && !canOpen(&other, tickets[now]) {
			t.Fatalf("at %v, a node seals with a key that another has yet to receive", now)
		}
		exchangeKeys(&other, &leader, now)
		for issuedAt, sealed := range tickets {
			age, isValid := now-issuedAt, canOpen(&other, sealed)
			if age <= MaxLifetime && !isValid || age > maxKeyAge && isValid {
				t.Fatalf("at %v, the ticket from %v has isValid %v", now, issuedAt, isValid)
			}
		}
	}
}

func TestRemovalOfAnAuthorityWithdrawsTheKeysThatItsMembersKnew(t *testing.T) {
	first, second := []byte("first"), []byte("second")
	for _, remaining := range [][]byte{first, second} {
		var node, withdrawn Keyring
		exchangeKeys(&node, &Keyring{}, time.Second, first)
		early := issueTicket(&node)
		exchangeKeys(&node, &Keyring{}, time.Minute, first, second)
		var leader Keyring
		exchangeKeys(&node, &leader, time.Hour, remaining)
		exchangeKeys(&withdrawn, &leader, time.Hour+withdrawalDelay/2, remaining)
		if !canOpen(&node, early) {
			t.Fatal("the ticket has ended before withdrawalDelay")
		}
		exchangeKeys(&node, &leader, time.Hour+withdrawalDelay, remaining)
		node.Merge(withdrawn.Export(time.Hour), [][]byte{remaining}, time.Hour+withdrawalDelay) // A delayed message
		current := issueTicket(&node)
		exchangeKeys(&node, &Keyring{}, 2*time.Hour, remaining)
		if canOpen(&node, early) || canOpen(&node, issueTicket(&withdrawn)) || canOpen(&withdrawn, current) || !canOpen(&node, current) {
			t.Errorf("with only the %s authority, a former member shares a key with the node, or the new ticket has ended", remaining)
		}
	}
}

func TestTicketOutlivesTheEndOfALongOutageOfTheController(t *testing.T) {
	const outageEnd = 30 * time.Hour
	var node, leader Keyring
	exchangeKeys(&node, &Keyring{}, 0)
	sealed := issueTicket(&node) // The node seals with this key until outageEnd.
	for elapsed := time.Duration(0); elapsed <= 2*MaxLifetime; elapsed += time.Hour {
		exchangeKeys(&node, &leader, outageEnd+elapsed)
		if isValid := canOpen(&node, sealed); isValid != (elapsed <= MaxLifetime) {
			t.Errorf("isValid is %t at %v after the outage", isValid, elapsed)
		}
	}
}

func TestForgedKeyIsWithdrawnWithItsAuthority(t *testing.T) {
	removed, remaining := []byte("removed"), []byte("remaining")
	both := [][]byte{removed, remaining}
	listBoth := func() [][]byte { return both }
	// Only the process that the former member reaches still trusts it.
	paths := map[string]func(forged []*wire.ClusterKey, node, leader *Keyring){
		"to the leader": func(forged []*wire.ClusterKey, _, leader *Keyring) { leader.Merge(forged, both, time.Minute) },
		"to the node":   func(forged []*wire.ClusterKey, node, _ *Keyring) { node.Merge(forged, both, time.Minute) },
		"through a relay to the node": func(forged []*wire.ClusterKey, node, _ *Keyring) {
			envelope := &wire.Envelope{MapUpdate: &wire.MapUpdate{ClusterKeys: forged}}
			MarkRelayed(envelope, listBoth)
			node.Merge(envelope.MapUpdate.ClusterKeys, both[1:], time.Minute)
		},
		"through a relay to the leader": func(forged []*wire.ClusterKey, _, leader *Keyring) {
			envelope := &wire.Envelope{Report: &wire.Report{ClusterKeys: forged}}
			MarkRelayed(envelope, listBoth)
			leader.Merge(forged, envelope.Report.Authorities, time.Minute)
		},
	}
	for path, send := range paths {
		for _, claimed := range [][][]byte{nil, {remaining}, {removed}, both, {remaining, remaining, remaining}, {[]byte("unknown")}} {
			var node, leader, former Keyring
			exchangeKeys(&node, &leader, time.Second, both...)
			forged := []*wire.ClusterKey{{Secret: readRandom(rand.Reader, secretBytes), Authorities: claimed}}
			former.Merge(forged, nil, time.Minute)
			send(forged, &node, &leader)
			for _, elapsed := range []time.Duration{0, withdrawalDelay} {
				exchangeKeys(&node, &leader, time.Minute+elapsed, remaining)
			}
			if canOpen(&node, issueTicket(&former)) || !canOpen(&node, issueTicket(&leader)) {
				t.Errorf("a key that claims %q and is sent %s is valid, or the leader's is not", claimed, path)
			}
		}
	}
}

func TestForgedKeyExpires(t *testing.T) {
	var node, leader, former Keyring
	former.RotateIfDue(rand.Reader, false, nil, 0)
	leader.Merge(former.Export(0), nil, 0)
	for now := time.Duration(0); now <= maxKeyAge; now += time.Hour {
		exchangeKeys(&node, &leader, now)
	}
	if canOpen(&node, issueTicket(&former)) {
		t.Errorf("a member's key is valid %v after its last message", maxKeyAge)
	}
}

func TestNewAuthorityEndsNoTicket(t *testing.T) {
	first, second := []byte("first"), []byte("second")
	var early, late, leader Keyring
	exchangeKeys(&late, &leader, 0, first)
	for now := time.Duration(0); now < 3*maxKeyAge; now += time.Hour {
		sealed := issueTicket(&late)
		exchangeKeys(&early, &leader, now, first, second)
		leader.Merge(late.Export(now), [][]byte{first, second}, now)
		late.Merge(leader.Export(now), [][]byte{first}, now)
		if !canOpen(&early, sealed) || !canOpen(&late, sealed) {
			t.Fatalf("at %v, a ticket has ended while only one node trusts the second authority", now)
		}
	}
}

func FuzzOpen(f *testing.F) {
	var keys Keyring
	keys.RotateIfDue(bytes.NewReader(make([]byte, secretBytes)), false, nil, 0)
	valid, _ := keys.Issue(bytes.NewReader(make([]byte, secretBytes+nonceBytes)), nil, time.UnixMilli(1))
	f.Add(valid)
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if isValid := canOpen(&keys, sealed); isValid != bytes.Equal(sealed, valid) {
			t.Errorf("Open(%x): isValid %v", sealed, isValid)
		}
	})
}
