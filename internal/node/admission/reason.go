package admission

import "time"

// Reason tells why a request is rejected.
type Reason uint8

// The reasons. Reason.GetMessage describes each.
const (
	ReasonNone Reason = iota
	ReasonExpired
	ReasonQueueDelay
	ReasonConnectionRequests
	ReasonConnectionBytes
	ReasonConnectionWaiting
	ReasonTenantRequests
	ReasonTenantBytes
	ReasonTenantWaiting
	ReasonNodeQueue
	ReasonPartitionQueue
	ReasonCommitDelay
	ReasonCatchUp
	ReasonLogSpace
	// ReasonBuffers is decided by the transports, before a request is decoded.
	ReasonBuffers
	ReasonCount
)

var reasonTexts = [ReasonCount]struct{ label, message string }{
	ReasonNone:               {"none", ""},
	ReasonExpired:            {"expired", "the node's queue delay exceeds the request's timeout"},
	ReasonQueueDelay:         {"queue_delay", "the node lacks CPU time"},
	ReasonConnectionRequests: {"connection_requests", "the connection has reached its share of --max-client-requests"},
	ReasonConnectionBytes:    {"connection_bytes", "the connection has reached its share of --max-client-bytes"},
	ReasonConnectionWaiting:  {"connection_waiting", "the connection has reached its share of --max-client-waiting"},
	ReasonTenantRequests:     {"tenant_requests", "the identity has reached --max-client-requests"},
	ReasonTenantBytes:        {"tenant_bytes", "the identity has reached --max-client-bytes"},
	ReasonTenantWaiting:      {"tenant_waiting", "the identity has reached --max-client-waiting"},
	ReasonNodeQueue:          {"node_queue", "the node has too many unfinished requests"},
	ReasonPartitionQueue:     {"partition_queue", "the partition has too many unfinished requests"},
	ReasonCommitDelay:        {"commit_delay", "the partition's disks are behind its writes"},
	ReasonCatchUp:            {"catch_up", "the partition limits its writes until a new copy has caught up"},
	ReasonLogSpace:           {"log_space", "the node lacks disk space until snapshots have shortened its log"},
	ReasonBuffers:            {"buffers", "the node has no buffer for the request or its response"},
}

// String returns the reason's label in metrics.
func (r Reason) String() string { return reasonTexts[r].label }

// GetMessage returns the text for the client.
func (r Reason) GetMessage() string { return reasonTexts[r].message }

// Rejection is the result of an admission decision. Its zero value admits the request.
type Rejection struct {
	Reason     Reason
	RetryAfter time.Duration
}
