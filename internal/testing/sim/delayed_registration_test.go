//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// delayRegistrationAcrossRollback starts m, and delays the grant of its incarnation until the controller has lost it.
// isRepetitionDelayed also delays its repeated Registers, so that the grant arrives before any new challenge.
func (s *simulation) delayRegistrationAcrossRollback(m *machine, isRepetitionDelayed bool) {
	const delay = 4 * time.Second
	s.backUpControllers()
	isGranted := false
	s.observer.onMessage = func(to *machine, envelope *wire.Envelope) {
		if to == m && envelope.RegisterReply.GetIncarnation() != 0 && !isGranted {
			isGranted = true
			for _, member := range s.controllers {
				s.cutLink(&member.endpoint, &m.endpoint, delay)
				if isRepetitionDelayed {
					s.cutLink(&m.endpoint, &member.endpoint, delay)
				}
			}
		}
	}
	m.start()
	s.require(s.runUntil(maxOutage, func() bool { return isGranted }), "%s got no incarnation", m.name)
	s.rollBackControllers(s.controllers, false)
	p := m.process
	s.runFor(2 * delay)
	s.require(m.process == p, "%s has exited, expected that its only process keeps running", m.name)
	s.endRollbacks()
}

func TestRegistrationThatOutlastsARollbackDoesNotStopTheNode(t *testing.T) {
	for name, isRepetitionDelayed := range map[string]bool{"delayed reply": false, "delayed reply and repetition": true} {
		t.Run(name+" in a restart", func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				_, restarted, _ := s.startThreeNodes()
				restarted.kill(indefinitely)
				s.delayRegistrationAcrossRollback(restarted, isRepetitionDelayed)
			})
		})
		t.Run(name+" in a first start", func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				s.startThreeNodes()
				s.delayRegistrationAcrossRollback(s.addMachine(false), isRepetitionDelayed)
			})
		})
	}
}
