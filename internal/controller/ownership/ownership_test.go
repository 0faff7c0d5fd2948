package ownership

import (
	"testing"

	"github.com/epochkv/epochkv/internal/controller/health"
)

type nodeState int

const (
	up nodeState = iota
	silent
	stalled
	slow
	stopping
	draining
	nodeStateCount
)

const spare = 3

// world is the truth about three members and a spare node.
type world struct {
	states [4]nodeState
	isCut  [4][4]bool
}

func (w *world) canLead(n int) bool { return w.states[n] != silent && w.states[n] != stalled }

// countCopies returns the number of members, owner included, that store the entries of owner.
func (w *world) countCopies(owner int) (count int) {
	for n := range spare {
		if w.states[n] != stalled && w.states[owner] != stalled && !w.isCut[owner][n] {
			count++
		}
	}
	return count
}

func (w *world) canReplace(owner int) bool {
	return w.canLead(owner) && !w.isCut[owner][spare] && (w.states[spare] == up || w.states[spare] == slow)
}

func (w *world) canSucceed(n int) bool { return w.canLead(n) && w.countCopies(n) >= 2 }

func (w *world) canHaveThreeCopies(owner int) bool {
	return w.countCopies(owner) == 3 || w.countCopies(owner) == 2 && w.canReplace(owner)
}

// observe returns what the reports show if owner owns the partition. The member at index i is (owner+i)%3.
func (w *world) observe(owner int) (s Situation) {
	for index := range s.Members {
		n, a, b := (owner+index)%3, (owner+index+1)%3, (owner+index+2)%3
		s.Members[index] = Member{
			IsStalled: w.states[n] == stalled, IsStopping: w.states[n] == stopping, IsSlow: w.states[n] == slow,
			IsDraining: w.states[n] == draining, CanReplace: w.canReplace(n), CanSucceed: w.canSucceed(n),
		}
		switch {
		case w.states[a] == silent && w.states[b] == silent:
			s.Links[index] = health.LinkUnknown
		case w.isCut[a][b]:
			s.Links[index] = health.LinkDown
		default:
			s.Links[index] = health.LinkUp
		}
	}
	return s
}

// forEachWorld tries all 82,944 combinations of the states of four nodes and six links.
func forEachWorld(visit func(*world)) {
	for number := range 1 << 6 * int(nodeStateCount*nodeStateCount*nodeStateCount*nodeStateCount) {
		var w world
		for a := range w.states {
			w.states[a], number = nodeState(number)%nodeStateCount, number/int(nodeStateCount)
			for b := range a {
				w.isCut[a][b], w.isCut[b][a], number = number%2 == 1, number%2 == 1, number/2
			}
		}
		visit(&w)
	}
}

func (w *world) listResults() (owners []int) {
	s := w.observe(0)
	if owners, _ = s.Choose(); owners == nil {
		return []int{0}
	}
	return owners
}

func TestEveryWorldNeedsAtMostOneChange(t *testing.T) {
	forEachWorld(func(w *world) {
		for _, owner := range w.listResults() {
			s := w.observe(owner)
			if successors, ended := s.Choose(); successors != nil {
				t.Fatalf("%+v: the chosen owner %d has the defect %b, expected no further change", w, owner, ended)
			}
		}
	})
}

func TestChosenOwnerIsAsGoodAsAnyFeasibleOne(t *testing.T) {
	forEachWorld(func(w *world) {
		if s := w.observe(0); s.Links[1] == health.LinkUnknown || s.Links[2] == health.LinkUnknown {
			return // No report shows the truth about the owner.
		}
		for _, owner := range w.listResults() {
			for other := range spare {
				switch {
				case !w.canSucceed(other) || w.states[other] == stopping:
				case w.countCopies(owner) < 2:
					t.Fatalf("%+v: owner %d has no quorum, although %d has one", w, owner, other)
				case w.states[owner] == stalled || w.states[owner] == stopping:
					t.Fatalf("%+v: owner %d stays, although %d can succeed it", w, owner, other)
				case w.canHaveThreeCopies(other) && w.countCopies(owner) >= 2 && !w.canHaveThreeCopies(owner):
					t.Fatalf("%+v: owner %d cannot get a third copy, although %d can", w, owner, other)
				case w.states[owner] == slow && w.states[other] == up && w.canHaveThreeCopies(other):
					t.Fatalf("%+v: the slow owner %d stays, although %d is fast", w, owner, other)
				}
			}
		}
	})
}

func TestOwnerWithThreeCopiesAndNoFaultStays(t *testing.T) {
	forEachWorld(func(w *world) {
		isDraining := w.states[1] == draining || w.states[2] == draining
		if owners := w.listResults(); w.states[0] == up && w.canHaveThreeCopies(0) && !isDraining && owners[0] != 0 {
			t.Fatalf("%+v: the successors are %v, expected none", w, owners)
		}
	})
}
