package kv

// At the quota, renewals and idempotency keys may still add 1/reserveDivisor of the data, and at least minReserveBytes.
const (
	reserveDivisor  = 16
	minReserveBytes = 1 << 20
)

// reserve bounds that growth. The owner logs it, so that no later owner gets another. The state hash omits it,
// because the children of a split divide it at whichever index their copies fork.
type reserve struct {
	// end is the LiveBytes up to which Evaluator.hasReserve holds. It is 0 below the quota.
	end int64
	// isLogged is set if the last effectReserve that the copy wrote or applied had an end.
	isLogged bool
}

func (s *Store) getLargestReserveEnd() int64 {
	return s.LiveBytes() + max(s.LiveBytes()/reserveDivisor, minReserveBytes)
}

func (s *Store) getRemainingReserve() int64 {
	if s.IsSplitting() {
		return s.split.reserveBytes
	}
	return s.reserve.end - s.LiveBytes()
}

// SetMayGrow starts the reserve when mayGrow becomes false, and ends it when it becomes true.
func (s *Store) SetMayGrow(mayGrow bool) {
	if mayGrow {
		s.reserve.end = 0
	} else if s.reserve.end == 0 {
		s.reserve.end = s.getLargestReserveEnd()
	}
}

// hasReserve reports whether a renewal may enlarge its value, and a request may store its idempotency key.
func (e *Evaluator) hasReserve() bool { return e.mayGrow || e.store.LiveBytes() < e.store.reserve.end }

// writeReserve adds the start or the end of the reserve to the entry, if the log lacks it.
func (e *Evaluator) writeReserve() {
	if r := &e.store.reserve; r.isLogged != (r.end != 0) {
		e.entry, r.isLogged = appendArgumentEffect(e.entry, effectReserve, uint64(r.end)), r.end != 0
	}
}

// applyReserve takes the end from an entry or a snapshot, which can be an ancestor's. An owner has a newer one.
func (s *Store) applyReserve(end uint64) {
	if s.evaluator == nil {
		s.reserve = reserve{end: int64(min(end, uint64(s.getLargestReserveEnd()))), isLogged: end != 0}
	}
}
