package bucket

import (
	"cmp"
	"slices"

	"ration/internal/segment"
)

// A source has one row of a person in a table of patients, and its key says which of their IDs it came under.
// That is the kept ID's hash, or the number of the pair that merged an old ID. The key with the higher rank wins.
// journal/one-history.md has the rules.

// IsOldIDsKey reports whether a key is a pair's number.
func IsOldIDsKey(key uint64) bool { return key != 0 && key < 1<<32 }

// OldIDRanks has the rank of each pair's old ID, in the order of the pairs. A kept ID ranks above them all.
type OldIDRanks []uint32

// Compare orders two keys of one person by their ranks.
func (r OldIDRanks) Compare(key, other uint64) int { return cmp.Compare(r.of(key), r.of(other)) }

func (r OldIDRanks) of(key uint64) uint64 {
	if key-1 < uint64(len(r)) {
		return uint64(r[key-1])
	}
	return key
}

// NumberOldIDs gives the rows that came under a leaving patient's own ID the key that they have from now on.
func (t Transfer) NumberOldIDs(keyOf func(patient uint64) uint64) {
	for place, rows := range t {
		for i := 0; i < len(rows.Keys) && place.day == Undated; i++ {
			if !IsOldIDsKey(rows.Keys[i]) {
				rows.Keys[i] = keyOf(rows.Patients[i])
			}
		}
	}
}

// ShownSources says, for each table of patients and each kept ID, whose row is shown if that ID has none of its own.
type ShownSources map[tablePatient]shownSource

type tablePatient struct {
	table   int
	patient uint64
}

type shownSource struct {
	source uint32
	key    uint64 // of the leaving ID that showed it
}

// Note takes what a Lookup has found. The source stays the one that the leaving ID with the highest rank has shown.
func (s ShownSources) Note(found Transfer, ranks OldIDRanks, keyOf, kept func(patient uint64) uint64) {
	for place, rows := range found {
		isSeen := map[uint64]bool{} // a patient's shown row comes before the reserves
		for i := 0; i < len(rows.Patients) && place.day == Undated; i++ {
			from := rows.Patients[i]
			into, own := tablePatient{place.table, kept(from)}, shownSource{at(rows.sources, i), keyOf(from)}
			if other, isFound := s[into]; !isSeen[from] && (!isFound || ranks.Compare(own.key, other.key) > 0) {
				s[into] = own
			}
			isSeen[from] = true
		}
	}
}

// SortByRank puts first, in each table of patients, the rows of the shown sources, and then the highest ranks.
// A merge is tried before the catalog has its pairs, so the buckets go by this order.
func (t Transfer) SortByRank(ranks OldIDRanks, shown ShownSources) {
	for place, rows := range t {
		if place.day != Undated {
			continue
		}
		var first, rest []int32
		for i, patient := range rows.Patients {
			if shown[tablePatient{place.table, patient}].source == at(rows.sources, i) {
				first = append(first, int32(i))
			} else {
				rest = append(rest, int32(i))
			}
		}
		sorted := DayRows{Day: Undated}
		for _, order := range [][]int32{first, rest} {
			slices.SortStableFunc(order, func(a, b int32) int { return ranks.Compare(at(rows.Keys, int(b)), at(rows.Keys, int(a))) })
		}
		sorted.addAt(rows, append(first, rest...))
		t[place] = sorted
	}
}

// A contest settles, for one load, between its rows and the stored rows that came under other IDs of the same people.
type contest struct {
	load Load
	sent DayRows
	// positions has the sent row with the highest rank, by its patient's number. It is empty if no row came under an old ID.
	positions map[uint32]int
	losers    RowSet // the sent rows that are left out
	// undeleted counts the rows with no source that a source's deletion would remove if they were its own, and that have another key.
	undeleted int
}

func (a *applier) newContest(sent DayRows, stored openDay) *contest {
	c := &contest{load: a.load, sent: sent, positions: map[uint32]int{}}
	hasOldID := func(one chunk) bool { return slices.ContainsFunc(one.Keys, IsOldIDsKey) }
	if !slices.ContainsFunc(sent.Keys, IsOldIDsKey) && !slices.ContainsFunc(stored, hasOldID) {
		return c
	}
	for position, key := range sent.Keys {
		if number, isKnown := a.state.numbers.find(sent.Patients[position]); isKnown {
			if other, isFound := c.positions[number]; !isFound || a.load.Ranks.Compare(key, sent.Keys[other]) > 0 {
				c.positions[number] = position
			}
		}
	}
	return c
}

// settle returns stored rows as the load is to find them. A row that the load changes has the key of the load's row.
func (c *contest) settle(stored openDay) openDay {
	if len(c.positions) == 0 {
		return stored
	}
	rows := stored.joined()
	rows.Keys = slices.Clone(rows.Keys)
	var staying []int32
	for i, number := range rows.Patients {
		position, isSent := c.positions[number]
		key, sentKey := at(rows.Keys, i), at(c.sent.Keys, position)
		isOwn, wins := at(rows.Sources, i) == c.load.Source || c.load.Kind == ReplaceAll, c.load.Ranks.Compare(sentKey, key) > 0
		switch kind := c.load.Kind; {
		case !isSent || key == sentKey || key == 0:
		case kind == Delete && IsOldIDsKey(sentKey): // a sender may delete the record that it has merged away
		case !isOwn:
			if kind == Delete && wins && at(rows.Sources, i) == 0 {
				c.undeleted++
			}
		case kind == Replace || kind == ReplaceAll || kind.GoesByKey() && wins:
			rows.Keys[i] = sentKey
		case wins:
			continue
		default:
			c.losers.Add(position)
		}
		staying = append(staying, int32(i))
	}
	return openDay{}.with(appendRows(segment.Rows{}, &rows, staying))
}

// withoutLosers returns the numbers of the load's rows, with those left out that have lost to a stored row.
func (c *contest) withoutLosers(numbers []uint32) []uint32 {
	if c.losers == nil {
		return numbers
	}
	numbers = slices.Clone(numbers)
	for position := range numbers {
		if c.losers.Has(position) {
			numbers[position] = ofErased
		}
	}
	return numbers
}
