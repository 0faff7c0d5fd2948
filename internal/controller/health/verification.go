package health

// HasAwaitedReports reports whether each node that runs and reaches the controller has had the time to report.
func (h *View) HasAwaitedReports() bool {
	return h.clock.Now()-h.ListeningSince >= h.policy.SilenceTimeout
}
