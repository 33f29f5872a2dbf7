package upload_test

import (
	"fmt"
	"slices"

	"ration/client/load"
)

// A plain table says what the manual does about loads, for every kind of table. Its rows lie in periods, which are
// the days of events, the years of spans and months, and for patients just one.
type plainTable struct {
	kind   string
	hasKey bool
	places int // of a patient in a period

	firstPeriod, lastPeriod int // loaded, and not retired
	copies                  []plainCopy
	erased                  []int
	movedBy                 [plainPatients]int // from each ID to the one that merges have kept
	updates                 int                // each adds a column and a code
	// hasUnnamedParts says that the rows with no source may have come in several files.
	hasUnnamedParts bool
	// misread has the periods that their sources have not replaced since an update of how rows are known, for which nobody has vouched.
	misread []plainFeed
}

type plainFeed struct {
	source  string
	period  int
	hadRows bool // at the update
}

const plainPatients = 4

type plainRow struct {
	serial        int // its key. It also fixes its patient and its source.
	edition, code int
	first, last   int // periods
	added         int // how many of the added columns have a value
	movedBy       int // as in the table, for its first ID
}

func (r plainRow) firstID() int   { return r.serial / len(modelSources) % plainPatients }
func (r plainRow) patient() int   { return r.firstID() + r.movedBy }
func (r plainRow) source() string { return modelSources[r.serial%len(modelSources)] }

// A plainCopy is a row in one of its periods.
type plainCopy struct {
	plainRow
	period int
}

type plainLoad struct {
	load.Options
	first, last int // periods
	file        []plainRow
}

func where[T any](all []T, test func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(one T) bool { return !test(one) })
}

// minus takes one equal element away for each of some others.
func minus[T comparable](all, others []T) []T {
	all = slices.Clone(all)
	for _, other := range others {
		if i := slices.Index(all, other); i >= 0 {
			all = slices.Delete(all, i, i+1)
		}
	}
	return all
}

// rowsOf returns the rows that a job on all periods sees in some copies.
func (p *plainTable) rowsOf(copies []plainCopy) (rows []plainRow) {
	for _, c := range copies {
		if c.period == max(c.first, p.firstPeriod) {
			rows = append(rows, c.plainRow)
		}
	}
	return rows
}

// divide returns the stored copies that a load leaves alone, those that it takes away, and those that it adds if there is room.
func (p *plainTable) divide(l plainLoad) (staying, leaving, coming []plainCopy) {
	named := map[int]bool{}
	for _, r := range l.file {
		named[r.serial] = p.kind == "spans" || l.first <= r.first && r.first <= l.last
		for period := max(r.first, l.first); period <= min(r.last, l.last) && !l.Delete && !slices.Contains(p.erased, r.patient()); period++ {
			coming = append(coming, plainCopy{r, period})
		}
	}
	leaving = where(p.copies, func(c plainCopy) bool {
		switch {
		case l.Append || c.period < l.first || c.period > l.last:
			return false
		case l.Correct || l.Delete:
			return named[c.serial]
		}
		return c.source() == l.Source || l.replacesAll() && (l.AllowFewer || p.kind != "patients")
	})
	staying = minus(p.copies, leaving)
	return staying, leaving, minus(coming, staying)
}

func (l plainLoad) replaces() bool    { return !l.Append && !l.Correct && !l.Delete }
func (l plainLoad) replacesAll() bool { return l.replaces() && l.Source == "" && !l.OnlyUnnamed }

func (l plainLoad) hasEveryRowTwice() bool {
	rows := where(l.file, func(r plainRow) bool { return r.first <= l.last && l.first <= r.last })
	return len(rows) > 0 && !slices.ContainsFunc(rows, func(r plainRow) bool { return !slices.Contains(minus(rows, []plainRow{r}), r) })
}

// allSucceeded reports whether each leaving row comes again, or has a successor of its own among the other coming ones.
func (p *plainTable) allSucceeded(leaving, coming []plainCopy) bool {
	var pairAll func(gone, others []plainRow) bool
	pairAll = func(gone, others []plainRow) bool {
		return len(gone) == 0 || slices.ContainsFunc(others, func(r plainRow) bool {
			succeeds := p.hasKey && r.serial == gone[0].serial || !p.hasKey && r.first <= gone[0].last && gone[0].first <= r.last
			return succeeds && pairAll(gone[1:], minus(others, []plainRow{r}))
		})
	}
	for patient := range plainPatients {
		isOwn := func(r plainRow) bool { return r.patient() == patient }
		if old, sent := where(p.rowsOf(leaving), isOwn), where(p.rowsOf(coming), isOwn); !pairAll(minus(old, sent), minus(sent, old)) {
			return false
		}
	}
	return true
}

