package lockexec

import "sync"

type warningKind int

const (
	privilegeWarning warningKind = iota
	unguardedWarning
	warningKindCount
)

// warningQueue passes the first text of each kind to the user, and never blocks.
type warningQueue struct {
	texts     chan string
	addedOnce [warningKindCount]sync.Once
}

func newWarningQueue() *warningQueue {
	return &warningQueue{texts: make(chan string, warningKindCount)}
}

// add ignores an empty text.
func (q *warningQueue) add(kind warningKind, text string) {
	if text != "" {
		q.addedOnce[kind].Do(func() { q.texts <- text })
	}
}
