package column

import (
	"errors"
	"slices"
	"testing"
)

func TestRowsSurviveUpload(t *testing.T) {
	for seed := range uint64(30) {
		m := newMaker(seed)
		sent := m.rows(pick(m, 0, 1, 300))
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
	data := must(randomRows(tableOf(3, 70_000), 5).MarshalBinary())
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
