package synth

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"ration/internal/day"
	"ration/internal/schema"
)

// The health dataset's files also have a table of patients, and their enrolment. The benchmarks read neither, so HealthSchema lacks them.

const memberTablesText = `  patients:
    one_row_per: patient
    columns:
      sex: {type: category, values: [F, M, X]}
      birth_date: {type: date, min: 1920-01-01, max: 2029-12-31}
      region: {type: category, values_file: regions.txt}
  enrolment:
    span: {start: start_date, end: end_date}
    rows_per_year: 2
    columns:
      plan: {type: category, values: [commercial, medicaid, medicare]}
      start_date: {type: date, min: 1990-01-01, max: 2049-12-31}
      end_date: {type: date, min: 1990-01-01, max: 2049-12-31}
`

var wholeHealthSchemaText = strings.NewReplacer("lookups:", memberTablesText+"lookups:", "burst: 14}", "burst: 14, patient_share: 0.5}").Replace(healthSchemaText)

// WholeHealthSchema is HealthSchema with those two tables and a patient share, as HealthSchemaFile has it.
func WholeHealthSchema() *schema.Dataset { return parseHealth(wholeHealthSchemaText) }

// writeMembers writes patients.csv and enrolment.csv.
func (h *Health) writeMembers(folder string) error {
	first, end := h.spec.Patients*h.spec.Part/h.spec.Parts, h.spec.Patients*(h.spec.Part+1)/h.spec.Parts
	write := func(name, header string, rows func(*history, *bufio.Writer)) error {
		file, err := os.Create(filepath.Join(folder, name))
		if err != nil {
			return err
		}
		w := bufio.NewWriter(file)
		fmt.Fprintln(w, header)
		for number := first; number < end; number++ {
			rows(newHistory(h.spec, uint64(number), nil), w)
		}
		return errors.Join(w.Flush(), file.Close())
	}
	return errors.Join(
		write("patients.csv", "patient_id,sex,birth_date,region", (*history).writePatient),
		write("enrolment.csv", "patient_id,plan,start_date,end_date", (*history).writeSpans),
	)
}

func (h *history) writePatient(w *bufio.Writer) {
	fmt.Fprintf(w, "%s,%c,%v,R%02d\n", appendPatient(nil, h.number), "FMX"[h.sex], h.born, h.region+1)
}

// writeSpans writes the spans that touch the spec's years. Each is over a year long, so no year has three. One that is still open ends in 9999.
func (h *history) writeSpans(w *bufio.Writer) {
	const shortest, longest, longestGap = 370, 12 * 365, 400
	for start := max(h.born, day.Date(1990, 1, 1)+day.Day(h.random.IntN(longest))); start <= h.spec.Days.Last; {
		end, plan := start+day.Day(shortest+h.random.IntN(longest-shortest)), "commercial"
		if isPoor := h.chance(25); start-h.born > 65*365 {
			plan = "medicare"
		} else if isPoor {
			plan = "medicaid"
		}
		if end > h.spec.Days.Last {
			end = day.Date(9999, 12, 31)
		}
		if end >= h.spec.Days.First.NewYear(0) {
			fmt.Fprintf(w, "%s,%s,%v,%v\n", appendPatient(nil, h.number), plan, start, end)
		}
		start = end + 1 + day.Day(h.random.IntN(2)*h.random.IntN(longestGap))
	}
}
