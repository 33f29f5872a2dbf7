package catalog

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A source is one sender of rows, such as a hospital. Sources' names, the days that each has loaded, and
// what a steward expects of them are all public. None of it comes from rows: a load of an empty file counts as a load.

// mostSources bounds the named sources of one dataset.
const mostSources = 4096

var sourceName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckSourceName refuses a name that no source can have.
func CheckSourceName(name string) error {
	if !sourceName.MatchString(name) {
		return refuse(CodeInvalid, "a source's name is up to 63 letters, digits and . _ -, and starts with a letter or digit, unlike %q", name)
	}
	return nil
}

// checkSourceCount comes before a list is proposed, since every replica works through it, and again at each start.
func checkSourceCount(names []string) error {
	if len(names) > mostSources+1 { // with the loads that name none
		return refuse(CodeInvalid, "a dataset can have at most %d sources, so name each only once", mostSources)
	}
	return nil
}

// SourceNumber returns the number that a source has, or would get if it were the next to be named. The empty name has 0.
// Names match in any case, so that a slip can't store a source's rows twice.
func (d *Dataset) SourceNumber(name string) uint32 {
	if name == "" {
		return 0
	}
	return cmp.Or(d.sourceNumbers[strings.ToLower(name)], uint32(len(d.Sources)+1))
}

func (d *Dataset) addSource(name string) (uint32, error) {
	number := d.SourceNumber(name)
	if int(number) <= len(d.Sources) {
		return number, nil
	}
	if number > mostSources {
		return 0, refuse(CodeInvalid, "%s already has %d sources, which is the most", d.Schema.Name, mostSources)
	}
	d.Sources, d.sourceNumbers = append(slices.Clip(d.Sources), name), withKey(d.sourceNumbers, strings.ToLower(name), number)
	return number, CheckSourceName(name)
}

// An Expectation is a steward's word that a source loads a table for each of some days.
type Expectation struct {
	Table  int
	Source string
	Days   day.Range
	// LateAfter is how long after the end of a day the source has to load it.
	LateAfter time.Duration

	feed      int
	tableName string
}

// expectations are immutable, so that a load can point to those that were in force.
type expectations struct {
	list  []Expectation
	feeds feedSet // of all in the list
	// stated has each feed of which a steward has said anything, also that it is not expected.
	stated feedSet
}

func (e *expectations) statedFeeds() feedSet {
	if e == nil {
		return nil
	}
	return e.stated
}

// Expectations returns what is expected now.
func (d *dayIndex) Expectations() []Expectation {
	if d.expected == nil {
		return nil
	}
	return d.expected.list
}

// ExpectSources replaces what is expected of some sources in a table. With an empty range of days, nothing is.
func (c *Catalog) ExpectSources(ctx context.Context, actor, dataset string, table int, sources []string, days day.Range, lateAfter time.Duration) error {
	if err := checkSourceCount(sources); err != nil {
		return err
	}
	change := &catalogpb.ExpectSources{
		Dataset: dataset, Table: uint32(table), Sources: sources, FirstDay: int32(days.First), LastDay: int32(days.Last), LateAfterSeconds: int64(lateAfter / time.Second),
	}
	return c.order(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_ExpectSources{ExpectSources: change}})
}

func (d *Dataset) expectSources(change *catalogpb.ExpectSources) error {
	if int(change.Table) >= len(d.Schema.Tables) {
		return refuse(CodeInvalid, "%s has no such table", d.Schema.Name)
	}
	if table := d.Schema.Tables[change.Table]; table.IsUndated() {
		return refuse(CodeInvalid, "%s is a table of patients, so it has no days on which a source could be expected", table.Name)
	}
	next := &expectations{list: slices.Clone(d.Expectations()), stated: d.expected.statedFeeds()}
	for _, name := range change.Sources {
		source, err := d.addSource(name)
		if err := cmp.Or(err, CheckSourceName(name)); err != nil {
			return err
		}
		added := Expectation{
			Table: int(change.Table), Source: d.Sources[source-1], Days: day.Range{First: day.Day(change.FirstDay), Last: day.Day(change.LastDay)},
			LateAfter: time.Duration(change.LateAfterSeconds) * time.Second, feed: d.addFeed(int(change.Table), source), tableName: d.Schema.Tables[change.Table].Name,
		}
		next.list = slices.DeleteFunc(next.list, func(e Expectation) bool { return e.feed == added.feed })
		if next.stated = next.stated.with(added.feed); added.Days.Len() > 0 {
			next.list = append(next.list, added)
		}
	}
	for _, e := range next.list {
		next.feeds = next.feeds.with(e.feed)
	}
	d.expected = next
	return nil
}

// A Gap counts the days on which a table lacks an expected source.
type Gap struct {
	Table       int
	Source      string
	Days        int
	First, Last day.Day

	tableName string
}

// String is quoted in answers, which are computed again after a failure, so its text must not change.
func (g Gap) String() string {
	if g.Days == 1 {
		return fmt.Sprintf("%s has not loaded %s for %s", g.Source, g.tableName, g.First)
	}
	return fmt.Sprintf("%s has not loaded %s for %d days between %s and %s", g.Source, g.tableName, g.Days, g.First, g.Last)
}

func (g *Gap) add(e *Expectation, of day.Day) {
	if g.Days == 0 {
		*g = Gap{Table: e.Table, Source: e.Source, First: of, tableName: e.tableName}
	}
	g.Days, g.Last = g.Days+1, of
}

