package sim

import "time"

const (
	// A stream that has carried an item within busyStreamInterval repairs a loss in fastRecoveryTime, because the
	// acknowledgement of a later segment reveals it. Any other loss takes a retransmission timeout.
	busyStreamInterval = 20 * time.Millisecond
	fastRecoveryTime   = 10 * time.Millisecond
)

// site is a zone, or the location of the clients. All links from one site to another share a sitePath, so a fault
// needs no state for each client. An endpoint must have its site before its first link.
type site struct {
	paths map[*site]*sitePath
}

type sitePath struct {
	delay time.Duration
	fault pathFault
}

// pathFault is the zero value on a healthy path.
type pathFault struct {
	extraDelay      time.Duration
	lossProbability float64
	isCut           bool
}

// newSites returns count sites with round trips of 1 to 2 ms between them.
func (s *simulation) newSites(count int) (sites []*site) {
	for range count {
		added := &site{paths: map[*site]*sitePath{}}
		for _, other := range sites {
			delay := s.drawDuration(time.Millisecond, 2*time.Millisecond) / 2
			added.paths[other], other.paths[added] = &sitePath{delay: delay}, &sitePath{delay: delay}
		}
		sites = append(sites, added)
	}
	return sites
}

// getPath returns nil within a site, or if either site is nil.
func (t *site) getPath(to *site) *sitePath {
	if t == nil {
		return nil
	}
	return t.paths[to]
}

// setFault replaces the fault of both directions between t and each of others.
func (t *site) setFault(fault pathFault, others ...*site) {
	for _, other := range others {
		if other != t {
			t.paths[other].fault, other.paths[t].fault = fault, fault
		}
	}
}

func (s *simulation) getPathFault(l *link) pathFault {
	if l.path == nil || s.isHealed {
		return pathFault{}
	}
	return l.path.fault
}

// drawRecoveryTime returns the time that TCP needs to repair the losses of the next item of target.
func (s *simulation) drawRecoveryTime(l *link, target *stream) (recoveryTime time.Duration) {
	probability, timeout := s.getPathFault(l).lossProbability, minRetransmissionTimeout
	for ; s.drawBool(probability); timeout *= 2 {
		if recoveryTime == 0 && s.now-target.lastArrival < busyStreamInterval {
			recoveryTime, timeout = fastRecoveryTime, timeout/2
		} else {
			recoveryTime += timeout
		}
	}
	return recoveryTime
}
