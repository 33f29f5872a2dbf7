package bucket

import (
	"slices"

	"ration/internal/segment"
)

// A source has one row of a person in a table of patients, and its key says which of their IDs it came under.
// That is the kept ID's hash, or an old ID's rank. The larger key wins.
// journal/one-history.md has the rules.

// IsOldIDsKey reports whether a key is an old ID's rank.
func IsOldIDsKey(key uint64) bool { return key != 0 && key < 1<<32 }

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

// A contest settles, for one load, between its rows and the stored rows that came under other IDs of the same people.
type contest struct {
	load Load
	sent DayRows
	// positions has the sent row with the largest key, by its patient's number. It is empty if no row came under an old ID.
	positions map[uint32]int
	losers    RowSet // the sent rows that are left out
}

func (a *applier) newContest(sent DayRows, stored openDay) *contest {
	c := &contest{load: a.load, sent: sent, positions: map[uint32]int{}}
	hasOldID := func(one chunk) bool { return slices.ContainsFunc(one.Keys, IsOldIDsKey) }
	if !slices.ContainsFunc(sent.Keys, IsOldIDsKey) && !slices.ContainsFunc(stored, hasOldID) {
		return c
	}
	for position, key := range sent.Keys {
		if number, isKnown := a.state.numbers.find(sent.Patients[position]); isKnown {
			if other, isFound := c.positions[number]; !isFound || key > sent.Keys[other] {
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
		isOwn := at(rows.Sources, i) == c.load.Source || c.load.Kind == ReplaceAll
		switch kind := c.load.Kind; {
		case !isSent || !isOwn || key == sentKey || key == 0:
		case kind == Delete && IsOldIDsKey(sentKey): // a sender may delete the record that it has merged away
		case kind == Replace || kind == ReplaceAll || kind.GoesByKey() && sentKey > key:
			rows.Keys[i] = sentKey
		case sentKey > key:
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
