package etcdapi

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// reportedCodes holds the codes that a unary call can have.
var reportedCodes = [...]codes.Code{
	codes.OK, codes.InvalidArgument, codes.NotFound, codes.PermissionDenied, codes.ResourceExhausted, codes.FailedPrecondition,
	codes.OutOfRange, codes.Unimplemented, codes.Unavailable,
}

type counters struct {
	callCounts [codes.Unauthenticated + 1]atomic.Uint64
	watchCount atomic.Int64
	eventCount atomic.Uint64
}

func (c *counters) countCall(err error) { c.callCounts[status.Code(err)].Add(1) }

// Stats describes a Server at one moment.
type Stats struct {
	// CallCounts counts the unary calls that have ended, by the name of their gRPC code.
	CallCounts map[string]uint64
	// WatchCount is the number of open watches, and EventCount that of the events sent to all watches so far.
	WatchCount, EventCount uint64
}

// GetStats returns the present Stats.
func (s *Server) GetStats() *Stats {
	c := &s.counters
	stats := &Stats{CallCounts: map[string]uint64{}, WatchCount: uint64(c.watchCount.Load()), EventCount: c.eventCount.Load()}
	for _, code := range reportedCodes {
		stats.CallCounts[code.String()] = c.callCounts[code].Load()
	}
	return stats
}
