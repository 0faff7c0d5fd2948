package records

const (
	cacheLineBytes = 64
	// maxPrefetchBytes is the start of a record that is loaded. The hardware prefetcher follows a longer one.
	maxPrefetchBytes = 640
	// scanPrefetchCount is the number of records that a scan in key order loads at once.
	scanPrefetchCount = 16
)

type prefetchItem struct {
	table    *Table
	hash     uint32
	slot     Slot
	entries  []hashEntry
	location location
	cell     []byte
}

// Prefetcher loads the records of many keys into the processor's cache, so that Find then meets no cache miss.
// One Find is a chain of dependent misses. Run takes each step of the chain for all keys in one short loop,
// in which the processor overlaps the misses.
type Prefetcher struct {
	items []prefetchItem
	// sum keeps the compiler from removing the loads.
	sum uint32
}

// Add schedules key for the next Run. The table must not change before that.
func (p *Prefetcher) Add(table *Table, key Key) {
	if table.count > 0 {
		p.items = append(p.items, prefetchItem{table: table, hash: key.hash()})
	}
}

// Len returns the number of scheduled keys.
func (p *Prefetcher) Len() int { return len(p.items) }

// Run loads the scheduled keys' index entries, slots and cells.
func (p *Prefetcher) Run() {
	items, sum := p.items, p.sum
	for index := range items {
		item := &items[index]
		item.entries = item.table.hashes.getSegment(item.hash).entries
		sum += item.entries[item.hash&uint32(len(item.entries)-1)].hash
	}
	foundCount := 0
	for index := range items {
		item := &items[index]
		if item.slot = findFirstSlot(item.entries, item.hash); item.slot != NoSlot {
			items[foundCount] = *item
			foundCount++
		}
	}
	p.sum = sum + loadCells(items[:foundCount])
	clear(p.items)
	p.items = p.items[:0]
}

// prefetchSlots loads the cells of up to scanPrefetchCount slots.
func (t *Table) prefetchSlots(slots []Slot) {
	var items [scanPrefetchCount]prefetchItem
	for index, slot := range slots {
		items[index] = prefetchItem{table: t, slot: slot}
	}
	t.prefetchSum += loadCells(items[:len(slots)])
}

// loadCells reads the start of each item's cell, and returns a sum of what it has read.
func loadCells(items []prefetchItem) (sum uint32) {
	for index := range items {
		items[index].location = items[index].table.slots.At(int(items[index].slot)).location
	}
	for index := range items {
		items[index].cell = items[index].table.slabs.getCell(items[index].location)
	}
	for index := range items {
		item, size := &items[index], maxPrefetchBytes
		if item.location.class != largeClass {
			size = min(size, getCellBytes(item.location.class))
		}
		for offset := 0; offset < size; offset += cacheLineBytes {
			sum += uint32(item.cell[offset])
		}
		sum += uint32(item.cell[size-1])
	}
	return sum
}

// findFirstSlot returns the first slot with hash, which is almost always that of the key, or NoSlot.
func findFirstSlot(entries []hashEntry, hash uint32) Slot {
	mask := uint32(len(entries) - 1)
	index := hash & mask
	for entries[index].slot != NoSlot && entries[index].hash != hash {
		index = (index + 1) & mask
	}
	return entries[index].slot
}
