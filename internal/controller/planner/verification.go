package planner

// skipLostRevisions proposes an empty command while a node knows a higher revision, since it would ignore each record up to that one.
func (l *Planner) skipLostRevisions() {
	if l.UnverifiedRevision != 0 && l.Revision < l.health.ReportedRevision {
		l.Proposer.GetCommand()
	}
}
