package segment

import (
	"fmt"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"ration/internal/column"
	"ration/internal/planes"
)

// contents places the sections of a file. It follows from a few numbers in the header.
type contents struct {
	period     planes.Period
	widths     [labels]int // in planes
	spareRange uint16

	sections  []*section   // in the order of the file
	columns   [][]*section // by order and column; nil where the order lacks the column
	runStarts []*section   // by order
	patients  *section
	index     *section // or nil
	labels    [labels]*section
	size      int // in memory
	// isPacked says that the file has less of each section than memory does. Otherwise the two are the same.
	isPacked bool
	fileSize int

	spread   sync.Map              // see ByPatient
	warmth   sync.Map              // see Array
	onSpread func(values []uint32) // may be nil
}

// A row's labels are numbers that loading needs and no scan reads. Each takes as many planes as
// its largest value in the file does.
const (
	labelSource = iota
	labelKeyLow
	labelKeyHigh
	labels
)

// section is whole pages of memory. It holds planes, the starts of an order's runs, or the index.
type section struct {
	offset, length         int
	fileOffset, fileLength int
	checksum               uint32 // of what the file has
	planes, stride         int
	runs                   int // of each day, if it holds their starts
}

// described has some periods that were laid out lately, by the hashes of what decides their orders and index.
var described [64]atomic.Pointer[planes.Period]

// describe gives a period its orders and index. Like periods share those and their shape, so that a scan finds them in the cache.
func describe(p *planes.Period) {
	stored, days := planes.PatientPlanes(p.Patients), p.Days.Len()
	slot := &described[checksum(fmt.Append(nil, p.Shape, stored, days))%uint32(len(described))]
	like := slot.Load()
	if like == nil || !slices.Equal(like.Shape, p.Shape) || planes.PatientPlanes(like.Patients) != stored || like.Days.Len() != days {
		like = &planes.Period{Shape: p.Shape, Orders: p.Shape.Orders(), Index: planes.IndexOf(p), Days: p.Days, Patients: p.Patients}
		slot.Store(like)
	}
	p.Shape, p.Orders, p.Index = like.Shape, like.Orders, like.Index
}

func layOut(h *Header, period planes.Period, widths [labels]int, spareRange uint16) *contents {
	if describe(&period); h.IsCompact {
		period.Index = nil
	}
	c := &contents{period: period, widths: widths, spareRange: spareRange}
	add := func(s section) *section {
		s.length = wholePages(s.length + s.planes*s.stride)
		if s.runs > 0 {
			s.length = wholePages(4 * (period.Days.Len()*s.runs + 1))
		}
		c.sections = append(c.sections, &s)
		return &s
	}
	_, rows := c.rowsOf(period.Days)
	stride := planes.ScanStride(rows + h.spareRows(spareRange))
	for _, order := range period.Orders {
		c.runStarts = append(c.runStarts, add(section{runs: order.Runs()}))
		columns := make([]*section, len(period.Shape))
		for i, shape := range period.Shape {
			if order.Stores(i) {
				columns[i] = add(section{planes: shape.Planes(), stride: stride})
			}
		}
		c.columns = append(c.columns, columns)
	}
	c.patients = add(section{planes: planes.PatientPlanes(period.Patients), stride: stride})
	for label, width := range widths {
		c.labels[label] = add(section{planes: width, stride: planes.TightStride(rows)})
	}
	if period.Index != nil {
		c.index = add(section{length: period.Index.Bytes(stride)})
	}
	c.size, c.fileSize, c.isPacked = c.headerBytes(), c.headerBytes(), h.packs(stride, spareRange)
	for _, s := range c.sections {
		if s.fileLength = s.length; c.isPacked {
			s.fileLength = c.packedLength(s)
		}
		s.offset, c.size = c.size, c.size+s.length
		s.fileOffset, c.fileSize = c.fileSize, c.fileSize+s.fileLength
	}
	return c
}

func wholePages(bytes int) int { return (bytes + planes.PageBytes - 1) &^ (planes.PageBytes - 1) }

func (s *section) asPlanes(data []byte) planes.Planes {
	return planes.Planes{Data: data, Count: s.planes, Stride: s.stride}
}

func (c *contents) asRunStarts(s *section, data []byte) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&data[0])), len(data)/4)[:c.period.Days.Len()*s.runs+1]
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

var errChecksum = fmt.Errorf("%w: wrong checksum", column.ErrDamaged)

// checkSection refuses a damaged section, and unpacks a packed one. Scans use run starts and the index's directory as positions in memory, so those must also make sense.
func (c *contents) checkSection(s *section, data []byte) error {
	if checksum(data[:s.fileLength]) != s.checksum {
		return errChecksum
	}
	if c.isPacked {
		c.unpack(s, data)
	}
	if s == c.index && !c.period.Index.IsSound(aligned(data)) {
		return fmt.Errorf("%w: its index lists rows that it lacks", column.ErrDamaged)
	}
	if s.runs == 0 {
		return nil
	}
	starts := c.asRunStarts(s, aligned(data))
	sound := slices.IsSorted(starts)
	for d, start := range c.period.DayStarts {
		sound = sound && starts[d*s.runs] == start
	}
	if !sound {
		return fmt.Errorf("%w: its runs don't fit its days", column.ErrDamaged)
	}
	return nil
}
