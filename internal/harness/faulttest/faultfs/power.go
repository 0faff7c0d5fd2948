package faultfs

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"
)

// Operation is a kind of disk operation at which the power can fail.
type Operation int

// The operations.
const (
	// OperationWrite is a write to a file. A write that syncs by itself is torn.
	OperationWrite Operation = iota
	// OperationUnlink is the removal or renaming of a file.
	OperationUnlink
)

// PowerLoss selects the moment of a power loss.
type PowerLoss struct {
	// The power fails during the next Operation on a file whose name has NamePrefix, or else after Timeout.
	Operation  Operation
	NamePrefix string
	Timeout    time.Duration
	// Seed selects what is lost.
	Seed uint64
}

// Damage describes the effect of a power loss.
type Damage struct {
	// IsTriggered is false if the power failed at PowerLoss.Timeout.
	IsTriggered bool
	// LostChangeCount counts the writes and changes of names that were torn or undone.
	LostChangeCount int
}

type trigger struct {
	PowerLoss
	random    *rand.Rand
	tornCount int
	fired     chan struct{}
}

// CutPower waits for the moment in loss, and undoes a random part of the unsynced changes.
// Every later change of the disk blocks for ever, so the caller must end the process.
func (f *FS) CutPower(loss PowerLoss) (Damage, error) {
	if f.unsynced == nil {
		return Damage{}, errors.New("a power loss needs a file system that tracks unsynced changes")
	}
	armed := &trigger{PowerLoss: loss, random: rand.New(rand.NewPCG(loss.Seed, 0)), fired: make(chan struct{})}
	f.swapTrigger(armed)
	isTriggered := true
	select {
	case <-armed.fired:
	case <-time.After(loss.Timeout):
		if isTriggered = f.swapTrigger(nil) == nil; isTriggered {
			<-armed.fired
		}
	}
	f.power.Lock()
	undoneCount, err := f.unsynced.undo(f.FS, armed.random)
	return Damage{IsTriggered: isTriggered, LostChangeCount: armed.tornCount + undoneCount}, err
}

func (f *FS) swapTrigger(next *trigger) (previous *trigger) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, f.trigger = f.trigger, next
	return previous
}

// takeTrigger disarms and returns the trigger if it matches. The caller must then call fire.
func (f *FS) takeTrigger(operation Operation, name string) *trigger {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	armed := f.trigger
	if armed == nil || armed.Operation != operation || !strings.HasPrefix(name, armed.NamePrefix) {
		return nil
	}
	f.trigger = nil
	return armed
}

func (f *FS) checkTrigger(operation Operation, name string) {
	if armed := f.takeTrigger(operation, name); armed != nil {
		armed.fire()
	}
}

// fire starts the power loss. The operation that calls it never returns.
func (t *trigger) fire() {
	close(t.fired)
	select {}
}

// tearWrite returns the sectors of a write that reach the disk: a random range that is never all of them.
func (t *trigger) tearWrite(data []byte, offset int64, sectorBytes int) ([]byte, int64) {
	t.tornCount++
	sectorCount := len(data) / sectorBytes
	keptCount := t.random.IntN(max(sectorCount, 1))
	start := t.random.IntN(sectorCount-keptCount+1) * sectorBytes
	return data[start : start+keptCount*sectorBytes], offset + int64(start)
}
