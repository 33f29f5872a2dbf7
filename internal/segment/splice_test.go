package segment

import (
	"bytes"
	"maps"
	"slices"
	"testing"

	"ration/internal/day"
)

func TestSplicedRowsGiveTheBytesOfAWholeDay(t *testing.T) {
	for seed := range uint64(30) {
		table := visits([]int{2, 40, 5000}[seed%3])
		days, others := someDays(table, seed), someDays(table, seed+100)[106]
		earlier, wider := must(Build(table, week, days)), week
		wider.Patients <<= seed % 2 * 3
		whole, spliced := maps.Clone(days), map[day.Day]Rows{}
		for of, count := range map[day.Day]int{100: 1 + int(seed%3), 103: 1, 104: 100} {
			stored, further := days[of], Rows{AreFurther: true, Sources: others.Sources[:count], Keys: others.Keys[:count]}
			for patient := others.Patients[count] % 9; len(further.Patients) < count; patient = (patient + 37) % wider.Patients {
				if !slices.Contains(stored.Patients, patient) {
					further.Patients = append(further.Patients, patient, patient)
					further.Patients = further.Patients[:min(count, len(further.Patients))]
				}
			}
			all := Rows{Patients: slices.Concat(stored.Patients, further.Patients), Sources: slices.Concat(stored.Sources, further.Sources), Keys: slices.Concat(stored.Keys, further.Keys)}
			for c, values := range others.Values {
				further.Values, all.Values = append(further.Values, values[:count]), append(all.Values, slices.Concat(stored.Values[c], values[:count]))
			}
			if !earlier.CanSplice(table, wider, of, further) || earlier.CanSplice(table, wider, of, Rows{Patients: stored.Patients[:1]}) {
				t.Fatalf("day %d must take a stranger's rows, and no others", of)
			}
			whole[of], spliced[of] = all, further
		}
		if !bytes.Equal(must(Build(table, wider, spliced, earlier)).Bytes(), must(Build(table, wider, whole)).Bytes()) {
			t.Errorf("with the seed %d, the bytes differ", seed)
		}
	}
}
