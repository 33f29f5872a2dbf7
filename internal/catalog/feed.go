package catalog

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/trim"
)

// A feed is the rows that one source sends to one table. Feeds are numbered by their place in Dataset.feeds.
type feed struct {
	feedName
	// days has a FeedDay for each day that the feed has loaded. There are very many, so a page is their
	// encodings in order, each after its length. A day that is not loaded has the length 0.
	days pages[[]byte]
	// mayHaveRows follows from the kinds of the loads alone, so it is public. A load that names no source empties every other feed.
	mayHaveRows bool
	// hasSent stays set after such a load, which leaves the feed's other days, and may hold its rows of the same days.
	hasSent bool
	// finalDay is the last day of the feed's last load, if that showed that no span reaches a later year.
	finalDay *day.Day
}

type feedName struct {
	table  int
	source uint32
}

// A FeedDay is what one source's loads have left in one table on one day.
type FeedDay struct {
	Version uint64 // of the last of those loads
	// removed is the version of the last that may have removed rows, and cleared of the last that replaced every source's.
	removed, cleared uint64
	replaced         uint64 // of the last that removed all of this feed's, or found that it had none
	// took is cleared, until a load has bucket.ReturnsDays. It is only for the feed with no source.
	took uint64
	// Sender is the ID of the user whose file is all that the feed holds on the day, or 0 if it holds several files.
	Sender uint32
	// These come from the rows, so they are secret. Unnamed counts the rows with no source that stand for this
	// source's: those that a load with no source took from it, or later those that its last replacement repeated.
	Total   trim.Total
	Unnamed int64
}

func (f FeedDay) appendTo(data []byte) []byte {
	for _, number := range [...]uint64{f.Version, f.Version - f.removed, f.cleared, f.Version - f.replaced, f.took, uint64(f.Sender), uint64(f.Unnamed)} {
		data = binary.AppendUvarint(data, number)
	}
	return f.Total.AppendTo(data)
}

func decodeFeedDay(data []byte) FeedDay {
	var numbers [7]uint64
	for i := range numbers {
		number, length := binary.Uvarint(data)
		numbers[i], data = number, data[length:]
	}
	return FeedDay{numbers[0], numbers[0] - numbers[1], numbers[2], numbers[0] - numbers[3], numbers[4], uint32(numbers[5]), trim.DecodeTotal(data), int64(numbers[6])}
}

// versionsAfter returns the versions that a feed's day has after a load. encoding is what it had before, if anything.
func versionsAfter(encoding []byte, load *Load) (f FeedDay) {
	if len(encoding) > 0 && load.Kind != bucket.ReplaceAll {
		before := decodeFeedDay(encoding)
		f.removed, f.cleared, f.replaced, f.took, f.Unnamed = before.removed, before.cleared, before.replaced, before.took, before.Unnamed
	}
	if f.Version = load.Version; !load.Appends {
		f.removed = load.Version
	}
	if !load.Appends && load.replaces() || len(encoding) == 0 && load.Rules&bucket.DatesFirstRows != 0 {
		f.replaced = load.Version
	}
	if load.Kind == bucket.ReplaceAll {
		f.cleared, f.took = load.Version, load.Version
	} else if load.Rules&bucket.ReturnsDays != 0 {
		f.took = 0
	}
	return f
}

func splitFeedPage(page *[]byte) (encodings [pageDays][]byte) {
	for place, at := 0, 0; page != nil && place < pageDays; place++ {
		length, lengthBytes := binary.Uvarint((*page)[at:])
		encodings[place], at = (*page)[at+lengthBytes:][:length], at+lengthBytes+int(length)
	}
	return encodings
}

func joinFeedPage(encodings *[pageDays][]byte) *[]byte {
	var scratch [2048]byte
	page := scratch[:0]
	for _, encoding := range encodings {
		page = append(binary.AppendUvarint(page, uint64(len(encoding))), encoding...)
	}
	return new(slices.Clone(page))
}

