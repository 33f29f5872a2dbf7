// Package trim bounds what loading takes away from a steward's rows.
//
// The limits on a patient drop rows, and a column's bounds clamp values. Both make answers wrong in a way
// that no interval shows. So each load counts what it trimmed on each day, and is refused if some year
// would lose more than a public bound. Answers quote the bound and never the counts, which are secret.
//
// The package knows nothing of how rows are stored. journal/bound-on-losses.md has the reasons.
package trim

import (
	"errors"
	"slices"
)

// A Tally says what became of one file's rows of one day.
type Tally struct {
	Stored    int64     `json:"stored,omitempty" doc:"Rows that the load stores."`
	Repeated  int64     `json:"repeated,omitempty" doc:"Appended rows that were already stored."`
	Dropped   int64     `json:"dropped,omitempty" doc:"Rows beyond rows_per_day or days_per_year."`
	Clamped   int64     `json:"clamped,omitempty" doc:"Rows with a value that was out of bounds."`
	Displaced int64     `json:"displaced,omitempty" doc:"Stored rows that a correction or a deletion takes away."`
	Sums      []float32 `json:"sums,omitempty" doc:"For each column of numbers, the sum over all of these rows, without signs."`
	Cuts      []float32 `json:"cuts,omitempty" doc:"For each column of numbers, how far clamping moved its values in all."`
	RowsHash  uint64    `json:"rows_hash,omitempty" doc:"Tells these rows if they are sent again. With 0 they always count as new."`
	Drops     Sketch    `json:"drops,omitempty" doc:"Stands for the dropped rows. Release 0.4.0 made none."`
}

// Validate refuses a tally that no file could have, given the number of columns that hold numbers.
func (t Tally) Validate(columns int) error {
	const mostRows = 1 << 40 // a year of such days overflows nothing
	isNegative := func(sum float32) bool { return sum < 0 }
	if min(t.Stored, t.Repeated, t.Dropped, t.Clamped) < 0 || max(t.Stored, t.Repeated, t.Dropped, t.Clamped) > mostRows ||
		max(len(t.Sums), len(t.Cuts)) > columns || slices.ContainsFunc(t.Sums, isNegative) || slices.ContainsFunc(t.Cuts, isNegative) {
		return errors.New("a tally has a number out of range, or more sums than the schema has columns of numbers")
	}
	return nil
}

// Plus adds up the tallies of two shares of a file's rows.
func (t Tally) Plus(other Tally) Tally {
	sum := func(a, b float32) float32 { return a + b }
	return Tally{
		Stored: t.Stored + other.Stored, Repeated: t.Repeated + other.Repeated, Dropped: t.Dropped + other.Dropped,
		Clamped: t.Clamped + other.Clamped, Displaced: t.Displaced + other.Displaced,
		Sums: pairwise(t.Sums, other.Sums, sum), Cuts: pairwise(t.Cuts, other.Cuts, sum), RowsHash: t.RowsHash + other.RowsHash,
		Drops: t.Drops.plus(other.Drops),
	}
}

// Clamps are the part of a Tally that only the loader knows, since the cluster gets no value that is out of bounds.
type Clamps struct {
	Rows int64     `json:"rows,omitempty" doc:"Rows with a value that was out of bounds."`
	Cuts []float32 `json:"cuts,omitempty" doc:"For each column of numbers, how far clamping moved its values in all."`
}

// Validate refuses clamps that no file could have, given the number of columns that hold numbers.
func (c Clamps) Validate(columns int) error {
	return Tally{Clamped: c.Rows, Cuts: c.Cuts}.Validate(columns)
}

// A Total adds up the tallies of the loads whose rows one day holds. The zero Total is that of a day with no rows.
type Total struct {
	stored, dropped, clamped int64
	sums, cuts               []float32
	counted                  []countedRows // the oldest first
}

// Stored returns the number of rows that the day holds.
func (t Total) Stored() int64 { return t.stored }

