package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/trim"
)

// What a job needs to know about loads is kept by day, so a job's time follows its range of days and not the
// number of loads. The loads themselves are kept in memory only while they are recent.

// A loadedDay is what the loads so far have left of one day. Its loads have no parcels.
type loadedDay struct {
	first, last *Load   // nil if the day is not loaded
	folds       []*Load // by table: the last load that did more than append, or nil
	firsts      []*Load // by table: the first load of any kind, or nil
	lasts       []*Load // by table: the last load of any kind, or nil
	arrived     feedSet // the feeds that have loaded the day
	owed        feedSet // see owedOnNewDays
	// isUnmeasured says that the day has rows from a load whose losses nobody counted.
	isUnmeasured bool
}

type dayPage struct {
	days    [pageDays]loadedDay
	version uint64 // of the last load of any of its days
	loaded  int    // how many of them are loaded
}

// Span is a run of days that the same load was the last to change.
type Span struct {
	Days day.Range
	Load *Load
}

// add makes a load the last one of its days.
func (d *Dataset) add(load Load, isMeasured bool) {
	content := fmt.Append(nil, d.History(load.Version), load.ID, int(load.Days.First), int(load.Days.Last), load.Digests)
	if load.Parcels != nil {
		digest := digestOfParcels(load.Parcels)
		content = append(append(content, load.Seed[:]...), digest[:]...)
	}
	hash := sha256.Sum256(content)
	load.History, load.expected = binary.BigEndian.Uint64(hash[:]), d.expected

	d.noteNight(&load)
	load.covered, load.owed = d.OpenDays(), d.owedOnNewDays(&load)
	lasting := load
	lasting.Parcels = nil
	after := daysAfterLoad{load: &lasting, isMeasured: isMeasured}
	if count := len(d.daysAfter); count > 0 {
		after.number = d.daysAfter[count-1].number + 1
	}
	if !load.CreatesNoDay() {
		after.feed = d.addFeed(load.Table, load.Source)
		if !d.hasDays {
			d.Oldest, d.Newest, d.hasDays = load.Days.First, load.Days.Last, true
		}
		d.Oldest, d.Newest = min(d.Oldest, load.Days.First), max(d.Newest, load.Days.Last)
	}
	after.pages = after.from(d.days)
	d.days, d.Loads, d.daysAfter = after.pages, append(d.Loads, load), append(d.daysAfter, after) // in place: see View
}

func (l *loadedDay) add(of day.Day, load *Load, feed int, isMeasured bool) {
	if !l.hasTable(load.Table) {
		l.owed, l.firsts = l.owed.union(load.owedOn(of)), withLoad(l.firsts, load)
	}
	l.first, l.last = cmp.Or(l.first, load), load
	if load.Kind != bucket.Delete {
		l.arrived = l.arrived.with(feed)
	}
	l.lasts = withLoad(l.lasts, load)
	if !load.Appends {
		l.folds = withLoad(l.folds, load)
		if load.Table == 0 && load.Source == 0 { // releases that counted no losses had no other tables or sources
			l.isUnmeasured = false
		}
	}
	l.isUnmeasured = l.isUnmeasured || !isMeasured
}

// hasTable reports whether some load of a table has covered the day.
func (l *loadedDay) hasTable(table int) bool { return table < len(l.lasts) && l.lasts[table] != nil }

// withLoad returns a copy of a list by table, with a load in its table's place.
func withLoad(byTable []*Load, load *Load) []*Load {
	changed := make([]*Load, max(len(byTable), load.Table+1))
	copy(changed, byTable)
	changed[load.Table] = load
	return changed
}

// recentLoads is how many loads stay in memory even if no pin needs them.
const recentLoads = 1024

