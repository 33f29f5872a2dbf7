package segment

import (
	"iter"

	"ration/internal/day"
	"ration/internal/planes"
)

// decodedRows is how many rows a Decoder gives at a time. They stay in the core's cache, and take a few microseconds.
const decodedRows = 2048

// A Decoder reads all of a segment's rows without their sources and keys. It has fetched all that it needs, so it can't fail or wait.
type Decoder struct {
	segment *Segment
	planes  []planes.Planes // the patients, and then any columns
}

// Decoder fetches the rows' patients, and their columns too if those are wanted.
func (s *Segment) Decoder(withColumns bool) (*Decoder, error) {
	d, sections := &Decoder{segment: s}, []*section{s.patients}
	if withColumns {
		sections = append(sections, s.columns[0]...)
	}
	for _, section := range sections {
		fetched, err := s.planes(section)
		if err != nil {
			return nil, err
		}
		d.planes = append(d.planes, fetched)
	}
	return d, nil
}

// On yields the rows of some days in their order, some of one day at a time. They are valid until the next.
func (d *Decoder) On(days day.Range) iter.Seq2[day.Day, Rows] {
	return func(yield func(day.Day, Rows) bool) { d.decode(days.Intersect(d.segment.Days), yield) }
}

func (d *Decoder) decode(days day.Range, yield func(day.Day, Rows) bool) {
	s, buffers, lists := d.segment, make([][decodedRows]uint32, len(d.planes)), make([][]uint32, len(d.planes))
	for of := days.First; of <= days.Last; of++ {
		first, count := s.rowsOf(day.Range{First: of, Last: of})
		for end := first + count; first < end; first += count {
			count = min(end-first, decodedRows-first%64)
			for i, stored := range d.planes {
				if stored.Count == 0 {
					clear(buffers[i][:])
				}
				if lists[i] = stored.GetInto(buffers[i][:], first, count); i > 0 {
					s.period.Shape[i-1].ToValues(lists[i])
				}
			}
			if !yield(of, Rows{Patients: lists[0], Values: lists[1:]}) {
				return
			}
		}
	}
}
