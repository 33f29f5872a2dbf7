package column

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// randomRows has a column of each of some widths in bits.
func randomRows(seed uint64, count int, widths ...int) Rows {
	random, rows := rand.New(rand.NewPCG(seed, 1)), Rows{Codes: make([][]uint32, len(widths))}
	for range count {
		rows.Patients = append(rows.Patients, random.Uint64())
		for c, width := range widths {
			rows.Codes[c] = append(rows.Codes[c], random.Uint32()>>(32-width))
		}
	}
	return rows
}

func TestRowsSurviveUpload(t *testing.T) {
	for seed := range uint64(30) {
		sent := randomRows(seed, []int{0, 1, 300}[seed%3], 8, 1, 16, 17, 24, 32)
		var got Rows
		if err := got.UnmarshalBinary(must(sent.MarshalBinary())); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(got.Patients, sent.Patients) || !slices.EqualFunc(got.Codes, sent.Codes, slices.Equal) {
			t.Fatalf("seed %d: the rows changed", seed)
		}
	}
}

func TestDamagedUploadsAreRefused(t *testing.T) {
	data := must(randomRows(1, 5, 2, 17).MarshalBinary())
	body := data[:len(data)-checksumBytes]
	damaged := [][]byte{body, seal(append(slices.Clone(body), 0))}
	for size := range body {
		damaged = append(damaged, seal(slices.Clone(body[:size])))
	}
	for _, at := range []int{7, 11, rowsHeaderBytes + 5*8} { // the rows, the columns and a width
		changed := slices.Clone(body)
		changed[at] = 0xff
		damaged = append(damaged, seal(changed))
	}
	for i, data := range damaged {
		if err := new(Rows).UnmarshalBinary(data); !errors.Is(err, ErrDamaged) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}