// forgetLoads frees the loads before a version, once no pin needs the data as it was before that version.
// It waits until many can go at once, as it copies the others.
func (d *Dataset) forgetLoads(before uint64) {
	if count := min(d.loadsUpTo(before)-1, len(d.Loads)-recentLoads); count >= recentLoads/4 {
		first := d.daysAt(count)
		d.forgottenIDs = slices.Clip(d.forgottenIDs)
		for _, load := range d.Loads[:count] {
			d.forgottenIDs = append(d.forgottenIDs, load.ID)
		}
		d.Loads, d.daysAfter, d.hasForgotten = slices.Clone(d.Loads[count:]), slices.Clone(d.daysAfter[count:]), true
		d.daysAfter[0].pages, d.daysAfter[0].isDropped = first, false
	}
	d.dropDays(before)
}

// CommittedIDs yields the ID of every load that the dataset has had, also of those that are no longer in Loads.
func (d *Dataset) CommittedIDs(yield func(uint64) bool) {
	for _, id := range d.forgottenIDs {
		if !yield(id) {
			return
		}
	}
	for i := range d.Loads {
		if !yield(d.Loads[i].ID) {
			return
		}
	}
}

// ForgottenUpTo returns a version after which LoadsAfter has every load.
func (d *Dataset) ForgottenUpTo() uint64 {
	if !d.hasForgotten {
		return 0
	}
	return d.Loads[0].Version
}

// Unshare gives the dataset lists of its own. A simulation needs that to derive two histories from one View.
func (d *Dataset) Unshare() { d.Loads, d.daysAfter = slices.Clone(d.Loads), slices.Clone(d.daysAfter) }

// dayIndex says what the loads so far have brought to each day, and from which feeds. It needs no schema, and no load's own record.
type dayIndex struct {
	Oldest, Newest day.Day // meaningless unless HasDays
	// Retired is the last of the days that can never be read or loaded again, or nil.
	Retired *day.Day
	// LastNewSender is the version of the last load that may have brought a sender's first rows of a table.
	LastNewSender uint64
	hasDays       bool
	days          pages[dayPage]
	nights        map[int][]night // by table
	feeds         []*feed
	feedNumbers   map[feedName]int
	expected      *expectations // nil if nothing ever was
}

// eachDay visits the loaded days of a range, in order.
func (d *dayIndex) eachDay(days day.Range) iter.Seq2[day.Day, *loadedDay] {
	return func(yield func(day.Day, *loadedDay) bool) {
		within := days.Intersect(d.days.extent())
		for of := within.First; of <= within.Last; of++ {
			if page := d.days.page(pageOf(of)); page != nil && page.days[placeInPage(of)].last != nil && !yield(of, &page.days[placeInPage(of)]) {
				return
			}
		}
	}
}

// LoadedDays returns the range from the first loaded day to the last, which is empty before the first load.
func (d *dayIndex) LoadedDays() day.Range {
	if !d.hasDays {
		return day.Range{First: 1}
	}
	return day.Range{First: d.Oldest, Last: d.Newest}
}

// HasDays reports whether any day was ever loaded. An erasure may come before that.
func (d *dayIndex) HasDays() bool { return d.hasDays }

// FirstLoaded returns when each loaded day came to exist.
func (d *dayIndex) FirstLoaded() map[day.Day]time.Time {
	times := map[day.Day]time.Time{}
	for of, loaded := range d.eachDay(d.LoadedDays()) {
		times[of] = time.UnixMilli(loaded.first.unixMillis)
	}
	return times
}

// Spans returns every loaded day's last load, in order of day.
func (d *dayIndex) Spans() []Span {
	spans, _, _ := d.Resolve(d.LoadedDays())
	return spans
}

// Resolve returns the last loads of the loaded days in the range, the
// greatest of their versions, and the first day that is not loaded, if any.
func (d *dayIndex) Resolve(days day.Range) (spans []Span, version uint64, missing *day.Day) {
	for of, loaded := range d.eachDay(days) {
		if last := len(spans) - 1; last >= 0 && spans[last].Load == loaded.last {
			spans[last].Days.Last = of
		} else {
			spans = append(spans, Span{day.Range{First: of, Last: of}, loaded.last})
		}
	}
	version, missing = d.Version(days)
	return spans, version, missing
}