// allComeAgain reports whether each leaving row has a coming one of its own that differs at most in its edition and the added columns.
func allComeAgain(leaving, coming []plainCopy) bool {
	bare := func(copies []plainCopy) (all []plainCopy) {
		for _, c := range copies {
			c.edition, c.added = 0, 0
			all = append(all, c)
		}
		return all
	}
	return len(minus(bare(leaving), bare(coming))) == 0
}

// taken counts the copies that share a patient and a period with one.
func taken(copies []plainCopy, with plainCopy) int {
	return len(where(copies, func(c plainCopy) bool { return c.period == with.period && c.patient() == with.patient() }))
}

func (l plainLoad) clears(f plainFeed) bool {
	return l.replaces() && l.first <= f.period && f.period <= l.last && (l.replacesAll() || l.Source == f.source)
}

// mayHaveSent reports whether a source's rows can have come from the load's sender.
func (l plainLoad) mayHaveSent(source string) bool {
	return source == l.Source || source == "" || l.Source == ""
}

// overlaps reports whether an append has a span or a month without a key that could be a correction of a stored one.
func (p *plainTable) overlaps(l plainLoad) bool {
	staying, _, coming := p.divide(l)
	for _, r := range l.file { // a row that comes again is not corrected
		for period := r.first; period <= r.last; period++ {
			staying = minus(staying, []plainCopy{{r, period}})
		}
	}
	return l.Append && !p.hasKey && p.kind != "events" && slices.ContainsFunc(coming, func(c plainCopy) bool {
		return slices.ContainsFunc(staying, func(old plainCopy) bool {
			return old.patient() == c.patient() && old.period == c.period && l.mayHaveSent(old.source())
		})
	})
}

// mustStop reports whether a load would leave a row that it may bring again beside one that it adds.
func (p *plainTable) mustStop(l plainLoad, added []plainCopy) bool {
	staying, _, _ := p.divide(l)
	return p.overlaps(l) || len(added) > 0 && slices.ContainsFunc(staying, func(c plainCopy) bool {
		return c.source() == l.Source && slices.Contains(p.misread, plainFeed{l.Source, c.period, true})
	})
}

// mayStop reports whether the manual has a reason for a load to stop.
func (p *plainTable) mayStop(l plainLoad) bool {
	if p.overlaps(l) || slices.ContainsFunc(p.misread, func(f plainFeed) bool { return l.mayHaveSent(f.source) && !l.clears(f) }) {
		return true
	}
	staying, leaving, coming := p.divide(l)
	for _, old := range staying {
		mayDouble := func(c plainCopy) bool {
			return old.serial == c.serial && (p.hasKey || l.Append && old.period == c.period && old.added < c.added)
		}
		hasItsKey := func(r plainRow) bool {
			return l.Delete && old.serial == r.serial || p.kind == "patients" && l.Append && old.patient() == r.patient() && (old.source() == "") != (l.Source == "")
		}
		mayCorrect := func(c plainCopy) bool {
			return l.OnlyUnnamed && !p.hasKey && old.patient() == c.patient() && old.period == c.period
		}
		if slices.ContainsFunc(coming, mayDouble) || slices.ContainsFunc(l.file, hasItsKey) || slices.ContainsFunc(minus(coming, leaving), mayCorrect) {
			return true
		}
	}
	if l.AllowFewer || l.Append || l.Delete {
		return false
	}
	changes, isNamed := len(minus(leaving, coming)) > 0, func(c plainCopy) bool { return c.source() != "" && l.first <= c.period && c.period <= l.last }
	isCrowded := slices.ContainsFunc(coming, func(c plainCopy) bool { return taken(staying, c)+taken(coming, c) > p.places })
	return l.replaces() && !p.allSucceeded(leaving, coming) || l.replacesAll() && slices.ContainsFunc(p.copies, isNamed) ||
		changes && (isCrowded && (p.hasKey || p.kind == "spans" || !allComeAgain(leaving, coming)) || l.replaces() && l.Source == "" && p.hasUnnamedParts)
}