// FeedDays visits, in order, the days of a range on which a source has loaded a table. AsOf does not take these back.
func (d *dayIndex) FeedDays(table int, source uint32, days day.Range) iter.Seq2[day.Day, FeedDay] {
	return func(yield func(day.Day, FeedDay) bool) {
		index, found := d.feedNumbers[feedName{table, source}]
		if !found {
			return
		}
		stored := d.feeds[index].days
		known := days.Intersect(stored.extent())
		for number := pageOf(known.First); number <= pageOf(known.Last); number++ {
			encodings, within := splitFeedPage(stored.page(number)), daysOfPage(number).Intersect(known)
			for of := within.First; of <= within.Last; of++ {
				if encoding := encodings[placeInPage(of)]; len(encoding) > 0 && !yield(of, decodeFeedDay(encoding)) {
					return
				}
			}
		}
	}
}

// HasFed reports whether a source has loaded a table on one of some days. That is public.
func (d *dayIndex) HasFed(table int, source uint32, days day.Range) bool {
	for range d.FeedDays(table, source, days) {
		return true
	}
	return false
}

// HasArrived is HasFed for one day, except that a deletion doesn't count.
func (d *dayIndex) HasArrived(table int, source uint32, of day.Day) bool {
	index, found := d.feedNumbers[feedName{table, source}]
	for _, loaded := range d.eachDay(day.Range{First: of, Last: of}) {
		return found && loaded.arrived.has(index)
	}
	return false
}

// lastReplaced returns a version by which every feed of a table has replaced its rows of a day, or 0.
func (d *Dataset) lastReplaced(table int, of day.Day) uint64 {
	var versions []uint64
	for source := 0; source <= len(d.Sources) && len(d.earlier) > 0; source++ { // it matters only after an update
		for _, stored := range d.FeedDays(table, uint32(source), day.Range{First: of, Last: of}) {
			versions = append(versions, stored.replaced)
		}
	}
	if versions == nil {
		return 0
	}
	return slices.Min(versions)
}

// MayHaveTakenRows reports whether the rows with no source may include a source's, since one load replaced both on one of some days.
// That ends once the source has replaced the day, and repeated none of them.
func (d *dayIndex) MayHaveTakenRows(table int, source uint32, days day.Range) bool {
	unnamed := maps.Collect(d.FeedDays(table, 0, days))
	for of, own := range d.FeedDays(table, source, days) {
		if own.cleared != 0 && own.cleared == unnamed[of].took && (own.replaced == own.cleared || own.Unnamed > 0) {
			return true
		}
	}
	return false
}

// MayHaveRows reports whether a source has given a table rows, as far as the list of loads can tell. Their days may be retired.
func (d *dayIndex) MayHaveRows(table int, source uint32) bool {
	index, found := d.feedNumbers[feedName{table, source}]
	return found && d.feeds[index].mayHaveRows
}

// StoredRows adds up what all feeds of a table have on a day. It leaves out the rows that were not measured.
func (d *Dataset) StoredRows(table int, of day.Day) (rows int64) {
	for source := range uint32(len(d.Sources) + 1) {
		for _, stored := range d.FeedDays(table, source, day.Range{First: of, Last: of}) {
			rows += stored.Total.Stored()
		}
	}
	return rows
}

// replaces reports whether a load removes all that its source had on its days.
func (l *Load) replaces() bool { return l.Kind == bucket.Replace || l.Kind >= bucket.ReplaceAll }

// touches reports whether a load can change a feed's rows.
func (l *Load) touches(f *feed) bool {
	return f.table == l.Table && (f.source == l.Source || l.Kind == bucket.ReplaceAll && l.Rules&bucket.SparesReserves == 0)
}

// UndoesLoadAfter reports whether a load may remove rows that were loaded after a version, or add rows where a load after it has removed some.
func (d *dayIndex) UndoesLoadAfter(load Load, version uint64) bool {
	for _, f := range d.feeds {
		isTouched := load.touches(f)
		if !isTouched && f.feedName != (feedName{load.Table, 0}) {
			continue
		}
		for _, stored := range d.FeedDays(f.table, f.source, load.Days) {
			if stored.cleared > version || isTouched && (stored.removed > version || !load.Appends && stored.Version > version) {
				return true
			}
		}
	}
	return false
}

