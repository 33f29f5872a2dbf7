package cohort

import (
	"fmt"
	"slices"

	"ration/internal/planes"
	"ration/internal/scan"
	"ration/internal/schema"
	"ration/internal/segment"
)

// Pass makes several readings of the same table and days at once, which takes little longer than one.
type Pass struct {
	readings []*Reading
	reader   *segment.Reader
}

// mostPassReadings bounds the arrays of state that a pass keeps in the cache.
const mostPassReadings = 16

// passesFor groups the readings, in the order in which they are given.
func (c *compiler) passesFor(readings []*Reading) (passes []*Pass, err error) {
	placed := make([]bool, len(c.readings))
	for _, r := range readings {
		if placed[r.index] {
			continue
		}
		at := slices.IndexFunc(passes, func(p *Pass) bool {
			return p.readings[0].position == r.position && p.readings[0].Days == r.Days && len(p.readings) < mostPassReadings
		})
		if at < 0 {
			at, passes = len(passes), append(passes, &Pass{})
		}
		passes[at].readings, placed[r.index] = append(passes[at].readings, r), true
	}
	for _, p := range passes {
		if err := c.finish(p); err != nil {
			return nil, err
		}
	}
	return passes, nil
}

// finish makes a pass ready once its columns are known, and adds its price. A patient's rows of one day are
// read together, so only the first of them has to fetch each piece of the patient's state.
func (c *compiler) finish(p *Pass) (err error) {
	first := p.readings[0]
	filters := &scan.Scan{Days: first.Days, Measures: each(p.readings, func(r *Reading) scan.Measure { return scan.Measure{Where: r.filter()} })}
	if planes.Weigh(first.Table, filters, scan.MaxProgramBytes-c.tableBytes) != nil {
		return fmt.Errorf("%w: its conditions list too many values", ErrTooLarge)
	}
	// The measures only kept the filters apart while they were weighed. Nothing is counted here.
	filters.Measures, filters.Where = nil, &scan.Filter{Op: scan.OpOr, Children: each(p.readings, (*Reading).filter)}
	c.tableBytes += filters.ProgramBytes
	c.time(first.days(), int64(filters.Shift(first.Table)))
	c.priceColdDays(p)
	for _, r := range p.readings {
		c.tableBytes += int64(2+len(r.Columns)) * 2 * 4 * mostChunkRows
		c.time(r.days(), c.stateTime(1))
		c.time(r.rows(), int64(2+2*len(r.Columns))*loopTime)
		if !hasDays(r.Table) {
			c.time(r.rows(), c.stateTime(int64(len(r.Columns))))
		}
		if r.shelved {
			c.time(r.days(), c.stateTime(3))
			c.time(r.rows(), int64(8+4*len(r.Columns))*loopTime)
		}
	}
	p.reader, err = segment.NewReader(first.Table, first.Days, each(p.readings, func(r *Reading) planes.Choice {
		return planes.Choice{Where: r.filter(), Columns: r.Columns, Days: r.usesDays}
	})...)
	return err
}

// priceColdDays takes another job to have emptied the caches before each of a patient's days in a pass.
// The later steps have all those days together. journal/cold-days.md has the argument.
func (c *compiler) priceColdDays(p *Pass) {
	if !hasDays(p.readings[0].Table) {
		return
	}
	var dayTime int64
	for _, r := range p.readings {
		if r.shelved {
			dayTime, c.coldDays = dayTime+coldTime, c.coldDays.plus(r.rows().times(coldRowTime))
		}
		for _, f := range r.folds {
			dayTime += f.coldTime
		}
	}
	c.coldDays = c.coldDays.plus(p.readings[0].days().times(max(dayTime, coldFlagTime)))
}

// filter also leaves out a row if one of the reading's columns has a code that a later revision of the schema declares.
// The program has no number for such a code, and so would take it for another, or for NULL.
func (r *Reading) filter() *scan.Filter {
	tests := []*scan.Filter{r.Where}
	for _, position := range r.Columns {
		if c := &r.Table.Columns[position]; c.Type == schema.Category {
			tests = append(tests, scan.In(position, scan.Span{Last: c.Size()}))
		}
	}
	if len(tests) == 1 {
		return r.Where
	}
	return &scan.Filter{Op: scan.OpAnd, Children: slices.DeleteFunc(tests, func(test *scan.Filter) bool { return test == nil })}
}
