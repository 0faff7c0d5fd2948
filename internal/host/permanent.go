package host

import "fmt"

// PermanentError is a failure that a restart with the same settings would repeat or make worse, such as a removal
// from the cluster. A service manager must not restart the process after it.
type PermanentError struct{ error }

// NewPermanentError formats a PermanentError as fmt.Errorf does.
func NewPermanentError(format string, arguments ...any) error {
	return PermanentError{fmt.Errorf(format, arguments...)}
}

func (e PermanentError) Unwrap() error { return e.error }
