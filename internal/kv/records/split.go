package records

// Split consumes the table, and moves each record to the child whose index, 0 or 1, chooseChild returns.
// It reads the pages sequentially, compares no keys, and gives each emptied page to a child.
func (t *Table) Split(chooseChild func(encoded []byte) int) [2]*Table {
	splitter := tableSplitter{
		parent:       t,
		children:     [2]*Table{NewTable(), NewTable()},
		chooseChild:  chooseChild,
		destinations: make([]destination, t.slots.Len()),
	}
	for class, pages := range t.slabs.classes {
		for _, page := range pages {
			splitter.movePage(uint8(class), page)
		}
	}
	for _, leaf := range t.order {
		for _, slot := range leaf {
			moved := splitter.destinations[slot]
			splitter.children[moved.childIndex].order.appendSlot(moved.slot)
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
		s.moveCell(class, page)
		return
	}
	for offset := 0; offset < len(page); offset += getCellBytes(class) {
		s.moveCell(class, page[offset:])
	}
	receiver := &s.children[0].slabs
	if other := &s.children[1].slabs; len(*other.getSpares(class)) < len(*receiver.getSpares(class)) {
		receiver = other
	}
	receiver.recyclePage(class, page)
}

func (s *tableSplitter) moveCell(class uint8, cell []byte) {
	parentSlot, encoded := getCellSlot(cell), getCellRecord(cell)
	childIndex := s.chooseChild(encoded)
	child := s.children[childIndex]
	var at location
	if class == largeClass {
		at = child.slabs.adoptLargePage(cell)
	} else {
		at = child.slabs.allocate(len(encoded))
	}
	slot := child.addCell(at, DecodeKey(encoded), encoded, s.parent.GetDeadline(parentSlot))
	s.destinations[parentSlot] = destination{slot: slot, childIndex: uint8(childIndex)}
}
