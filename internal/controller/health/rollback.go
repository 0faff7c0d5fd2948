package health

import (
	"maps"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// ForgetSilentUnregisteredNodes removes the addresses that no longer report from UnregisteredAt.
func (h *View) ForgetSilentUnregisteredNodes() {
	maps.DeleteFunc(h.UnregisteredAt, func(_ string, reportedAt time.Duration) bool {
		return h.clock.Now()-max(reportedAt, h.ListeningSince) > h.policy.SilenceTimeout
	})
}

// DetectLostRevisions compares report with the registry, which need not have its node or its incarnation.
func (h *View) DetectLostRevisions(address string, report *wire.Report) {
	if n := h.FindNode(report.Node); n == nil {
		h.UnregisteredAt[strings.Clone(address)] = h.clock.Now()
	} else if report.Incarnation > n.Info.Incarnation {
		h.GetHealth(n).HasLostRegistration, h.GetHealth(n).discardedReportAt = true, h.clock.Now()
	}
	h.ReportedRevision = max(h.ReportedRevision, report.KnownRevision, report.Incarnation)
	for _, copyReport := range report.Copies {
		h.ReportedRevision = max(h.ReportedRevision, copyReport.InfoRevision)
	}
}
