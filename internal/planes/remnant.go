package planes

import (
	"encoding/binary"
	"sync"
	"unsafe"

	"ration/internal/scan"
)

// remnant is the rows of a period that a narrowing leaves, taken from its index. It is a period itself, whose days are unsorted.
type remnant struct {
	Period
	index     *Index
	data      []byte      // the index's
	bins      []scan.Span // that are taken
	newBins   []uint16    // by record of a span: the last bin that starts there. It is zeros between spans.
	next      []uint32    // by day
	low, high []uint32    // the halves of the entries
	planes    []byte      // one for each bit of an entry
	stride    int

	ahead     [1]*vector
	pacer     *Pacer
	untilRest int  // the rows before the next pause
	touched   byte // so that the compiler keeps the reads
}

var remnants = sync.Pool{New: func() any { return new(remnant) }}

const (
	// remnantRows are handled between two pauses, in a few microseconds.
	remnantRows = 2048
	// encodeRows are turned into planes at a time.
	encodeRows = 64
)

// remnantBytes estimates the memory of a remnant, if the scan's days have so many rows. That follows the fullest
// period, whose size may not decide a reservation. So it allows for two usual periods, and for their spare room.
func (c *task) remnantBytes(rows int64) int64 {
	const rowBytes, twoPeriods, spareRows = 4 + 4 + 2 + 8, 56, 160_000
	if c.narrowing == nil {
		return 0
	}
	return rowBytes * (rows*int64(min(c.Days, twoPeriods))/int64(c.Days) + spareRows)
}

// usesIndex reports whether a period is read by way of its index. A bin mixes the period's days, so all of them must have paid.
// An earlier revision may have had narrower bins, of which a patient-day could reach more than it pays for.
func (p *Program) usesIndex(period *Period) bool {
	x := period.Index
	return p.narrowing != nil && !p.kernels.isEven && x != nil && x.column == p.narrowing.Column && x.holds(p.stored) &&
		period.Days.Intersect(p.Scan.Days) == period.Days && x.shift >= p.narrowing.BinShift
}

// addStored adds a period.
func (w *worker) addStored(p *Period, sections Sections) error {
	if !w.usesIndex(p) {
		return w.addPeriod(p, sections)
	}
	data, err := sections.Index()
	if err != nil {
		return err
	}
	e := remnants.Get().(*remnant)
	defer remnants.Put(e)
	if !e.take(w.Program, p, data, w.Pacer) {
		return scan.ErrStopped
	}
	return w.addPeriod(&e.Period, e)
}

// take makes the planes, unless the pacer stops.
func (e *remnant) take(program *Program, p *Period, data []byte, pacer *Pacer) bool {
	x, starts := p.Index, resized(e.DayStarts, 1<<p.Index.dayBits+1)
	e.Period, e.index, e.data, e.pacer, e.untilRest = *p, x, data, pacer, 1+program.dither(remnantRows)
	e.DayStarts = starts
	defer func() { e.data, e.pacer = nil, nil }()
	e.makeRoom(x.room(data))
	e.findBins(program.narrowing.Spans, program.dither(chunkBytes))

	clear(starts)
	for _, bins := range e.bins {
		if !e.eachPart(bins, e.countDays) {
			return false
		}
	}
	accumulate(starts)
	e.next = append(e.next[:0], starts[:len(starts)-1]...)
	for _, bins := range e.bins {
		if !e.sortBins(bins) {
			return false
		}
	}
	rows := ((int(starts[len(starts)-1])+program.dither(encodeRows))/encodeRows + 1) * encodeRows
	for first := 0; first < rows; {
		end := min(rows, first+ceilingDivide(e.untilRest, encodeRows)*encodeRows)
		program.kernels.encode(e.planes[first/8:], e.stride, e.low[first:end])
		program.kernels.encode(e.planes[32*e.stride+first/8:], e.stride, e.high[first:end])
		if !e.worked(end - first) {
			return false
		}
		first = end
	}
	return true
}

// makeRoom follows the room in the index, and not its rows.
func (e *remnant) makeRoom(records int) {
	if records += 2 * encodeRows; len(e.low) < records {
		e.low, e.high, e.stride = Fresh[uint32](e.pacer, records), Fresh[uint32](e.pacer, records), ScanStride(records)
		e.newBins, e.planes = Fresh[uint16](e.pacer, records), Fresh[byte](e.pacer, 64*e.stride)
	}
}

