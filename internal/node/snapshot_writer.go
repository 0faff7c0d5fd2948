package node

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/storage/snapshot"
)

const snapshotPrefix = "snapshot-"

// snapshotWriter writes a snapshot file on the worker of queue.
type snapshotWriter struct {
	*environment
	queue host.Queue
	jobs  *jobMonitor
	file  snapshotFile
	// isUrgent is the value of snapshot.Writer.IsUrgent for further chunks.
	isUrgent bool
	// writer and isCommitted belong to the disk worker.
	writer      *snapshot.Writer
	isCommitted bool
	isAborted   bool
}

// newSnapshotWriter returns a writer whose jobs complete in the strand of e.
func (p *partition) newSnapshotWriter(e *environment, position replication.Position, queue host.Queue) *snapshotWriter {
	s := p.set
	s.snapshots.fileCount++
	name := fmt.Sprintf("%s%d-%d-%d", snapshotPrefix, p.id, s.incarnation, s.snapshots.fileCount)
	return &snapshotWriter{environment: e, queue: queue, jobs: &s.snapshots.jobs, file: snapshotFile{name: name, position: position}}
}

// writeChunks passes each chunk to visit on the worker, and stores it. If isLast is set, it makes the file durable.
// It calls done unless abort is called first.
func (w *snapshotWriter) writeChunks(chunks [][]byte, isLast bool, visit func([]byte) error, done func(error)) {
	for _, chunk := range chunks {
		w.file.byteCount += int64(len(chunk))
	}
	fs, name, isUrgent := w.config.FS, w.file.name, w.isUrgent
	w.jobs.startJob(w.host.Now())
	w.host.SubmitJob(w.queue, func() (err error) {
		if w.writer == nil {
			if w.writer, err = snapshot.Create(fs, name); err != nil {
				return err
			}
		}
		for _, chunk := range chunks {
			if err = visit(chunk); err != nil {
				return err
			}
		}
		w.writer.IsUrgent = isUrgent
		if err = w.writer.WriteChunks(chunks...); err != nil || !isLast {
			return err
		}
		err = w.writer.Commit()
		w.isCommitted = err == nil
		return err
	}, func(err error) {
		w.jobs.endJob(w.host.Now())
		w.noteDiskError(err)
		if w.isAborted {
			return
		}
		if err != nil {
			w.counters.SnapshotFailures++
			w.logger.Warn("cannot write snapshot", "file", name, "error", err)
		}
		done(err)
	})
}

// readChunk reads the next chunk that writeChunks has stored, which must not have been the last.
// It calls done unless abort is called first.
func (w *snapshotWriter) readChunk(done func([]byte, error)) {
	var chunk []byte
	w.host.SubmitJob(w.queue, func() (err error) {
		if w.writer == nil {
			return fmt.Errorf("snapshot %q could not be created", w.file.name)
		}
		chunk, err = w.writer.ReadChunk()
		return err
	}, func(err error) {
		if w.isAborted {
			return
		}
		if err != nil {
			w.logger.Warn("cannot read snapshot", "file", w.file.name, "error", err)
		}
		done(chunk, err)
	})
}

// abort removes the file, to which no state record may refer.
func (w *snapshotWriter) abort() {
	w.isAborted = true
	fs, name := w.config.FS, w.file.name
	w.host.SubmitJob(w.queue, func() error {
		switch {
		case w.isCommitted:
			return fs.Remove(name)
		case w.writer != nil:
			return w.writer.Abort()
		default:
			return nil
		}
	}, func(err error) {
		if err != nil {
			w.logger.Warn("cannot remove incomplete snapshot; the next start tries again", "file", name, "error", err)
		}
	})
}
