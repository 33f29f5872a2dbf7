package budget

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A blockTable has the amounts of one shard's days, in runs. It knows no policy and decides no claim.
type blockTable struct {
	cap           privacy.Rho
	shard, shards int
	runs          []*run // in order
	newest        day.Day
}

// Cap returns the cap of each block.
func (t *blockTable) Cap() privacy.Rho { return t.cap }

// Newest returns the dataset's newest loaded day, whichever shard holds it.
func (t *blockTable) Newest() day.Day { return t.newest }

// HasDays reports whether any shard holds a day of the dataset.
func (t *blockTable) HasDays() bool { return t.newest != math.MinInt32 }

// Span returns the days from the book's oldest loaded one to the newest day.
func (t *blockTable) Span() day.Range {
	for _, r := range t.runs {
		if r.loaded != 0 {
			return day.Range{First: r.day(bits.TrailingZeros32(r.loaded)), Last: t.newest}
		}
	}
	return day.Range{First: 1}
}

// Version returns the highest data version among days, or zero.
func (t *blockTable) Version(days day.Range) (version uint64) {
	for _, r := range t.overlapping(days) {
		from, to := offsets(r.number, days)
		version = max(version, slices.Max(r.versions[from:to]))
	}
	return version
}

// Blocks returns the balances of the loaded days among days, in order.
func (t *blockTable) Blocks(days day.Range) []Block { return slices.Collect(t.All(days)) }

// All yields what Blocks returns.
func (t *blockTable) All(days day.Range) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for r, i := range t.loadedDays(days) {
			if !yield(r.block(i, t.cap)) {
				return
			}
		}
	}
}

func (t *blockTable) owns(number day.Run) bool {
	return t.shards == 1 || number.Shard(t.shards) == t.shard
}

// position returns the index of the first run that is not before number.
func (t *blockTable) position(number day.Run) int {
	if len(t.runs) == 0 {
		return 0
	}
	// Loaded days seldom have gaps, so the position can usually be computed.
	if guess := int(number-t.runs[0].number) / t.shards; guess >= 0 && guess < len(t.runs) && t.runs[guess].number == number {
		return guess
	}
	at, _ := slices.BinarySearchFunc(t.runs, number, func(r *run, number day.Run) int { return cmp.Compare(r.number, number) })
	return at
}

func (t *blockTable) ensureRun(number day.Run) *run {
	at := t.position(number)
	if at == len(t.runs) || t.runs[at].number != number {
		t.runs = slices.Insert(t.runs, at, &run{number: number})
	}
	return t.runs[at]
}

// overlapping returns the book's runs that days touch.
func (t *blockTable) overlapping(days day.Range) []*run {
	if days.Len() == 0 {
		return nil
	}
	from, last := t.position(days.First.Run()), days.Last.Run()
	to := t.position(last)
	if to < len(t.runs) && t.runs[to].number == last {
		to++
	}
	return t.runs[from:to]
}

// loadedDays yields the run and offset of each loaded day among days.
func (t *blockTable) loadedDays(days day.Range) iter.Seq2[*run, int] {
	return func(yield func(*run, int) bool) {
		for _, r := range t.overlapping(days) {
			for i, end := offsets(r.number, days); i < end; i++ {
				if r.isLoaded(i) && !yield(r, i) {
					return
				}
			}
		}
	}
}

// everyDay is loadedDays for all the days that have a balance.
func (t *blockTable) everyDay(days day.Range) iter.Seq2[*run, int] {
	return func(yield func(*run, int) bool) {
		for _, r := range t.overlapping(days) {
			for i, end := offsets(r.number, days); i < end; i++ {
				if !yield(r, i) {
					return
				}
			}
		}
	}
}
