package records

import "time"

// Split consumes the table, and moves each record to the child whose index, 0 or 1, chooseChild returns.
// It reads the pages and both indexes sequentially, neither hashes nor compares keys, and gives each emptied page to a child.
func (t *Table) Split(chooseChild func(encoded []byte) int) [2]*Table {
	splitter := tableSplitter{
		parent:       t,
		children:     [2]*Table{NewTable(), NewTable()},
		chooseChild:  chooseChild,
		destinations: make([]destination, t.slots.end),
	}
	for class, pages := range t.slabs.classes {
		for _, page := range pages {
			splitter.movePage(uint8(class), page)
		}
	}
	splitter.splitHashIndex()
	for _, leaf := range t.order {
		for _, slot := range leaf {
			moved := splitter.destinations[slot]
			splitter.children[moved.childIndex].order.appendSlot(moved.slot)
		}
	}
	for _, leaf := range t.leaseOrder {
		for _, slot := range leaf {
			moved := splitter.destinations[slot]
			child := splitter.children[moved.childIndex]
			child.leaseOrder.appendSlot(moved.slot)
			child.leaseCount++
		}
	}
	*t = Table{}
	return splitter.children
}

// destination tells where a record of the parent has moved.
type destination struct {
	slot       Slot
	childIndex uint8
}

type tableSplitter struct {
	parent       *Table
	children     [2]*Table
	chooseChild  func(encoded []byte) int
	destinations []destination // indexed by the parent's slot
}

func (s *tableSplitter) movePage(class uint8, page []byte) {
	if class == largeClass {
		s.moveCell(class, page, s.parent.GetDeadline(getCellSlot(page)))
		return
	}
	cellBytes := getCellBytes(class)
	// A separate loop lets the cache misses for the cells and their deadlines overlap.
	var deadlines [maxCellsPerPage]time.Duration
	for index := range len(page) / cellBytes {
		deadlines[index] = s.parent.GetDeadline(getCellSlot(page[index*cellBytes:]))
	}
	for index := range len(page) / cellBytes {
		if cell := page[index*cellBytes:]; getCellSlot(cell) != NoSlot {
			s.moveCell(class, cell, deadlines[index])
		}
	}
	receiver := &s.children[0].slabs
	if other := &s.children[1].slabs; len(*other.getSpares(class)) < len(*receiver.getSpares(class)) {
		receiver = other
	}
	receiver.recyclePage(class, page)
}

func (s *tableSplitter) moveCell(class uint8, cell []byte, deadline time.Duration) {
	parentSlot, encoded := getCellSlot(cell), verifyHead(cell)
	verifyRemainder(cell)
	childIndex := s.chooseChild(encoded)
	child := s.children[childIndex]
	var at location
	if class == largeClass {
		at = child.slabs.adoptLargePage(cell)
	} else {
		at = child.slabs.allocate(len(encoded))
	}
	slot := child.addCell(at, encoded, deadline)
	startTime, hash := s.parent.metadata.get(parentSlot)
	child.metadata.set(slot, startTime, hash)
	s.destinations[parentSlot] = destination{slot: slot, childIndex: uint8(childIndex)}
}

// splitHashIndex gives each child the parent's directory, with segments sized for the child's share of each.
func (s *tableSplitter) splitHashIndex() {
	parent := &s.parent.hashes
	if parent.directory == nil {
		return
	}
	for _, child := range s.children {
		child.hashes = hashIndex{directory: make([]*segment, len(parent.directory)), depth: parent.depth}
	}
	var shares [2][]hashEntry
	for index := 0; index < len(parent.directory); {
		source := parent.directory[index]
		for _, entry := range source.entries {
			if moved := s.destinations[entry.slot]; entry.slot != NoSlot {
				shares[moved.childIndex] = append(shares[moved.childIndex], hashEntry{hash: entry.hash, slot: moved.slot})
			}
		}
		for childIndex, child := range s.children {
			child.hashes.buildSegment(shares[childIndex], source.depth, uint32(index)<<(32-parent.depth))
			shares[childIndex] = shares[childIndex][:0]
		}
		index += 1 << (parent.depth - source.depth)
	}
}
