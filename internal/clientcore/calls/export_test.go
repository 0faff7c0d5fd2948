package calls

// ClearLastError lets a test see whether the call is delayed again.
func (c *Call) ClearLastError() { c.lastError = nil }

// HasOwnLastError reports whether the call has been delayed since ClearLastError.
func (c *Call) HasOwnLastError() bool { return c.lastError != nil }
