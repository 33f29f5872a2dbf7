package ingest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestAFileThatIsCutInItsLastFieldStops(t *testing.T) {
	var text strings.Builder
	text.WriteString("date,id\n")
	for patient := 1; text.Len() < 2<<20+100; patient++ {
		fmt.Fprintf(&text, "2026-12-01,%d\n", patient)
	}
	whole, s := text.String(), testSchema(t, "")
	for _, near := range []int{5000, 1<<20 + 30, 2 << 20} {
		end := near + strings.IndexByte(whole[near:], '\n')
		_, _, err := readDays(s, write(t, whole[:end-1]), Options{Days: december})
		expectError(t, err, "seems to be cut short")
		if _, _, err := readDays(s, write(t, whole[:end]), Options{Days: december}); err != nil {
			t.Errorf("a whole file with no last line end: %v", err)
		}
	}
	for _, lineEnd := range []string{"\r\n", "\r", " \n", "\r\r\n"} {
		sound := strings.ReplaceAll(whole[:strings.Index(whole, ",317\n")+4], "\n", lineEnd)
		if _, _, err := readDays(s, write(t, sound), Options{Days: december}); err != nil {
			t.Errorf("a whole file with %q between its lines: %v", lineEnd, err)
		}
	}
	_, err := ReadPatientList(t.Context(), write(t, whole[:strings.Index(whole, ",317\n")+3]), s, testKey, Options{})
	expectError(t, err, "seems to be cut short")
}

func TestThreeForeignMidnightsStopALoad(t *testing.T) {
	s := testSchema(t, "")
	s.Day.Zone = "UTC"
	const two = "id,date\n1,2026-12-01T23:00:00Z\n2,2026-12-01T23:00:00Z\n"
	expectTwin(t, s, write(t, two+"2,2026-12-01T23:00:00Z\n"), Options{}, "id,date\n1,2026-12-01\n2,2026-12-01\n2,2026-12-01\n")
	s.Unit.RowsPerDay = 1
	_, _, err := readDays(s, write(t, two+"3,2026-12-01T23:00:00Z\n"), Options{Days: december})
	expectError(t, err, "midnight in another zone")
	expectTwin(t, s, write(t, two+"3,2026-12-01T22:00:00Z\n"), Options{}, "id,date\n1,2026-12-01\n2,2026-12-01\n3,2026-12-01\n")
}

func TestAFewRoundedIDsStopALoad(t *testing.T) {
	long := make([]string, 6000)
	for i := range long {
		long[i] = fmt.Sprint(4_415_834_038_080_470_001 + 2*i)
	}
	copy(long[5150:], []string{"4415834038080480000", "4729103855612030000", "4829103855612030000"})
	for ids, stops := range map[string]bool{
		"4415834038080470 4729103855612030": true,
		"4415834038080470 4729103855612031": false,
		"999998 1.2e+07":                    true,
		"12000001 1.2e+07":                  false,
		strings.Join(long, " "):             true,
		strings.Join(long[:5151], " "):      false,
	} {
		_, _, err := readDays(testSchema(t, ""), write(t, "id,date\n"+strings.ReplaceAll(ids+" ", " ", ",2026-12-01\n")), Options{Days: december})
		if stops {
			expectError(t, err, "may have rounded")
		} else if err != nil {
			t.Errorf("%.40s: %v", ids, err)
		}
	}
}

func TestSoundIDsWithSeveralRowsEachAreNotCalledRounded(t *testing.T) {
	var text strings.Builder
	text.WriteString("id,date\n")
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		text.WriteString(strings.Repeat(fmt.Sprintf("%d,2026-12-01\n", 1+random.IntN(20_000_000)), 3))
	}
	if _, _, err := readDays(testSchema(t, ""), write(t, text.String()), Options{Days: december, KeepRepeats: true}); err != nil {
		t.Error(err)
	}
}
