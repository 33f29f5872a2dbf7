package catalog

import (
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
)

// A HeldCopy takes the place of a held load, in the entry that withdraws some of its rows. See journal/rewriting-held-loads.md.
type HeldCopy struct {
	// Original is the ID of the held load, and ID that of the copy. They are equal if nothing had to change.
	Original, ID uint64
	// FirstDay is after any days that are retired.
	FirstDay day.Day
	Request  []byte
}

func encodeHeldCopies(copies []HeldCopy) (encoded []*catalogpb.HeldCopy) {
	for _, one := range copies {
		encoded = append(encoded, &catalogpb.HeldCopy{Original: one.Original, Id: one.ID, FirstDay: int32(one.FirstDay), Request: one.Request})
	}
	return encoded
}

// replaceHeld must come before the withdrawal is noted. Each original stays as a settled load, just after its copy.
func (d *Dataset) replaceHeld(copies []*catalogpb.HeldCopy, version uint64) {
	for _, one := range copies {
		original := d.Held.WithID(one.Original)
		if !original.KeepsRows(d) {
			continue
		}
		copied, index := *original, slices.Index(d.Held, original)
		if copied.copiedAt = version; one.Id == one.Original {
			d.Held = slices.Replace(slices.Clone(d.Held), index, index+1, &copied)
			continue
		}
		copied.ID, copied.Days.First = one.Id, day.Day(one.FirstDay)
		copied.Request, copied.Parcels = one.Request, parcelsOfRequest(one.Request)
		d.Held = slices.Insert(d.Held.settling(original, version, false), index, &copied)
	}
}

// Latest returns the held load with an ID, or the copy that has taken its place, or nil.
func (h HeldLoads) Latest(id uint64) *HeldLoad {
	if held := h.WithID(id); held != nil {
		return h.At(held.Version)
	}
	return nil
}
