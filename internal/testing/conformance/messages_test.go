package conformance

// The values of reply.Error.
const (
	errorUnknown         = "unknown"
	errorNotFound        = "not_found"
	errorConditionFailed = "condition_failed"
	errorLeaseHeld       = "lease_held"
	errorLeaseLost       = "lease_lost"
	errorHistoryLost     = "history_lost"
	errorFailed          = "failed"
)

// command is a line of the adapter's stdin, or a condition or an operation of a transaction.
type command struct {
	ID           uint64    `json:"id,omitempty"`
	Op           string    `json:"op,omitempty"`
	Client       string    `json:"client,omitempty"`
	TimeoutMs    int64     `json:"timeout_ms,omitempty"`
	Endpoints    []string  `json:"endpoints,omitempty"`
	TLSDirectory string    `json:"tls_directory,omitempty"`
	Handle       string    `json:"handle,omitempty"`
	Key          string    `json:"key,omitempty"`
	Value        string    `json:"value,omitempty"`
	IfVersion    uint64    `json:"if_version,omitempty"`
	IfAbsent     bool      `json:"if_absent,omitempty"`
	Token        uint64    `json:"token,omitempty"`
	Session      string    `json:"session,omitempty"`
	Conditions   []command `json:"conditions,omitempty"`
	Operations   []command `json:"operations,omitempty"`
	IsPrefix     bool      `json:"is_prefix,omitempty"`
	Holder       string    `json:"holder,omitempty"`
	TTLMs        int64     `json:"ttl_ms,omitempty"`
	Waits        bool      `json:"waits,omitempty"`
	Permits      uint32    `json:"permits,omitempty"`
	IsShared     bool      `json:"is_shared,omitempty"`
}

// reply is a line of the adapter's stdout. It is an event if Event is set.
type reply struct {
	ID              uint64   `json:"id,omitempty"`
	Event           string   `json:"event,omitempty"`
	Handle          string   `json:"handle,omitempty"`
	Type            string   `json:"type,omitempty"`
	Error           string   `json:"error,omitempty"`
	Message         string   `json:"message,omitempty"`
	Version         uint64   `json:"version,omitempty"`
	Token           uint64   `json:"token,omitempty"`
	Record          record   `json:"record,omitzero"`
	Records         []record `json:"records,omitempty"`
	FailedCondition uint32   `json:"failed_condition,omitempty"`
	RemainingMs     int64    `json:"remaining_ms,omitempty"`
}

type record struct {
	Key     string `json:"key,omitempty"`
	Value   string `json:"value,omitempty"`
	Version uint64 `json:"version,omitempty"`
	Token   uint64 `json:"token,omitempty"`
	Holder  string `json:"holder,omitempty"`
}
