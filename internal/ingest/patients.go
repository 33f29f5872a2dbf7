package ingest

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"ration/internal/ingest/table"
)

// A patientTable holds the patient file's values in memory, by the hash of the
// ID. It is an open-addressed table with the values beside the key, so that a
// visit costs one cache miss where a map and a slice would cost three.
type patientTable struct {
	// A slot is the two halves of a hash, the patient's line, the values, and their flaws.
	// It is free if the line is 0.
	slots     []uint32
	slotWords int
	unknown   []uint32 // the values of a patient who isn't in the file

	mutex   sync.Mutex                // guards clamped while the file is read
	clamped map[uint64][]clampedValue // by patient
}

const slotHeadWords = 3

// A flaw is a problem with a field of one of a batch's selected rows.
type flaw struct {
	row, field int
	problem    Problem
}

// weighed lists the problems that are counted again for each visit. A slot has a field's position in it in flawBits.
var weighed = [1 << flawBits]Problem{0, Empty, Unreadable, MissingCode}

const (
	flawBits     = 2
	flawsInAWord = 32 / flawBits
)

// flawOf returns a field's problem, from what find returned after the values.
func flawOf(flaws []uint32, field int) Problem {
	return weighed[flaws[field/flawsInAWord]>>(field%flawsInAWord*flawBits)%(1<<flawBits)]
}

func readPatients(ctx context.Context, plan *plan, days *Days) (*patientTable, error) {
	if err := plan.open(&plan.patients, plan.options.PatientFile); err != nil {
		return nil, err
	}
	file := plan.patients.file
	defer file.Close()
	fields := len(plan.patients.fields)
	noFlaws := make([]uint32, (fields+flawsInAWord-1)/flawsInAWord)
	t := &patientTable{slotWords: slotHeadWords + fields + len(noFlaws), clamped: map[uint64][]clampedValue{}}
	var coders []*coder
	var gathered []*[]uint32 // each goroutine's patients, as slots
	err := file.Scan(ctx, func() func(*table.Batch) error {
		c, slots := newCoder(plan, &plan.patients), new([]uint32)
		coders, gathered = append(coders, c), append(gathered, slots)
		return func(batch *table.Batch) error {
			if err := c.start(batch); err != nil {
				return err
			}
			if err := c.hashPatients(); err != nil {
				return err
			}
			if err := c.codeFields(0); err != nil {
				return err
			}
			before := len(*slots)
			for i, hash := range c.hashes {
				*slots = append(*slots, uint32(hash>>32), uint32(hash), uint32(batch.Lines[c.selected[i]]))
				for _, vector := range c.vectors {
					*slots = append(*slots, vector[i])
				}
				*slots = append(*slots, noFlaws...)
			}
			for _, found := range c.flaws {
				flaws := (*slots)[before+found.row*t.slotWords+slotHeadWords+fields:]
				flaws[found.field/flawsInAWord] |= uint32(max(0, slices.Index(weighed[:], found.problem))) << (found.field % flawsInAWord * flawBits)
			}
			c.flaws = c.flaws[:0]
			t.keepClamps(c)
			return nil
		}
	})
	if err != nil {
		return nil, err
	}
	if err := days.gather(coders); err != nil {
		return nil, err
	}
	for _, field := range plan.patients.fields {
		null := uint32(noDate)
		if field.column != nil {
			null = field.column.Null()
		}
		t.unknown = append(t.unknown, null)
	}
	t.unknown = append(t.unknown, noFlaws...)
	return t, t.build(gathered, &plan.patients)
}

func (t *patientTable) build(gathered []*[]uint32, from *layout) error {
	count := 0
	for _, slots := range gathered {
		count += len(*slots) / t.slotWords
	}
	if count == 0 {
		return errors.New("the patient file has no patients; export it again")
	}
	t.slots = make([]uint32, (count+count/2+1)*t.slotWords)
	for _, slots := range gathered {
		for patient := range slices.Chunk(*slots, t.slotWords) {
			slot := t.slot(uint64(patient[0])<<32 | uint64(patient[1]))
			if slot[2] == 0 {
				copy(slot, patient)
			}
			for f, field := range from.fields {
				if slot[slotHeadWords+f] != patient[slotHeadWords+f] {
					first, second := min(slot[2], patient[2]), max(slot[2], patient[2])
					return fmt.Errorf("%s and %s give one patient two values of %s; keep one row for each patient",
						from.file.Where(int64(first)), from.file.Where(int64(second)), field.header)
				}
			}
		}
		*slots = nil
	}
	return nil
}

// slot returns the slot that holds a hash, or else the free one where it belongs.
func (t *patientTable) slot(hash uint64) []uint32 {
	first, _ := bits.Mul64(hash, uint64(len(t.slots)/t.slotWords))
	for at := int(first) * t.slotWords; ; at += t.slotWords {
		if at == len(t.slots) {
			at = 0
		}
		if slot := t.slots[at : at+t.slotWords]; slot[2] == 0 || slot[0] == uint32(hash>>32) && slot[1] == uint32(hash) {
			return slot
		}
	}
}

func (t *patientTable) find(hash uint64) (values []uint32, found bool) {
	if slot := t.slot(hash); slot[2] != 0 {
		return slot[slotHeadWords:], true
	}
	return t.unknown, false
}