// findBins also reads a byte before and a byte after each span's records, at distances that add up to a cache line.
// The lead is random, so where the records lie doesn't change the mean number of lines that are read.
func (e *remnant) findBins(spans []scan.Span, lead int) {
	x, directory := e.index, e.index.directory(e.data)
	e.bins = e.bins[:0]
	free := uint32(0) // two spans can share a bin of a later revision
	for _, span := range spans {
		if first, last := max(free, span.First>>x.shift), min(span.Last>>x.shift, uint32(x.bins-1)); first <= last {
			e.bins, free = scan.AppendSpan(e.bins, scan.Span{First: first, Last: last}), last+1
		}
	}
	for _, bins := range e.bins {
		at := min(x.firstBit(directory[bins.First])/8&^7, len(e.data)-tileBytes)
		e.ahead[0] = (*vector)(unsafe.Pointer(&e.data[at]))
		fastest.prefetch(e.ahead[:])
	}
	for _, bins := range e.bins {
		e.touched += e.data[x.firstBit(directory[bins.First])/8-lead] + e.data[x.firstBit(directory[bins.Last+1])/8+8+chunkBytes-lead]
	}
}

// eachPart gives out the records of some bins, with pauses. It reports whether to go on.
func (e *remnant) eachPart(bins scan.Span, use func(first, end uint32)) bool {
	directory := e.index.directory(e.data)
	for first, end := directory[bins.First], directory[bins.Last+1]; first < end; {
		count := min(end-first, uint32(e.untilRest))
		use(first, first+count)
		if first += count; !e.worked(int(count)) {
			return false
		}
	}
	return true
}

// sortBins first notes where each bin starts, so that no loop ends with a bin. One row could decide a branch there.
// It only stores the notes. Empty bins share a place, and adding to that would make a long chain that one row can cut.
func (e *remnant) sortBins(bins scan.Span) bool {
	starts, bin := e.index.directory(e.data)[bins.First:bins.Last+2], bins.First
	notes, first := e.newBins, starts[0]
	for i, start := range starts {
		notes[start-first] = uint16(int(bins.First) + i)
	}
	done := e.eachPart(bins, func(from, end uint32) { bin = e.sortByDay(bin, notes[from-first:end-first], from) })
	for _, start := range starts {
		notes[start-first] = 0
	}
	return done
}

func (e *remnant) worked(rows int) bool {
	if e.untilRest -= rows; e.untilRest > 0 {
		return true
	}
	e.untilRest += remnantRows
	return e.pacer.Pause()
}

// bitsFrom returns at least 57 bits. A sound directory keeps them within the index.
func bitsFrom(data unsafe.Pointer, bit uint) uint64 {
	return *(*uint64)(unsafe.Add(data, bit/8)) >> (bit % 8)
}

func (e *remnant) countDays(first, end uint32) {
	data, counts, step := unsafe.Pointer(&e.data[0]), e.DayStarts[1:], e.index.recordBits
	for at, endBit := e.index.firstBit(first), e.index.firstBit(end); at < endBit; at += step {
		counts[int(bitsFrom(data, uint(at)))&(len(counts)-1)]++
	}
}

// sortByDay takes a record for each of newBins, and returns the bin of the last.
func (e *remnant) sortByDay(bin uint32, newBins []uint16, first uint32) uint32 {
	data, next, low, high, step := unsafe.Pointer(&e.data[0]), e.next, e.low, e.high[:len(e.low)], uint(e.index.recordBits)&63
	record, at := uint64(1)<<step-1, uint(e.index.firstBit(first))
	for _, newBin := range newBins {
		bin -= (bin - uint32(newBin)) & uint32(int32(bin-uint32(newBin))>>31) // the larger, with no branch
		stored := bitsFrom(data, at)
		entry, place := stored&record|uint64(bin)<<step, &next[int(stored)&(len(next)-1)]
		row := *place
		*place, low[row], high[row] = row+1, uint32(entry), uint32(entry>>32)
		at += step
	}
	return bin
}

func (e *remnant) planesFrom(bit, count int) (Planes, error) {
	return Planes{e.planes[bit*e.stride:], count, e.stride}, nil
}

func (e *remnant) Column(_, column int) (Planes, error) {
	return e.planesFrom(e.index.firstBits[column], e.Shape[column].Planes())
}

func (e *remnant) Patients() (Planes, error) {
	return e.planesFrom(e.index.dayBits, PatientPlanes(e.Period.Patients))
}

func (e *remnant) RunStarts(int) ([]uint32, error) { return e.DayStarts, nil }

func encode(planes []byte, stride int, lanes []uint32) {
	for at := 0; len(lanes) > 0; at, lanes = at+8, lanes[encodeRows:] {
		var matrix bitMatrix
		for i := range matrix {
			matrix[i] = uint64(lanes[i]) | uint64(lanes[i+32])<<32
		}
		matrix.transpose()
		for bit, word := range matrix {
			binary.LittleEndian.PutUint64(planes[bit*stride+at:], word)
		}
	}
}
