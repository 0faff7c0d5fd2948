package reactor

// SetClientOutage starts or ends a fault for tests. While it lasts, the server closes every client's connection and session.
func (s *Server) SetClientOutage(isActive bool) {
	s.mutex.Lock()
	s.hasClientOutage.Store(isActive)
	var clients []*connection
	for _, accepted := range s.connections {
		if isActive && !accepted.isMember {
			clients = append(clients, accepted)
		}
	}
	s.mutex.Unlock()
	if isActive {
		s.endSessions()
	}
	for _, client := range clients {
		client.conn.Close()
	}
}
