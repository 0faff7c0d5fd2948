package records

import (
	"math/bits"
	"slices"
)

// A page is an array of 8 to 15 cells, and its size is a power of two, which the Go allocator serves without rounding.
const (
	minCellShift    = 6
	maxCellShift    = 13
	pageSizeCount   = maxCellShift - minCellShift + 1
	classesPerSize  = 8
	maxCellsPerPage = 2*classesPerSize - 1
	minPageBytes    = classesPerSize << minCellShift
	largeClass      = pageSizeCount * classesPerSize // one cell for each page, of any size
	// A table keeps spare pages of each size: minSparePages, minSpareBytes or 1/spareByteDivisor of its memory, whichever is most.
	minSparePages    = 2
	minSpareBytes    = 48 << 10
	spareByteDivisor = 128
	// A class keeps one gap for each pagesPerGap pages, and at most maxGapCount.
	pagesPerGap = 4
	maxGapCount = 64
)

// location is the address of a cell.
type location struct {
	page   uint32
	offset uint16
	class  uint8
}

// getClass returns the size class for a record of recordBytes.
func getClass(recordBytes int) uint8 {
	cellBytes := uint32(cellHeaderBytes + recordBytes)
	shift := max(bits.Len32(cellBytes-1), minCellShift)
	if shift > maxCellShift {
		return largeClass
	}
	cellCount := min(classesPerSize<<shift/cellBytes, maxCellsPerPage)
	return uint8((shift-minCellShift)*classesPerSize) + uint8(maxCellsPerPage-cellCount)
}

func getPageBytes(class uint8) int { return minPageBytes << (class / classesPerSize) }

// getCellBytes returns the cell size of a class below largeClass.
func getCellBytes(class uint8) int {
	return int(uint32(getPageBytes(class)) / uint32(maxCellsPerPage-class%classesPerSize))
}

// slabs allocates cells. A class keeps a few freed cells as gaps for its next allocations. Beyond those it stays
// dense, whatever the order of frees: freeing a cell moves the class's last cell into it.
type slabs struct {
	// classes holds each class's pages. A page's length covers its cells in use.
	classes [][][]byte
	// gaps holds each class's freed cells, whose slot is NoSlot.
	gaps       [][]location
	spares     [pageSizeCount][][]byte
	totalBytes int
}

func (s *slabs) getPage(at location) *[]byte { return &s.classes[at.class][at.page] }

// peekGap returns the freed cell that the next allocation in class will take, if there is one.
func (s *slabs) peekGap(class uint8) (at location, hasGap bool) {
	if int(class) >= len(s.gaps) || len(s.gaps[class]) == 0 {
		return location{}, false
	}
	return s.gaps[class][len(s.gaps[class])-1], true
}

// getCell returns the bytes from the start of a cell to the end of its page.
func (s *slabs) getCell(at location) []byte { return (*s.getPage(at))[at.offset:] }

// allocate returns a cell for a record of recordBytes.
func (s *slabs) allocate(recordBytes int) location {
	class := getClass(recordBytes)
	if class == largeClass {
		pageBytes := largeHeaderBytes + recordBytes
		return s.adoptLargePage(slices.Grow([]byte(nil), pageBytes)[:pageBytes]) // Its capacity shows the allocator's rounding.
	}
	if at, hasGap := s.peekGap(class); hasGap {
		s.gaps[class] = s.gaps[class][:len(s.gaps[class])-1]
		return at
	}
	cellBytes, pages := getCellBytes(class), s.getPages(class)
	last := len(*pages) - 1
	if last < 0 || cap((*pages)[last])-len((*pages)[last]) < cellBytes {
		*pages = append(*pages, s.takePage(class))
		last++
	}
	offset := len((*pages)[last])
	(*pages)[last] = (*pages)[last][:offset+cellBytes]
	return location{page: uint32(last), offset: uint16(offset), class: class}
}

func (s *slabs) adoptLargePage(page []byte) location {
	pages := s.getPages(largeClass)
	*pages = append(*pages, page)
	s.totalBytes += cap(page)
	return location{page: uint32(len(*pages) - 1), class: largeClass}
}

func (s *slabs) getPages(class uint8) *[][]byte {
	if missingCount := int(class) + 1 - len(s.classes); missingCount > 0 {
		s.classes = append(s.classes, make([][][]byte, missingCount)...)
		s.gaps = append(s.gaps, make([][]location, missingCount)...)
	}
	return &s.classes[class]
}

// free releases the cell at a location, and returns the slot whose cell has moved there, or NoSlot.
func (s *slabs) free(at location) Slot {
	pages := s.classes[at.class]
	if at.class == largeClass {
		lastPage := pages[len(pages)-1]
		s.totalBytes -= cap(pages[at.page])
		pages[at.page] = lastPage
		s.dropLastPage(at.class)
		return getCellSlot(lastPage)
	}
	cell, gaps := s.getCell(at), &s.gaps[at.class]
	setCellSlot(cell, NoSlot)
	if len(*gaps) < min(len(pages)/pagesPerGap, maxGapCount) {
		*gaps = append(*gaps, at)
		return NoSlot
	}
	for {
		last, lastCell := s.dropLastCell(at.class)
		if slot := getCellSlot(lastCell); slot != NoSlot || last == at {
			copy(cell, lastCell)
			return slot
		}
		index := slices.Index(*gaps, last)
		*gaps = slices.Delete(*gaps, index, index+1)
	}
}

// dropLastCell shortens a class below largeClass. The cell's bytes are valid until the next allocation.
func (s *slabs) dropLastCell(class uint8) (location, []byte) {
	pages := s.classes[class]
	last := len(pages) - 1
	page := pages[last]
	offset := len(page) - getCellBytes(class)
	if pages[last] = page[:offset]; offset == 0 {
		s.dropLastPage(class)
		s.totalBytes -= cap(page)
		s.recyclePage(class, page)
	}
	return location{page: uint32(last), offset: uint16(offset), class: class}, page[offset:]
}

func (s *slabs) dropLastPage(class uint8) {
	s.classes[class] = truncate(s.classes[class], len(s.classes[class])-1)
}

func (s *slabs) getSpares(class uint8) *[][]byte { return &s.spares[class/classesPerSize] }

func (s *slabs) takePage(class uint8) []byte {
	spares := s.getSpares(class)
	last := len(*spares) - 1
	if last < 0 {
		s.totalBytes += getPageBytes(class)
		return make([]byte, 0, getPageBytes(class))
	}
	page := (*spares)[last]
	(*spares)[last] = nil
	*spares = (*spares)[:last]
	return page
}

// recyclePage keeps an unused page of class as a spare, unless there are enough of its size.
func (s *slabs) recyclePage(class uint8, page []byte) {
	spares := s.getSpares(class)
	if len(*spares) < minSparePages || len(*spares)*cap(page) < max(minSpareBytes, s.totalBytes/spareByteDivisor) {
		*spares = append(*spares, page[:0])
		s.totalBytes += cap(page)
	}
}
