package api

import "time"

// MaxPause bounds the effect of a response's retry_after_ms.
const MaxPause = 3 * time.Second

// GetPause returns retry_after_ms, up to MaxPause.
func (r *Response) GetPause() time.Duration {
	return min(time.Duration(r.GetRetryAfterMs())*time.Millisecond, MaxPause)
}

// IsFromBusyNode reports whether the response limits its client, by a window or a pause.
func (r *Response) IsFromBusyNode() bool {
	return r.Window != 0 || len(r.Windows) != 0 || r.RetryAfterMs != 0
}