// Gaps returns what the loaded days of a range lack. It goes by the expectations as they were at the
// last load that brought any of those days. So the pin of a charge fixes the result, and an answer may quote it.
func (d *Dataset) Gaps(days day.Range) []Gap {
	last := d.LastLoad(days)
	if last == nil {
		return nil
	}
	if last.keepsExpected {
		last = d.lastBringing(days)
	}
	return append(d.sourceGaps(days, last.expected), d.lapses(days, last.expected.statedFeeds())...)
}

// CountSenders counts those that have ever sent a table rows, as far as the list of loads can tell.
func (d *dayIndex) CountSenders(table int) (count int) {
	for _, f := range d.feeds {
		if f.table == table && f.hasSent {
			count++
		}
	}
	return count
}

// lastBringing is LastLoad without the erasures, loads of patients and others that only give days a new version.
func (d *dayIndex) lastBringing(days day.Range) *Load {
	last := new(Load)
	for _, loaded := range d.eachDay(days) {
		for _, load := range loaded.lasts {
			if load != nil && load.Version > last.Version {
				last = load
			}
		}
	}
	return last
}

// HasExpectedSources reports whether a table is loaded on a day, by every source that is now expected to load it.
func (d *dayIndex) HasExpectedSources(table int, of day.Day) bool {
	days := day.Range{First: of, Last: of}
	for _, loaded := range d.eachDay(days) {
		if d.expected != nil && !loaded.arrived.hasAll(d.expected.feeds) {
			for i := range d.expected.list {
				if e := &d.expected.list[i]; !loaded.arrived.has(e.feed) && e.Table == table && e.Days.Contains(of) {
					return false
				}
			}
		}
	}
	return d.MissingDay(table, days) == nil
}

func (d *dayIndex) sourceGaps(days day.Range, expected *expectations) (gaps []Gap) {
	if expected == nil {
		return nil
	}
	for of, loaded := range d.eachDay(days) {
		if loaded.arrived.hasAll(expected.feeds) {
			continue
		}
		if gaps == nil {
			gaps = make([]Gap, len(expected.list))
		}
		for i := range expected.list {
			if e := &expected.list[i]; e.Days.Contains(of) && !loaded.arrived.has(e.feed) {
				gaps[i].add(e, of)
			}
		}
	}
	return slices.DeleteFunc(gaps, func(gap Gap) bool { return gap.Days == 0 })
}

// SourceWithoutYear finds a source that has spans in a table, and has not loaded the year that starts on a day.
// Its spans may reach into that year, which has no copy of them. The name is empty for rows that were loaded with no source.
func (d *Dataset) SourceWithoutYear(table int, newYear day.Day) (name string, found bool) {
	if _, _, lasts := d.Schema.Tables[table].Ends(); !lasts {
		return "", false
	}
	for _, loaded := range d.eachDay(day.Range{First: newYear, Last: newYear}) {
		for index, f := range d.feeds {
			if f.table == table && f.mayHaveRows && !loaded.arrived.has(index) && (f.finalDay == nil || newYear <= *f.finalDay) {
				return append([]string{""}, d.Sources...)[f.source], true
			}
		}
	}
	return "", false
}

// LacksSomeSpans reports whether SourceWithoutYear finds one for any table, in any year that starts within some days.
func (d *Dataset) LacksSomeSpans(days day.Range) bool {
	for table := range d.Schema.Tables {
		for newYear := (days.First - 1).NewYear(1); newYear <= days.Last; newYear = newYear.NewYear(1) {
			if _, found := d.SourceWithoutYear(table, newYear); found {
				return true
			}
		}
	}
	return false
}

// lateDays is for how long a day that a source never loaded makes that source late.
const lateDays = 31

// Late returns the recent days that an expected source has not loaded in time, whether or not another source has.
func (d *Dataset) Late(e Expectation, now time.Time) (gap Gap) {
	lastDue := d.Schema.Tables[e.Table].Day.At(now.Add(-e.LateAfter)) - 1
	due := e.Days.Intersect(day.Range{First: lastDue - lateDays + 1, Last: lastDue})
	for of := due.First; of <= due.Last; of++ {
		if page := d.days.page(pageOf(of)); page == nil || !page.days[placeInPage(of)].arrived.has(e.feed) {
			gap.add(&e, of)
		}
	}
	return gap
}

// A Feed describes what one source has sent to one table.
type Feed struct {
	Table    int
	Source   string
	Newest   *day.Day     // the last day that it has loaded, or nil
	Expected *Expectation // or nil
}

// Feeds lists every named source that has loaded a table, or was ever expected to.
func (d *Dataset) Feeds() (feeds []Feed) {
	for index, f := range d.feeds {
		if f.source == 0 {
			continue
		}
		described := Feed{Table: f.table, Source: d.Sources[f.source-1]}
		if i := slices.IndexFunc(d.Expectations(), func(e Expectation) bool { return e.feed == index }); i >= 0 {
			described.Expected = &d.expected.list[i]
		}
		for of := range d.FeedDays(f.table, f.source, daysOfPage(pageOf(f.days.extent().Last))) {
			if of != day.Undated {
				described.Newest = &of
			}
		}
		feeds = append(feeds, described)
	}
	return feeds
}
