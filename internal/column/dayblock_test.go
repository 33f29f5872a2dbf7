package column

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"testing"
)

// spelled returns the rows as sorted text, which ignores their order.
func spelled(rows Rows) []string {
	var lines []string
	for row, patient := range rows.Patients {
		line := fmt.Sprint(patient)
		for _, codes := range rows.Codes {
			line += fmt.Sprint(" ", codes[row])
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return lines
}

func TestBlocksKeepTheirRows(t *testing.T) {
	for seed, count := range []int{0, 1, 2, 64, 65, 127, 511, 512, 513, tileRows - 1, tileRows, tileRows + 1, 20_000} {
		m := newMaker(uint64(seed))
		rows := m.rows(count)
		if block := mustBlock(m.schema, rows); block.Len() != count || !slices.Equal(spelled(block.Rows()), spelled(rows)) {
			t.Errorf("%d rows came back changed", count)
		}
	}
}

func TestOpenRefusesDamage(t *testing.T) {
	s := tableOf(-40, 100)
	data := must(Build(s, randomRows(s, 70)))
	for bit := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		if _, err := Open(s, flipped); !errors.Is(err, ErrDamaged) {
			t.Fatalf("bit %d flipped: %v", bit, err)
		}
	}
	for size := range len(data) - checksumBytes {
		if _, err := Open(s, seal(slices.Clone(data[:size]))); !errors.Is(err, ErrDamaged) {
			t.Fatalf("cut to %d bytes with a right checksum: %v", size, err)
		}
	}
	if _, err := Open(tableOf(-40, 200), data); !errors.Is(err, ErrDamaged) {
		t.Errorf("another schema: %v", err)
	}
	body := data[:len(data)-checksumBytes]
	for name, change := range map[string]func([]byte){
		"a later format":  func(b []byte) { b[0] = NewestDayBlockFormat + 1 },
		"too many rows":   func(b []byte) { binary.LittleEndian.PutUint32(b[4:], 1<<32-1) },
		"an overlong run": func(b []byte) { b[len(b)-1]++ },
		"short runs":      func(b []byte) { clear(b[len(b)-41:]) },
	} {
		changed := slices.Clone(body)
		change(changed)
		if _, err := Open(s, seal(changed)); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
