package scan

import (
	"time"
)

// These estimates follow from a scan alone. They are on the high side of what the
// benchmarks show for one core without AVX-512.
const (
	// For each row:
	testPicoseconds, spanPicoseconds, mostTestPicoseconds = 10, 10, 1500
	instructionPicoseconds                                = 2
	termPicoseconds                                       = 100
	groupPicoseconds, mostMeasurePicoseconds              = 10, 2500
	markPicoseconds, listPicoseconds                      = 1500, 8000 // for distinct patients
	// A sum takes a pass for each bit of its column.
	passesPerSum = 24

	// For compiling:
	spanNanoseconds, measureNanoseconds, cellNanoseconds = 300, 10_000, 20
)

// Cost estimates what a scan takes.
type Cost struct {
	Cells    int  // in its result
	Spans    int  // in its filters and keys
	Distinct bool // whether it counts patients
	Filters  int
	Compile  time.Duration
	// WorkerBytes is for the program and one core that runs it.
	WorkerBytes int64

	rowPicoseconds int64
}

// Time returns one core's time for this many rows.
func (c Cost) Time(rows int64) time.Duration {
	const picosecondsPerNanosecond = 1000
	return time.Duration(float64(c.rowPicoseconds) * float64(rows) / picosecondsPerNanosecond)
}

// PartialBytes returns the memory of one Partial.
func (c Cost) PartialBytes() int64 { return int64(c.Cells) * CellBytes }

// Cost estimates a scan's cost. It visits a shared filter each time that it is used.
func (s *Scan) Cost() Cost {
	var c Cost
	common, groups := c.addFilter(s.Where), s.Groups()
	for i := range s.Keys {
		common += c.addKey(&s.Keys[i])
	}
	common += int64(s.Instructions) * instructionPicoseconds
	c.rowPicoseconds = common
	for i := range s.Measures {
		m := &s.Measures[i]
		cells, passes := groups*m.BinCount(), 1
		c.Cells += cells
		c.rowPicoseconds += c.addFilter(m.Where)
		switch m.Kind {
		case Distinct:
			c.Distinct = true
			if groups <= MostMarkedGroups {
				c.rowPicoseconds += markPicoseconds
			} else {
				c.rowPicoseconds += listPicoseconds
			}
		case Sum, SumOfSquares:
			passes = passesPerSum
		case Count, Histogram:
		}
		if m.Bins != nil {
			c.rowPicoseconds += c.addKey(m.Bins)
		}
		c.rowPicoseconds += int64(min(cells*passes*groupPicoseconds, mostMeasurePicoseconds))
	}
	c.Compile = time.Duration(c.Spans*spanNanoseconds + len(s.Measures)*measureNanoseconds + c.Cells*cellNanoseconds)
	c.WorkerBytes = max(s.ProgramBytes, 8*LeastWorkerWords)
	return c
}

// addFilter counts a filter's spans, and returns its picoseconds for each row.
func (c *Cost) addFilter(f *Filter) int64 {
	if f == nil {
		return 0
	}
	c.Filters++
	c.Spans += 1 + len(f.Spans) + passesPerSum*len(f.Terms)
	picoseconds := testTime(len(f.Spans)) + int64(len(f.Terms))*termPicoseconds
	for _, child := range f.Children {
		picoseconds += c.addFilter(child)
	}
	return picoseconds
}

func (c *Cost) addKey(k *Key) int64 {
	c.Spans += len(k.Bands)
	picoseconds := testTime(len(k.Bands))
	for _, kase := range k.Cases {
		picoseconds += c.addFilter(kase.When)
	}
	return picoseconds
}

func testTime(spans int) int64 {
	return int64(min(testPicoseconds+spans*spanPicoseconds, mostTestPicoseconds))
}

// Cost estimates what the checked scan takes.
func (c *Checked) Cost() Cost { return c.Scan.Cost() }
