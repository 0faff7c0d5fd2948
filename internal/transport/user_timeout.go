package transport

import "time"

// SetUserTimeout replaces Dialer.UserTimeout, or gives an accepted connection its equivalent.
func (c *Conn) SetUserTimeout(userTimeout time.Duration) { c.socket.setUserTimeout(userTimeout) }
