package node

import (
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestDelayedDoubtChangeDoesNotRestoreALostDoubt(t *testing.T) {
	const initial, lost, present = 10, 30, 20
	n := &Node{doubt: initial}
	n.applyDoubtChange(&wire.DoubtChange{ReportedDoubt: initial, Doubt: present})
	n.applyDoubtChange(&wire.DoubtChange{ReportedDoubt: initial, Doubt: lost})
	if n.doubt != present || !n.controller.isReportDue {
		t.Errorf("doubt %d and isReportDue %t, expected %d and a report", n.doubt, n.controller.isReportDue, present)
	}
}
