package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const testSegmentBytes = 512

type bytesMessage []byte

func (m bytesMessage) SizeVT() int { return len(m) }

func (m bytesMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, m), nil }

// manualHost runs disk jobs only when the test asks.
type manualHost struct {
	host.Host
	queues  [host.QueueCount][]func()
	elapsed time.Duration
}

func (h *manualHost) Now() time.Duration { return time.Second + h.elapsed }

func (h *manualHost) SubmitJob(queue host.Queue, work func() error, done func(error)) {
	h.queues[queue] = append(h.queues[queue], func() { done(work()) })
}

// runJob runs the next job of queue, and reports whether there was one.
func (h *manualHost) runJob(queue host.Queue) bool {
	if len(h.queues[queue]) == 0 {
		return false
	}
	job := h.queues[queue][0]
	h.queues[queue] = h.queues[queue][1:]
	job()
	return true
}

func (h *manualHost) runAllJobs() {
	for hasRun := true; hasRun; {
		hasRun = h.runJob(host.QueueLog) || h.runJob(host.QueueFiles)
	}
}

// modelTest drives a Log, and tracks what each recovery must return.
type modelTest struct {
	t       *testing.T
	seed    uint64
	random  *rand.Rand
	disk    *vfs.Memory
	options Options

	host      *manualHost
	log       *Log
	hasFailed bool

	// appended holds every record that a recovery may return, from offset 0.
	appended          []Record
	durable, released Offset
}

func newModelTest(t *testing.T, seed uint64) *modelTest {
	m := &modelTest{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0))}
	m.disk = vfs.NewMemory(rand.New(rand.NewPCG(seed, 1)))
	m.options = Options{SegmentBytes: testSegmentBytes, OnFailure: func(error) { m.hasFailed = true }}
	return m
}

// openLog recovers the log and checks it against the model. It reports false if an injected fault interrupted the recovery.
func (m *modelTest) openLog(allowsDamage bool) bool {
	m.t.Helper()
	recovery, err := Recover(m.disk, m.options, func([]byte) bool { return true })
	if m.hasFailed = err != nil; m.hasFailed {
		return false
	}
	log := recovery.Log
	m.log, m.host = log, &manualHost{}
	if !allowsDamage && (log.Damage() != "" || log.End() < m.durable || log.Start() > m.released) {
		m.t.Fatalf("seed %d: recovered [%d, %d) with damage %q, expected at least [%d, %d)",
			m.seed, log.Start(), log.End(), log.Damage(), m.released, m.durable)
	}
	for len(m.appended) > 0 && m.appended[len(m.appended)-1].Offset >= log.End() {
		m.appended = m.appended[:len(m.appended)-1]
	}
	m.checkRecords(recovery.Selected)
	m.checkRecords(m.replayRecords(recovery))
	m.durable, m.released = log.End(), min(m.released, log.End())
	return true
}

func (m *modelTest) replayRecords(recovery *Recovery) (replayed []Record) {
	err := recovery.Replay(0, func(records []Record) error {
		for _, record := range records {
			replayed = append(replayed, Record{Offset: record.Offset, Data: bytes.Clone(record.Data)})
		}
		return nil
	})
	if err != nil {
		m.t.Fatalf("seed %d: Replay: %v", m.seed, err)
	}
	return replayed
}

func (m *modelTest) checkRecords(records []Record) {
	m.t.Helper()
	expected := m.appended
	for len(expected) > 0 && expected[0].Offset < m.log.Start() {
		expected = expected[1:]
	}
	if len(records) != len(expected) {
		m.t.Fatalf("seed %d: %d records in [%d, %d), expected %d", m.seed, len(records), m.log.Start(), m.log.End(), len(expected))
	}
	for i, record := range records {
		if record.Offset != expected[i].Offset || !bytes.Equal(record.Data, expected[i].Data) {
			m.t.Fatalf("seed %d: record %d is %v, expected %v", m.seed, i, record, expected[i])
		}
	}
}

func (m *modelTest) requireOpen(allowsDamage bool) {
	m.t.Helper()
	if !m.openLog(allowsDamage) {
		m.t.Fatalf("seed %d: Open failed without a fault", m.seed)
	}
}

func (m *modelTest) appendRecord(size int) {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(m.random.Uint32())
	}
	m.appended = append(m.appended, Record{Offset: m.log.End(), Data: data})
	m.log.Append(bytesMessage(data))
}

func (m *modelTest) flush() {
	m.log.Flush(m.host, func() { m.durable = m.log.Durable() })
}

// commit makes one record of size bytes durable, and finishes all background jobs.
func (m *modelTest) commit(size int) {
	m.appendRecord(size)
	m.flush()
	m.host.runAllJobs()
}

func (m *modelTest) release(before Offset) {
	m.released = max(m.released, before)
	m.log.Release(before)
}

// runWorkload takes random steps until stepCount is reached or the log fails.
func (m *modelTest) runWorkload(stepCount int) {
	for ; stepCount > 0 && !m.hasFailed; stepCount-- {
		switch choice := m.random.IntN(40); {
		case choice == 0:
			m.appendRecord(m.random.IntN(3 * testSegmentBytes))
		case choice < 14:
			m.appendRecord(m.random.IntN(100))
		case choice < 16:
			m.release(Offset(m.random.Uint64N(uint64(m.durable-m.released)+1)) + m.released)
		case choice < 30:
			m.host.runJob(host.QueueLog)
		default:
			m.host.runJob(host.QueueFiles)
		}
		m.flush()
	}
}
