package cohort

import "math"

// limit drops the limits that the operators and the tables' own limits already keep. If any is left, it has the output's rows sorted.
func (c *compiler) limit(o *output, l Limits) {
	rows, width := o.rows.rows, len(o.rows.columns)-1
	days, groups := o.rows.columns[0], o.rows.columns[width]
	unless := func(limit int, most int64) int {
		return int(choose(int64(limit) >= min(most, rows.total), 0, int64(limit)))
	}
	o.limits = Limits{
		RowsPerDay:   unless(l.RowsPerDay, days.alike),
		Days:         unless(l.Days, days.distinct),
		Groups:       unless(l.Groups, min(groups.distinct, int64(o.groups))),
		RowsPerGroup: unless(l.RowsPerGroup, groups.alike),
		Rows:         unless(l.Rows, countless),
	}
	if o.limits == (Limits{}) {
		return
	}
	o.rows = c.project(c.sorted(o.rows, ascending(c.values(fields(0, width), o.rows.shape))), fields(0, width+1))
	o.bytes += 8 * int64(o.groups)
	c.loops(rows, 3+width)
	c.time(rows, 2*branchTime+c.accesses(1, o.bytes))
}

// limiter applies Limits to sorted rows.
type limiter struct {
	Limits
	// For each group: the last patient who reached it, and how many of their rows it has.
	stamps, counts []uint32
}

// newLimiter returns nil if there are no limits.
func (o *output) newLimiter(state *memory) *limiter {
	if o.limits == (Limits{}) {
		return nil
	}
	l := &limiter{o.limits, state.positions.zeros(o.groups), state.positions.zeros(o.groups)}
	for _, limit := range []*int{&l.RowsPerDay, &l.Days, &l.Groups, &l.RowsPerGroup, &l.Rows} {
		if *limit == 0 {
			*limit = math.MaxInt
		}
	}
	return l
}

// keep lists the rows that are within the limits. A patient's stamp is firstStamp plus their place on the shelf.
func (l *limiter) keep(m *memory, r relation, firstStamp uint32) []uint32 {
	kept, days, groups := m.positions.take(r.len())[:0], r.columns[0], r.columns[len(r.columns)-1]
	var used Limits
	for row, patient := range paced(m.pacer, r.patients, 2*branchTime+sharedCacheTime) {
		if row == 0 || patient != r.patients[row-1] {
			used = Limits{Days: 1}
		} else if days[row] != days[row-1] {
			used.Days, used.RowsPerDay = used.Days+1, 0
		}
		if used.RowsPerDay++; used.RowsPerDay > l.RowsPerDay || used.Days > l.Days {
			continue
		}
		group := groups[row]
		if l.stamps[group] != firstStamp+patient {
			if used.Groups == l.Groups {
				continue
			}
			used.Groups, l.stamps[group], l.counts[group] = used.Groups+1, firstStamp+patient, 0
		}
		if int(l.counts[group]) < l.RowsPerGroup && used.Rows < l.Rows {
			kept, used.Rows = append(kept, uint32(row)), used.Rows+1
			l.counts[group]++
		}
	}
	return kept
}
