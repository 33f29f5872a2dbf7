package ingest

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"ration/internal/apitypes"
	"ration/internal/day"
	"ration/internal/ingest/table"
	"ration/internal/schema"
	"ration/internal/schema/dates"
)

// A row may be stored on another day than it gets now, if an update has changed the day's header or its format.
// Only the loader has the text, so it reads each row in the earlier ways too, and the nodes check those days.

// A formerReading is one of Options.EarlierReadings, ready for use.
type formerReading struct {
	schema.DayReading
	column int // in a batch, where it is empty if the file lacks the header
	dates  *dates.Parser
}

type daySet map[day.Day]bool

func newDaySets(count int) (sets []daySet) {
	for range count {
		sets = append(sets, daySet{})
	}
	return sets
}

// wantFormers fills in the plan's formers, and has their columns read.
func (p *plan) wantFormers(options *table.Options) (err error) {
	for _, reading := range p.options.EarlierReadings {
		former := formerReading{DayReading: reading}
		former.column = slices.IndexFunc(options.Wanted, func(header string) bool { return schema.Identifier(header) == schema.Identifier(reading.Header) })
		if former.column < 0 {
			former.column = len(options.Wanted)
			options.Wanted, options.Spare = append(options.Wanted, reading.Header), options.Spare+1
		}
		// An earlier load may have had this one's flag, or none.
		for _, format := range slices.Compact([]string{reading.Format, cmp.Or(p.options.DateFormat, reading.Format)}) {
			if former.dates, err = (schema.Day{Zone: p.schema.Day.Zone}).Parser(format); err != nil {
				return err
			}
			p.formers = append(p.formers, former)
		}
	}
	return nil
}

// formerDay returns the day that a text had.
func (p *plan) formerDay(former *formerReading, text []byte) (_ day.Day, isReadable bool) {
	reading, err := former.dates.Read(plainText(text))
	if err != nil || !reading.Zoned {
		return reading.Day, err == nil
	}
	if reading = p.inMidnightZone(reading); reading.Midnight && p.takesMidnightsForDates() {
		return reading.Written, true
	}
	return reading.Day, true
}

// noteFormerDays notes where the selected rows would have gone, if not where they go now.
func (v *visitCoder) noteFormerDays() {
	_, _, lasts := v.plan.schema.Ends()
	for i := range v.plan.formers {
		former := &v.plan.formers[i]
		var last []byte
		var of day.Day
		var isReadable bool
		for _, row := range v.selected {
			if text := v.batch.Columns[former.column][row]; !bytes.Equal(text, last) {
				last = text
				if of, isReadable = v.plan.formerDay(former, text); lasts { // its first copy may be in a later year than its start
					of = max(of, (v.plan.options.Days.First - 1).NewYear(1))
				}
				if v.plan.schema.HasSpans() {
					of = of.NewYear(0)
				}
			}
			if isReadable && uint32(of) != v.dayOfRow[row] {
				v.formerDays[i][of] = true
			}
		}
	}
}

func gatherFormerDays(workers []*visitCoder) []daySet {
	all := workers[0].formerDays
	for _, worker := range workers[1:] {
		for i := range all {
			maps.Copy(all[i], worker.formerDays[i])
		}
	}
	return all
}

// FormerDays returns the other days that Options.EarlierReadings give to the loaded rows.
func (d *Days) FormerDays() (all []apitypes.FormerDays) {
	for _, reading := range d.plan.options.EarlierReadings {
		days := daySet{}
		for i, former := range d.plan.formers {
			if former.DayReading == reading {
				maps.Copy(days, d.formerDays[i])
			}
		}
		var spans []apitypes.Span
		for _, of := range slices.Sorted(maps.Keys(days)) {
			if days[of-1] {
				spans[len(spans)-1].To = of
			} else {
				spans = append(spans, apitypes.Span{From: of, To: of})
			}
		}
		if spans != nil {
			all = append(all, apitypes.FormerDays{Reading: reading, Days: spans})
		}
	}
	return all
}
