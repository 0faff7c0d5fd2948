package cli

import (
	"errors"
	"fmt"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/snapshot"
	"github.com/epochkv/epochkv/internal/storage/wal"
)

// Exit statuses.
const (
	exitSuccess         = 0
	exitNotApplied      = 1
	exitUsage           = 2
	exitConditionFailed = 3
	exitNotFound        = 4
	exitUnknown         = 5
	// exitPermanent tells a service manager not to restart a server.
	exitPermanent = 6
)

// errAlreadyReported fails a command without a further message.
var errAlreadyReported = errors.New("the failure is already reported")

type exitError struct {
	error
	status int
}

func (e exitError) Unwrap() error { return e.error }

// withExitStatus returns err with the exit status that it causes.
func withExitStatus(status int, err error) error { return exitError{err, status} }

// newUsageError returns an error that causes exitUsage.
func newUsageError(format string, arguments ...any) error {
	return withExitStatus(exitUsage, fmt.Errorf(format, arguments...))
}

func getExitStatus(err error) int {
	if explicit, isExplicit := errors.AsType[exitError](err); isExplicit {
		return explicit.status
	}
	switch {
	case errors.As(err, new(host.PermanentError)), errors.Is(err, wal.ErrNewerFormat), errors.Is(err, snapshot.ErrNewerFormat):
		return exitPermanent
	case errors.Is(err, client.ErrUnknown), errors.As(err, new(admin.UnfinishedError)), errors.Is(err, backup.ErrIncomplete):
		return exitUnknown
	case errors.Is(err, client.ErrConditionFailed), errors.Is(err, client.ErrLeaseHeld), errors.Is(err, client.ErrLeaseLost):
		return exitConditionFailed
	case errors.Is(err, client.ErrNotFound):
		return exitNotFound
	default:
		return exitNotApplied
	}
}