// accept checks the copies that a load has left, and takes them for the table's. Which of too many get a place is not its business.
func (p *plainTable) accept(l plainLoad, after []plainCopy) (dropped int, _ error) {
	staying, leaving, coming := p.divide(l)
	added := minus(after, staying)
	if lost, strange := minus(staying, after), minus(added, coming); len(lost)+len(strange) > 0 {
		return 0, fmt.Errorf("it lost %v, and added %v", lost, strange)
	}
	if p.mustStop(l, added) {
		return 0, fmt.Errorf("it added %v, which may be stored already", added)
	}
	reread := slices.Clone(leaving) // as a file would bring them now
	for i := range reread {
		reread[i].added = p.updates
	}
	if evicted := minus(minus(reread, minus(reread, coming)), added); len(evicted) > 0 {
		return 0, fmt.Errorf("%v came again, and lost their places", evicted)
	}
	missing := minus(coming, added)
	for _, c := range missing {
		if taken(after, c) < p.places && !slices.Contains(missing, plainCopy{c.plainRow, c.period - 1}) {
			return 0, fmt.Errorf("%v had room", c)
		}
	}
	var earlier []plainCopy
	for _, c := range after {
		if c.period > max(c.first, p.firstPeriod) {
			earlier = append(earlier, plainCopy{c.plainRow, c.period - 1})
		}
		if taken(after, c) > p.places || p.hasKey && len(where(p.rowsOf(after), func(r plainRow) bool { return r.serial == c.serial })) > 1 {
			return 0, fmt.Errorf("%v passes the limit, or has a key twice", c)
		}
	}
	if gaps := minus(earlier, after); len(gaps) > 0 {
		return 0, fmt.Errorf("%v are missing, and their next years are not", gaps)
	}
	if l.Correct { // a span whose new dates are outside the table's years goes
		leaving = where(leaving, func(old plainCopy) bool {
			return slices.ContainsFunc(coming, func(c plainCopy) bool { return c.serial == old.serial })
		})
	}
	if !l.AllowFewer && !l.Delete && (!p.allSucceeded(leaving, added) || slices.ContainsFunc(leaving, func(c plainCopy) bool { return c.source() != l.Source })) {
		return 0, fmt.Errorf("some of %v went with no flag", leaving)
	}
	p.copies, p.hasUnnamedParts = after, p.hasUnnamedParts || l.Source == "" && !l.replaces()
	p.misread = slices.DeleteFunc(p.misread, l.clears)
	return len(missing), nil
}

// merge checks the copies that a merge of two IDs has left, and takes them for the table's.
func (p *plainTable) merge(from, into int, stored func() []plainCopy) error {
	from, into = from+p.movedBy[from], into+p.movedBy[into]
	for id := range p.movedBy {
		if id+p.movedBy[id] == from {
			p.movedBy[id] = into - id
		}
	}
	staying := where(p.copies, func(c plainCopy) bool { return c.patient() != from || from == into })
	coming := minus(p.copies, staying)
	for i := range coming {
		coming[i].movedBy = p.movedBy[coming[i].firstID()]
	}
	if slices.Contains(p.erased, from) || slices.Contains(p.erased, into) {
		p.erased, coming, staying = append(p.erased, into), nil, where(staying, func(c plainCopy) bool { return c.patient() != into })
	}
	if p.kind == "patients" { // a source has one row of each
		coming = where(coming, func(c plainCopy) bool {
			return !slices.ContainsFunc(staying, func(own plainCopy) bool { return own.patient() == into && own.source() == c.source() })
		})
	}
	p.copies = stored()
	added := minus(p.copies, staying)
	if lost, strange := minus(staying, p.copies), minus(added, coming); len(lost)+len(strange) > 0 {
		return fmt.Errorf("it lost %v, and added %v", lost, strange)
	}
	missing := minus(coming, added)
	for _, c := range coming {
		if now := taken(p.copies, c); now > p.places || now < p.places && slices.Contains(missing, c) && !slices.Contains(missing, plainCopy{c.plainRow, c.period - 1}) {
			return fmt.Errorf("%v passes the limit, or had room", c)
		}
	}
	return nil
}
