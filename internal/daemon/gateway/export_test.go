package gateway

// SetWatchCount makes g behave as if it had watchCount open watches.
func (g *Gateway) SetWatchCount(watchCount int64) { g.service.watchCount.Store(watchCount) }