// Version is Resolve without the spans, and allocates nothing if every day is
// loaded. Given the range, the version determines the rows of every day in it.
func (d *dayIndex) Version(days day.Range) (version uint64, missing *day.Day) {
	next, known := days.First, days.Intersect(d.days.extent()) // next stops advancing at the first gap
	for number := pageOf(known.First); number <= pageOf(known.Last); number++ {
		page, within := d.days.page(number), daysOfPage(number).Intersect(known)
		if page != nil && page.loaded == pageDays && within.Len() == pageDays && next == within.First {
			version, next = max(version, page.version), within.Last+1
			continue
		}
		for of, loaded := range d.eachDay(within) {
			version = max(version, loaded.last.Version)
			if of == next {
				next++
			}
		}
	}
	if next <= days.Last {
		return version, new(next)
	}
	return version, nil
}

// TableDays returns the runs of consecutive days, within a range, on which some source has loaded a table.
func (d *dayIndex) TableDays(table int, days day.Range) (runs []day.Range) {
	feeds := make(feedSet, len(d.feeds)/64+1)
	for index, f := range d.feeds {
		if f.table == table {
			feeds[index/64] |= 1 << (index % 64)
		}
	}
	for of, loaded := range d.eachDay(days) {
		switch last := len(runs) - 1; {
		case !loaded.arrived.hasAny(feeds):
		case last >= 0 && runs[last].Last+1 == of:
			runs[last].Last = of
		default:
			runs = append(runs, day.Range{First: of, Last: of})
		}
	}
	return runs
}

// MissingDay returns the first day of a range on which a table is not loaded, or nil. Other tables may be loaded on that day.
func (d *dayIndex) MissingDay(table int, days day.Range) *day.Day {
	if days == day.UndatedRange && d.HasPatients(table) {
		return nil
	}
	next := days.First
	if runs := d.TableDays(table, days); len(runs) > 0 && runs[0].First == next {
		next = runs[0].Last + 1
	}
	if next > days.Last {
		return nil
	}
	return new(next)
}

// LossBound returns the bound that held when any of some days was last loaded, or trim.Unknown if one of them
// was not measured. It follows from which loads there were and what their stewards stated, and not from rows.
//
// isCounted is false if all of the days were loaded before the dataset's first measured load. A node of
// release 0.3.0 may have computed an answer about those, so that answer must say nothing of losses.
func (d *dayIndex) LossBound(days day.Range) (bound trim.Bound, isCounted bool) {
	last := d.LastLoad(days)
	if last == nil || last.bound == trim.Unknown {
		return trim.Unknown, false
	}
	if d.HasUnmeasuredRows(days) {
		return trim.Unknown, true
	}
	return last.bound, true
}

// HasUnmeasuredRows reports whether one of some days has rows that nobody counted, as no release before 0.4.0 did.
func (d *dayIndex) HasUnmeasuredRows(days day.Range) bool {
	for _, loaded := range d.eachDay(days) {
		if loaded.isUnmeasured {
			return true
		}
	}
	return false
}

// LastLoad returns the newest load of any of some days, without its parcels, or nil. A charge pins its version and history.
func (d *dayIndex) LastLoad(days day.Range) *Load {
	version, _ := d.Version(days)
	return d.lastLoadAt(version, days)
}

// lastLoadAt returns the load with a version if it is still the last of one of some days.
func (d *dayIndex) lastLoadAt(version uint64, days day.Range) *Load {
	days = days.Intersect(d.days.extent())
	for number := pageOf(days.First); number <= pageOf(days.Last); number++ {
		if page := d.days.page(number); page == nil || page.version < version {
			continue
		}
		for _, loaded := range d.eachDay(daysOfPage(number)) {
			if loaded.last.Version == version {
				return loaded.last
			}
		}
	}
	return nil
}

