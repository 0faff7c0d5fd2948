package session

import "time"

// minUnusedDuration is the time without a response after which a connection may be closed.
const minUnusedDuration = 2 * time.Second

// TakeUnusedAddresses returns the connected nodes that owe no response and own no partition that the session has
// used. The host closes their connections without reporting a link failure. Otherwise each handover would add one.
func (s *Session) TakeUnusedAddresses() (addresses []string) {
	now := s.host.Now()
	if s.routes == nil || s.config.ForwardsAll || now < s.unusedCheckAt {
		return nil
	}
	s.unusedCheckAt = now + minUnusedDuration
	isUsed := map[*peer]bool{}
	if s.lookup.callID != 0 {
		isUsed[s.lookup.target] = true
	}
	s.attempts.visit(func(call *Call) { isUsed[call.target] = true })
	for _, route := range s.routes.List() {
		if route.seenVersion != 0 || route.calls.count > 0 {
			isUsed[route.members[0]] = true
		}
	}
	for _, p := range s.contacts {
		if p.isConnected() && !isUsed[p] && now-p.heardAt >= minUnusedDuration {
			p.heardAt, p.hasLink = 0, false
			addresses = append(addresses, p.address)
		}
	}
	return addresses
}
