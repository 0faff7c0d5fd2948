package fsm

// SetUnverifiedRevision tells the machine that committed commands after revision may have been lost.
func (m *Machine) SetUnverifiedRevision(revision uint64) { m.UnverifiedRevision = revision }
