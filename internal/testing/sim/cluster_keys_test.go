//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/security/ticket"
)

func TestFormerMembersKeyEndsWithinMinutesAndCostsNoLease(t *testing.T) {
	const workerCount, accessBound = 6, 15 * time.Minute
	for name, stopsController := range map[string]bool{"with a leader": false, "without a controller": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runSeeds(t, Scenario{run: func(s *simulation) {
				p := s.startPeak(peakOptions{slowdown: 1, nodesPerZone: 2, partitionCount: 2, workerCount: workerCount}, zoneCount, zoneCount)
				p.startLoad(time.Second, 0)
				p.enableCosts(1)
				var stolenKeys ticket.Keyring
				first := s.nodes[0].process
				stolenKeys.Merge(first.sessions.keys.Export(first.Now()), nil, 0)
				forged, _ := stolenKeys.Issue(s.newRandomBytes(), nil, s.readWallClock().Add(ticket.MaxLifetime))
				_, isValid := first.sessions.keys.Open(forged)
				s.require(isValid, "the forged ticket is invalid at the start")
				for _, m := range s.controllers {
					if stopsController {
						m.pause(accessBound, false)
					}
				}
				s.runFor(accessBound)
				current := first.sessions.issueTicket()
				for _, m := range s.nodes {
					_, acceptsForged := m.process.sessions.keys.Open(forged)
					_, acceptsCurrent := m.process.sessions.keys.Open(current.Sealed)
					s.require(!acceptsForged && acceptsCurrent, "%s has acceptsForged %t and acceptsCurrent %t", m.name, acceptsForged, acceptsCurrent)
				}
				s.runFor(time.Minute)
				handshakeCount := p.counters.getIncreases(p.countersAtStart, "handshake.")["completed"]
				p.finishLoad(s.now)
				s.require(p.lossCount == 0 && handshakeCount <= 3*workerCount,
					"%d leases were lost, with %d handshakes, expected 0 and at most %d", p.lossCount, handshakeCount, 3*workerCount)
			}}, 1)
		})
	}
}
