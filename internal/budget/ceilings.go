package budget

import (
	"encoding/binary"
	"iter"

	"ration/internal/day"
	"ration/internal/privacy"
)

// A day's ceiling is how much of it may be in use while the vault is out of reach. A restore starts
// the day there. This file sets and encodes ceilings, and journal/ceilings.md argues why they are safe.

// Allowance says how far above a day's balance its ceiling is kept. The zero value is unlimited, and keeps it
// unlockingAllowance above what is unlocked or spent. A limited one is above what is spent alone.
type Allowance struct {
	Limited         bool
	PartsPerMillion uint32
}

const (
	unlockingAllowance = million / 50
	// A ceiling moves in steps of the allowance over stepsPerAllowance, so that few charges change it.
	stepsPerAllowance = 100
)

// ceilingRules sets the blocks' ceilings, which bound what they may spend while the vault is out of reach.
type ceilingRules struct {
	*blockTable

	allowance *Allowance // nil with no vault
}

// None reports whether nothing may leave a shard before it is shipped.
func (a Allowance) None() bool { return a.Limited && a.PartsPerMillion == 0 }

// UseVault tells a book, new or read back from a savepoint, of the allowance that is in force.
func (c *ceilingRules) UseVault(allowance Allowance) { c.allowance = &allowance }

// ChangeAllowance lowers the logged ceilings to what a new allowance wants. Before the first, they are the cap.
// Entries from before release 0.5.0 count holds.
func (c *ceilingRules) ChangeAllowance(allowance Allowance, countsHolds bool) {
	first := c.allowance == nil
	c.UseVault(allowance)
	for r, i := range c.loadedDays(c.Span()) {
		parts := c.wantedCeiling(r, i)
		if countsHolds {
			parts = c.ceilingOver(r.used[i], r, i)
		}
		if wanted := c.partOfCap(parts); first || wanted < r.ceilings[i] {
			r.ceilings[i], r.changed = wanted, true
		}
	}
}

func (c *ceilingRules) partOfCap(partsPerMillion int64) privacy.Rho {
	return scale(c.cap, partsPerMillion, million)
}

// wantedCeiling leaves holds out, since they may be refunded, and a ceiling does not fall.
func (c *ceilingRules) wantedCeiling(r *run, i int) int64 {
	return c.ceilingOver(r.used[i]-r.held[i], r, i)
}

// ceilingOver is in millionths of the cap.
func (c *ceilingRules) ceilingOver(balance privacy.Rho, r *run, i int) int64 {
	if c.allowance.None() || r.versions[i] == 0 {
		return 0
	}
	above := int64(c.allowance.PartsPerMillion)
	if !c.allowance.Limited {
		balance, above = max(balance, r.unlocked[i]), unlockingAllowance
	}
	wanted := int64(scale(balance, million, int64(c.cap))) + above
	if wanted >= million {
		return million
	}
	return wanted - wanted%max(1, above/stepsPerAllowance)
}

// Ceilings encodes the ceilings for the vault's next record. None is below the logged one, or the one in replaced.
func (c *ceilingRules) Ceilings(replaced []byte) (encoded []byte) {
	var before int64
	for r, parts := range c.decodeCeilings(replaced) {
		for i := range parts {
			parts[i] = max(parts[i], c.wantedCeiling(r, i))
			if c.partOfCap(parts[i]) < r.ceilings[i] {
				parts[i] = million - int64(scale(c.cap-r.ceilings[i], million, int64(c.cap))) // rounded up
			}
		}
		encoded = binary.AppendVarint(encoded, int64(r.number))
		for rest := parts[:]; len(rest) > 0; {
			encoded = binary.AppendVarint(encoded, rest[0]-before)
			days := 1
			if rest[0] == before {
				for days < len(rest) && rest[days] == before {
					days++
				}
				encoded = binary.AppendVarint(encoded, int64(days))
			}
			before, rest = rest[0], rest[days:]
		}
	}
	return encoded
}

// decodeCeilings yields each of the book's runs with its ceilings, in millionths of the cap. They are 0 if encoded lacks the run.
//
// The encoding is a list of varints. Each run has its number, and then each day's change from the day
// before. A change of 0 is followed by the number of days that it stands for.
func (c *ceilingRules) decodeCeilings(encoded []byte) iter.Seq2[*run, [day.RunDays]int64] {
	return func(yield func(*run, [day.RunDays]int64) bool) {
		rest := encoded
		next := func() int64 {
			number, length := binary.Varint(rest)
			if length <= 0 {
				panic("budget: encoded ceilings are cut short") // a shard wrote them, and the vault authenticates its files
			}
			rest = rest[length:]
			return number
		}
		var ceiling int64
		for _, r := range c.runs {
			var parts [day.RunDays]int64
			// A book never loses a run, so it has every run that it once encoded.
			if number, length := binary.Varint(rest); length > 0 && day.Run(number) == r.number {
				next()
				for i := 0; i < len(parts); {
					change, days := next(), int64(1)
					if change == 0 {
						days = next()
					}
					for ceiling += change; days > 0; days, i = days-1, i+1 {
						parts[i] = ceiling
					}
				}
			}
			if !yield(r, parts) {
				return
			}
		}
		if len(rest) > 0 {
			panic("budget: ceilings name days that the book does not have")
		}
	}
}

// ceilingsIn yields each of the book's runs with its encoded ceilings, as amounts.
func (c *ceilingRules) ceilingsIn(encoded []byte) iter.Seq2[*run, amounts] {
	return func(yield func(*run, amounts) bool) {
		for r, parts := range c.decodeCeilings(encoded) {
			var ceilings amounts
			for i, part := range parts {
				ceilings[i] = c.partOfCap(part)
			}
			if !yield(r, ceilings) {
				return
			}
		}
	}
}

// RaiseCeilings logs the ceilings of a record that the vault has.
func (c *ceilingRules) RaiseCeilings(encoded []byte) {
	for r, ceilings := range c.ceilingsIn(encoded) {
		for i, ceiling := range ceilings {
			if ceiling > r.ceilings[i] {
				r.ceilings[i], r.changed = ceiling, true
			}
		}
	}
}

// AwaitsCeiling reports whether one of some days has yet to get its first ceiling. In an outage, no job could run on it.
func (c *ceilingRules) AwaitsCeiling(days day.Range) bool {
	if c.allowance == nil {
		return false
	}
	for r, i := range c.loadedDays(days) {
		if r.ceilings[i] == 0 && c.partOfCap(c.wantedCeiling(r, i)) > 0 {
			return true
		}
	}
	return false
}
