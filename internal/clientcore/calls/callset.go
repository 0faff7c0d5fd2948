package calls

// callSet is a set of calls, linked through them in the order of their arrival. A call is in at most one.
type callSet struct {
	first, last *Call
	count       int
}

// list returns a copy of the set.
func (set *callSet) list() []*Call {
	calls := make([]*Call, 0, set.count)
	for call := set.first; call != nil; call = call.next {
		calls = append(calls, call)
	}
	return calls
}

// visit calls action for each call that is in the set, both now and when it is reached.
func (set *callSet) visit(action func(*Call)) {
	for _, call := range set.list() {
		if call.set == set {
			action(call)
		}
	}
}

func (c *Call) joinSet(set *callSet) {
	if c.set == set {
		return
	}
	c.leaveSet()
	c.set, c.previous = set, set.last
	if set.last == nil {
		set.first = c
	} else {
		set.last.next = c
	}
	set.last = c
	set.count++
}

func (c *Call) leaveSet() {
	set := c.set
	if set == nil {
		return
	}
	if c.previous == nil {
		set.first = c.next
	} else {
		c.previous.next = c.next
	}
	if c.next == nil {
		set.last = c.previous
	} else {
		c.next.previous = c.previous
	}
	set.count--
	c.set, c.previous, c.next = nil, nil, nil
}
