package transport

import "time"

// SetUserTimeout replaces Dialer.UserTimeout.
func (c *Conn) SetUserTimeout(userTimeout time.Duration) { SetUserTimeout(c.socket.Conn, userTimeout) }
