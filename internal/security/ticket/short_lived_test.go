package ticket

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// maxFormerMemberAccess is the bound that docs/operations/security.md states.
const maxFormerMemberAccess = 15 * time.Minute

// exchangeShortLivedKeys is exchangeKeys at cluster version 5.
func exchangeShortLivedKeys(node, leader *Keyring, now time.Duration) {
	leader.Merge(node.Export(now), nil, now)
	leader.RotateIfDue(rand.Reader, true, nil, now)
	node.Merge(leader.Export(now), nil, now)
}

func TestShortLivedKeyOutlastsItsTicketsAndEndsWithinMinutes(t *testing.T) {
	var node, leader Keyring
	tickets := map[time.Duration][]byte{}
	for now := time.Duration(0); now < 40*time.Minute; now += 5 * time.Second {
		exchangeShortLivedKeys(&node, &leader, now)
		tickets[now] = issueTicket(&node)
		for issuedAt, sealed := range tickets {
			age, isValid := now-issuedAt, canOpen(&node, sealed)
			if age <= node.GetTicketLifetime() && !isValid || age > maxFormerMemberAccess && isValid {
				t.Fatalf("at %v, the ticket from %v has isValid %t", now, issuedAt, isValid)
			}
		}
	}
}

// A node that was paused returns its old keys, and a former member can have sent any key.
func TestReturnedOrPlantedKeyEndsWithinMinutes(t *testing.T) {
	for _, isShortLived := range []bool{false, true} {
		for _, age := range []time.Duration{0, time.Minute, time.Hour} {
			var node, leader, former Keyring
			planted := drawKey(rand.Reader, isShortLived)
			planted.AgeMs = uint64(age.Milliseconds())
			former.Merge([]*wire.ClusterKey{planted}, nil, 0)
			for now := time.Duration(0); now <= maxFormerMemberAccess; now += time.Second {
				node.Merge(former.Export(now), nil, now)
				exchangeShortLivedKeys(&node, &leader, now)
			}
			if node.findKey(issueTicket(&former)) != nil {
				t.Errorf("a key with isShortLived %t and the age %v is valid after %v", isShortLived, age, maxFormerMemberAccess)
			}
		}
	}
}

func TestUpgradeEndsTheLongLivedTicketsGradually(t *testing.T) {
	const ticketCount, upgradedAt = 2000, time.Hour
	var node, leader Keyring
	exchangeKeys(&node, &leader, 0)
	var tickets [][]byte
	for range ticketCount {
		tickets = append(tickets, issueTicket(&node))
	}
	previousCount := ticketCount
	for elapsed := time.Duration(0); elapsed <= maxFormerMemberAccess; elapsed += 10 * time.Second {
		exchangeShortLivedKeys(&node, &leader, upgradedAt+elapsed)
		validCount := 0
		for _, sealed := range tickets {
			if canOpen(&node, sealed) {
				validCount++
			}
		}
		if previousCount-validCount > ticketCount/20 {
			t.Fatalf("%d of %d tickets have ended in the 10 s before %v, expected at most 5%%", previousCount-validCount, ticketCount, elapsed)
		}
		previousCount = validCount
	}
	if previousCount > 0 {
		t.Errorf("%d tickets are valid %v after the upgrade, expected 0", previousCount, maxFormerMemberAccess)
	}
}

func TestRotationByANodeWithdrawsNoKey(t *testing.T) {
	var node Keyring
	node.Rotate(rand.Reader, true, [][]byte{[]byte("own"), []byte("of a peer")}, 0)
	sealed := issueTicket(&node)
	if node.Rotate(rand.Reader, true, [][]byte{[]byte("own")}, shortRotationInterval); !canOpen(&node, sealed) {
		t.Error("the ticket has ended at a node that does not trust its peer's authority")
	}
}