// Drop returns the total after a merge of IDs has dropped some of its stored rows.
func (t Total) Drop(rows int64) Total {
	t.dropped += min(rows, t.stored)
	return t.Add(Tally{Displaced: rows})
}

// countedRows describes one of a Total's files that lost something.
type countedRows struct {
	hash                   uint64
	held, dropped, clamped int64 // held counts the file's rows that the day holds
	cuts                   []float32
	drops                  Sketch
}

// resent returns the losses that a file brings again, which are none if it is new.
func (t Total) resent(file Tally) countedRows {
	known := t.contained(file)
	if file.Drops == nil { // as in the loads of earlier releases
		return known
	}
	known.dropped = 0 // to repeat an earlier file's stored rows is not to bring its dropped ones
	for _, rows := range t.counted {
		if file.RowsHash != 0 && rows.hash == file.RowsHash {
			known.dropped = max(known.dropped, rows.dropped)
		} else if file.RowsHash != 0 {
			known.dropped = max(known.dropped, file.Drops.shared(file.Dropped, rows.drops, rows.dropped))
		}
	}
	return known
}

// contained returns the losses of the earlier files whose stored rows a file has.
//
// A file is taken to contain an earlier one if its rows of the day
// are exactly that one's, or if it repeats as many stored rows as that one had, as a feed with overlapping nights does.
// It contains them all if it repeats every stored row. In any other overlap the total errs high.
func (t Total) contained(file Tally) countedRows {
	if file.Repeated > 0 && file.Repeated == t.stored {
		return countedRows{dropped: t.dropped, clamped: t.clamped, cuts: t.cuts}
	}
	var found countedRows
	for _, rows := range slices.Backward(t.counted) {
		if file.RowsHash != 0 && rows.hash == file.RowsHash {
			return rows
		} else if found.held == 0 && file.Repeated > 0 && rows.held == file.Repeated {
			found = rows
		}
	}
	return found
}

// Add returns the total after one more load. Losses that an earlier load counted are not counted again.
func (t Total) Add(file Tally) Total {
	if gone := min(file.Displaced, t.stored); gone > 0 { // they are taken to be average rows
		left := float32(t.stored-gone) / float32(t.stored)
		t.stored, t.sums = t.stored-gone, pairwise(nil, t.sums, func(_, sum float32) float32 { return left * sum })
	}
	known := t.resent(file)
	t.dropped, t.clamped = t.dropped+max(0, file.Dropped-known.dropped), t.clamped+max(0, file.Clamped-known.clamped)
	newCuts := pairwise(file.Cuts, known.cuts, func(a, b float32) float32 { return max(0, a-b) })
	t.cuts = pairwise(t.cuts, newCuts, func(a, b float32) float32 { return a + b })
	// Only rows that the total lacks add to it, so that sending rows again dilutes no loss.
	// On an unmeasured day, the repeats can show stored rows that were never counted.
	if added := file.Stored + max(0, file.Repeated-t.stored); added > 0 {
		share := float32(added) / float32(file.Stored+file.Repeated+file.Dropped)
		t.stored += added
		// The conversion rounds the product, so every processor gets the same bits.
		t.sums = pairwise(t.sums, file.Sums, func(a, b float32) float32 { return a + float32(share*b) })
	}
	if file.Dropped+file.Clamped > 0 {
		t.counted = append(slices.Clip(t.counted), countedRows{file.RowsHash, file.Stored + file.Repeated, file.Dropped, file.Clamped, file.Cuts, file.Drops})
	}
	return t
}

// pairwise combines two lists into a new one. The shorter list counts as padded with zeros.
func pairwise(a, b []float32, combine func(a, b float32) float32) []float32 {
	both := make([]float32, max(len(a), len(b)))
	copy(both, a)
	for i, value := range b {
		both[i] = combine(both[i], value)
	}
	return both
}
