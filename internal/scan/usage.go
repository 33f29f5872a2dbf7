package scan

import (
	"math/bits"

	"ration/internal/schema"
)

// Usage finds what a scan reads of each row.
type Usage struct {
	Domains
	Columns     []bool // whether it reads each
	Day         bool
	Tests       int  // filters, with their children
	spans       int  // that stored columns are tested for
	lookups     int  // tests that look a code up in a table
	wideLookups bool // whether any such table is too large to be kept warm
}

// NewUsage returns the usage of no filter and no key.
func (d Domains) NewUsage() *Usage {
	return &Usage{Domains: d, Columns: make([]bool, len(d.Table.Columns))}
}

func (r *Usage) addScan(s *Scan) {
	r.AddFilter(s.Where)
	for i := range s.Keys {
		r.AddKey(&s.Keys[i])
	}
	for _, m := range s.Measures {
		r.AddFilter(m.Where)
		if m.Kind == Sum || m.Kind == SumOfSquares {
			r.column(m.Column, 0)
		}
		if m.Bins != nil {
			r.AddKey(m.Bins)
		}
	}
}

// Planes returns the bits of the columns that are read.
func (r *Usage) Planes() (planes int) {
	for column, read := range r.Columns {
		if read {
			planes += bits.Len32(r.Null(column))
		}
	}
	return planes
}

func (r *Usage) lookUp(column, tables int) {
	r.lookups += tables
	r.wideLookups = r.wideLookups || bits.Len32(r.Null(column)) > MostWarmLookupBits
}

func (r *Usage) column(column, spans int) {
	if column == DayColumn {
		r.Day = true
	} else {
		r.Columns[column], r.spans = true, r.spans+spans
	}
}

// AddKey notes what a key reads.
func (r *Usage) AddKey(k *Key) {
	for _, kase := range k.Cases {
		r.AddFilter(kase.When)
	}
	if len(k.Cases) > 0 {
		return
	}
	r.column(k.Column, len(k.Bands))
	if r.LooksUp(k.Column, len(k.Bands)) {
		r.lookUp(k.Column, 1+bits.Len(uint(k.Groups-1))) // whether a row has a group, and each bit of it
	}
}

// AddFilter notes what a filter reads, which may be nil.
func (r *Usage) AddFilter(f *Filter) {
	if f == nil {
		return
	}
	r.Tests++
	if f.Op == OpIn {
		r.column(f.Column, len(f.Spans))
		if r.LooksUp(f.Column, len(f.Spans)) {
			r.lookUp(f.Column, 1)
		}
	}
	for _, term := range f.Terms {
		r.column(term.Column, 0)
	}
	for _, child := range f.Children {
		r.AddFilter(child)
	}
}

func (s *Scan) usage(table *schema.Schema) *Usage {
	r := Domains{table, s.Days.Len()}.NewUsage()
	r.addScan(s)
	return r
}

// ReadsDay reports whether a row's day matters to a valid scan, once the row is known to be in its range.
func (s *Scan) ReadsDay(table *schema.Schema) bool { return s.usage(table).Day }
