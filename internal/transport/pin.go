package transport

// AnyCore is the argument of Pin that frees an event loop.
const AnyCore = -1

// Pin binds an event loop to a core from ListCores. Linux otherwise lets busy loops wait for each other on one core
// for milliseconds, while other cores are idle. See journal/busy-node.md.
func (p *Poller[T]) Pin(loopIndex, core int) {
	p.Post(loopIndex, pinTask{&p.loops[loopIndex].pinning, core})
}

type pinTask struct {
	pinning *pinning
	core    int
}

func (t pinTask) Run(due []*Outbox) []*Outbox {
	t.pinning.moveTo(t.core)
	return due
}