// recordFeedDays takes a tally for each of a load's days, or none, and stores what the load leaves its feed. It empties any other feed that the load replaces.
func (d *dayIndex) recordFeedDays(load Load, sender uint32, tallies []trim.Tally) {
	totals := d.totalsAfter(load, tallies)
	if !load.replaces() {
		sender = 0
	}
	own := d.addFeed(load.Table, load.Source)
	d.feeds = slices.Clone(d.feeds)
	for index, f := range d.feeds {
		days := load.Days
		if !load.touches(f) {
			continue
		} else if index != own {
			days = days.Intersect(f.days.extent())
		}
		mayHaveRows := index == own && (f.mayHaveRows || load.Kind != bucket.Delete)
		if mayHaveRows && !f.hasSent {
			d.LastNewSender = load.Version
		}
		d.feeds[index] = &feed{feedName: f.feedName, mayHaveRows: mayHaveRows, hasSent: f.hasSent || mayHaveRows, finalDay: f.finalDayAfter(&load), days: f.days.rewritten(days, func(old *[]byte, within day.Range) *[]byte {
			encodings := splitFeedPage(old)
			for of := within.First; of <= within.Last; of++ {
				if encoding := &encodings[placeInPage(of)]; index == own {
					next := versionsAfter(*encoding, &load)
					next.Sender, next.Total = sender, totals[of-load.Days.First]
					if load.Kind == bucket.Replace && load.Source != 0 && len(tallies) == len(totals) {
						next.Unnamed = tallies[of-load.Days.First].Repeated
					}
					*encoding = next.appendTo(make([]byte, 0, 64))
				} else if len(*encoding) > 0 {
					taken := decodeFeedDay(*encoding)
					*encoding = FeedDay{Version: load.Version, removed: load.Version, cleared: load.Version, replaced: load.Version, Unnamed: taken.Unnamed + taken.Total.Stored()}.appendTo(nil)
				}
			}
			return joinFeedPage(&encodings)
		})}
	}
}

func (f *feed) finalDayAfter(load *Load) *day.Day {
	if load.Kind == bucket.Delete {
		return f.finalDay
	} else if load.Rules&bucket.IsFinal != 0 {
		return new(load.Days.Last)
	}
	return nil
}

// addFeed returns a feed's number, and gives it one if it has none.
func (d *dayIndex) addFeed(table int, source uint32) int {
	name := feedName{table, source}
	if _, found := d.feedNumbers[name]; !found {
		d.feedNumbers = withKey(d.feedNumbers, name, len(d.feeds))
		d.feeds = append(slices.Clip(d.feeds), &feed{feedName: name})
	}
	return d.feedNumbers[name]
}

// withKey returns a copy of a map with one key set, since older Views share the original.
func withKey[K comparable, V any](original map[K]V, key K, value V) map[K]V {
	larger := map[K]V{}
	maps.Copy(larger, original)
	larger[key] = value
	return larger
}

// A feedSet has a bit for each feed's number. It is immutable.
type feedSet []uint64

func (s feedSet) word(index int) uint64 {
	if index >= len(s) {
		return 0
	}
	return s[index]
}

func (s feedSet) has(feed int) bool { return s.word(feed/64)>>(feed%64)&1 == 1 }

func (s feedSet) with(feed int) feedSet {
	if s.has(feed) {
		return s
	}
	larger := make(feedSet, max(len(s), feed/64+1))
	copy(larger, s)
	larger[feed/64] |= 1 << (feed % 64)
	return larger
}

func (s feedSet) hasAll(other feedSet) bool {
	for index, word := range other {
		if word&^s.word(index) != 0 {
			return false
		}
	}
	return true
}

func (s feedSet) hasAny(other feedSet) bool {
	for index, word := range other {
		if word&s.word(index) != 0 {
			return true
		}
	}
	return false
}