// AsOf returns the dataset with only the loads up to a version, which is how a charge's data is found after
// later loads. It goes back no further than the oldest of Loads. The days that a pin names have not changed before that.
func (d *Dataset) AsOf(version uint64) *Dataset {
	count := d.loadsUpTo(version)
	if d.hasForgotten {
		count = max(count, 1)
	}
	if count == len(d.Loads) {
		return d
	}
	earlier := *d
	earlier.Loads, earlier.daysAfter, earlier.days = d.Loads[:count:count], d.daysAfter[:count:count], pages[dayPage]{}
	earlier.hasDays = d.hasDays && (d.hasForgotten || slices.ContainsFunc(earlier.Loads, func(load Load) bool { return !load.CreatesNoDay() }))
	if earlier.hasDays {
		earlier.days = d.daysAt(count - 1)
		for earlier.Oldest = range earlier.eachDay(earlier.days.extent()) {
			break
		}
		for of := range earlier.eachDay(daysOfPage(pageOf(earlier.days.extent().Last))) {
			earlier.Newest = of
		}
	}
	return &earlier
}

// With returns the dataset as it would be if a load were committed.
func (d *Dataset) With(load Load) *Dataset {
	later := *d
	later.Unshare()
	load.Version = math.MaxUint64
	later.add(load, false)
	return &later
}

// LoadedSince reports whether any load came after a version of the catalog.
func (d *Dataset) LoadedSince(version uint64) bool {
	return len(d.Loads) > 0 && d.Loads[len(d.Loads)-1].Version > version
}

// HasChangedSince reports whether a load after a version may have changed what some tables hold on some days. Nil stands for all tables.
func (d *Dataset) HasChangedSince(version uint64, tables []uint32, days day.Range) bool {
	if newest, _ := d.Version(days); newest <= version || tables == nil || version < d.ForgottenUpTo() {
		return newest > version
	}
	return slices.ContainsFunc(d.LoadsAfter(version), func(load Load) bool {
		return load.Changed().Intersect(days).Len() > 0 && (load.Kind.Withdraws() || slices.Contains(tables, uint32(load.Table)))
	})
}

// LoadsAfter returns the loads that follow a version, in order. Of those that are older than Loads, it has only
// the ones that still matter to some day, without their parcels: its first, its last, and its last folds.
func (d *Dataset) LoadsAfter(version uint64) []Load {
	count := d.loadsUpTo(version)
	if count > 0 || !d.hasForgotten {
		return slices.Clip(d.Loads[count:])
	}
	var loads []Load
	listed := map[*Load]bool{nil: true}
	for _, loaded := range d.AsOf(version).eachDay(d.LoadedDays()) {
		for _, load := range append([]*Load{loaded.first, loaded.last}, loaded.folds...) {
			if !listed[load] && version < load.Version && load.Version < d.Loads[0].Version {
				listed[load], loads = true, append(loads, *load)
			}
		}
	}
	slices.SortFunc(loads, func(a, b Load) int { return cmp.Compare(a.Version, b.Version) })
	return append(loads, d.Loads...)
}

// History returns the History of the last load up to a version, or 0. A version that is older than
// Loads must be that of a load which is still the last of some day.
func (d *Dataset) History(version uint64) uint64 {
	if count := d.loadsUpTo(version); count > 0 {
		return d.Loads[count-1].History
	}
	if oldest := d.AsOf(version); d.hasForgotten {
		if load := oldest.lastLoadAt(version, oldest.LoadedDays()); load != nil {
			return load.History
		}
	}
	return 0
}

func (d *Dataset) loadsUpTo(version uint64) int {
	return sort.Search(len(d.Loads), func(i int) bool { return d.Loads[i].Version > version })
}
