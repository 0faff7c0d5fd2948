package controller

import (
	"log/slog"

	"go.etcd.io/raft/v3"
)

// raftLogger passes the library's warnings and errors to slog. The member logs elections and group changes itself.
type raftLogger struct {
	*raft.DefaultLogger
}

func newRaftLogger(logger *slog.Logger) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}}
}

func (raftLogger) Info(...any)          {}
func (raftLogger) Infof(string, ...any) {}
