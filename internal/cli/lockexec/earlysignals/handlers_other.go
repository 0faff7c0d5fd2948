//go:build !linux || !(amd64 || arm64)

package earlysignals

import "os"

// HasRemovedHandlers is false on this platform.
func HasRemovedHandlers() bool { return false }

// RestoreHandlers does nothing on this platform.
func RestoreHandlers([]os.Signal) {}
