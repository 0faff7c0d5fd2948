//go:build !race

package sim

import (
	"cmp"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestServiceResumesAfterRandomFaultsUnderUnrestrictedLoad(t *testing.T) {
	t.Parallel()
	issue := xfail.MarkIntermittent(t)
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seedCount, 100); seed++ {
		var drawn *config
		err := Run(Scenario{run: func(s *simulation) {
			s.isUnrestricted, drawn = true, &s.config
			runRandom(s)
		}}, seed, nil).Err
		switch {
		case err == nil:
		case strings.Contains(err.Error(), "no progress") && drawn.nodeTuning.AppendBytes <= 128:
			issue.Errorf("seed %d failed %v", seed, err)
		default:
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

func TestDelayedNodeHandsOverUnderTheDefaultPolicy(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) { s.delayNodeUnderFleet(fsm.Policy{}) })
}

func TestStarvedNodeHandsOverUnderTheDefaultPolicy(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) { s.starveNode(fsm.Policy{}) }}, cmp.Or(*seedCount, 1))
}
