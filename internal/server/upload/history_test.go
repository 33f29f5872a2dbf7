package upload_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/day"
)

var modelHistories = flag.Int("model.histories", 2, "how many random histories each kind of table gets")

const mostUpdates = 3

// A history takes a real table and a plain one through the same random steps.
type history struct {
	*cluster
	plainTable
	store    *memoryStore
	random   *rand.Rand
	token    *client.Client // of the source north
	serials  int
	outcomes map[string]int
	key      string // as the schema gives it
	renamed  bool   // the patient and the key are read from other headers
}

func TestEveryKindOfTableAgreesWithAPlainOne(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"events", "keyed events", "spans", "keyed spans", "months", "keyed months", "keyed patients"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kind, hasKey := strings.CutPrefix(name, "keyed ")
			outcomes := map[string]int{}
			for seed := *modelSeed; seed < *modelSeed+uint64(*modelHistories) && !t.Failed(); seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					h := &history{random: rand.New(rand.NewPCG(seed, 3)), outcomes: outcomes, key: []string{"visit", "[id, visit, serial]"}[seed%2]}
					if h.plainTable = (plainTable{kind: kind, hasKey: hasKey, places: []int{12, 2, 12, 3}[seed%4], lastPeriod: 2}); kind == "patients" {
						h.places, h.lastPeriod = len(modelSources), 0
					}
					h.cluster, h.store = newMemoryCluster(t, h.declared())
					h.useTokenOf("members")
					h.token, h.client = h.client, h.steward()
					h.run(cmp.Or(*modelSteps, 40))
				})
			}
			if t.Log(outcomes); min(outcomes["loaded"], outcomes["stopped"]) == 0 {
				t.Error("the loads tried too little")
			}
		})
	}
}

func (h *history) declared() string {
	table := map[string]string{
		"events": "day: {column: date}, rows_per_day: ", "spans": "span: {start: began, end: ended}, rows_per_year: ", "months": "span: {start: began, end: began}, rows_per_year: ",
	}[h.kind] + strconv.Itoa(h.places)
	columns := `serial: {type: integer, min: 0, max: 99999}, edition: {type: integer, min: 0, max: 9}, code: {type: category, values: [c0` +
		", c1, c2, c3"[:4*h.updates] + `]}, began: ` + dateColumn + `, ended: ` + dateColumn
	if h.kind == "patients" {
		table = "one_row_per: patient"
	} else if h.hasKey {
		table += ", key: " + h.key
	}
	if columns += ", visit: {type: id}"; h.renamed {
		table, columns = table+", unit: {source: person}", strings.Replace(columns, "type: id", "type: id, source: encounter", 1)
	}
	for added := range h.updates {
		columns += fmt.Sprintf(", added%d: {type: boolean, nullable: true}", added)
	}
	return membersWith("{" + table + ", columns: {" + columns + "}}, others: {day: {column: date}, rows_per_day: 1}")
}

// dayOf returns the first day of a period.
func (h *history) dayOf(period int) day.Day {
	if h.kind == "spans" || h.kind == "months" {
		return day.Date(firstModelYear+period, 1, 1)
	}
	return first + day.Day(period)
}

func (h *history) run(steps int) {
	h.header = "id,date"
	h.loaded(load.File(h.Context(), h.client, "members", h.write(nil), load.Options{Table: "others", From: h.dayOf(0), To: h.dayOf(0) + 2}))
	h.check(h.send(plainLoad{last: h.lastPeriod}))
	h.stored()
	rare := []func(){h.retire, h.erase, h.erase, h.mergeIDs, h.mergeIDs, h.extend, h.extend, h.extend, h.rename, h.vouch, h.vouch, h.vouch}
	for step, draw := range h.random.Perm(steps) {
		if draw < len(rare) {
			rare[draw]()
			h.expectSame(step)
			continue
		}
		l := h.randomLoad()
		if err := h.send(l); err != nil {
			isGuard := apitypes.HasCode(err, apitypes.CodeFewerRows) || apitypes.HasCode(err, apitypes.CodeUnsureRepeats)
			if isRight := isGuard && h.mayStop(l) || l.hasEveryRowTwice() && strings.Contains(err.Error(), "one export twice"); !isRight {
				h.Fatalf("step %d: %v\nstored: %v\nload: %+v", step, err, h.copies, l)
			}
			h.outcomes["stopped"]++
			h.expectSame(step)
			continue
		}
		dropped, err := h.accept(l, h.stored())
		if err != nil {
			h.Fatalf("step %d: %v\nstored: %v\nload: %+v\nthen: %v", step, err, h.copies, l, h.stored())
		}
		h.outcomes["loaded"]++
		h.outcomes["dropped"] += dropped
	}
}

func (h *history) expectSame(step int) {
	if stored := h.stored(); len(minus(stored, h.copies))+len(minus(h.copies, stored)) > 0 {
		h.Fatalf("step %d left %v, want %v", step, stored, h.copies)
	}
}

func (h *history) retire() {
	_, err := h.client.RetireDays(h.Context(), "members", h.dayOf(1)-1)
	if h.check(err); h.kind != "patients" {
		h.firstPeriod, h.copies = 1, where(h.copies, func(c plainCopy) bool { return c.period > 0 })
	}
}

func (h *history) erase() {
	patient := h.random.IntN(plainPatients)
	h.header = "id"
	_, err := load.Erase(h.Context(), h.client, "members", h.write([]string{strconv.Itoa(patient + 1), ""}), load.EraseOptions{})
	h.check(err)
	patient += h.movedBy[patient]
	h.erased, h.copies = append(h.erased, patient), where(h.copies, func(c plainCopy) bool { return c.patient() != patient })
}

func (h *history) mergeIDs() {
	from, into := h.random.IntN(plainPatients), h.random.IntN(plainPatients)
	isGivenAway := h.movedBy[from] != 0 && from+h.movedBy[from] != into+h.movedBy[into]
	h.header = "from,into"
	_, err := load.Erase(h.Context(), h.client, "members", "", load.EraseOptions{Pairs: h.write([]string{fmt.Sprint(from+1, ",", into+1), ""})})
	if isGivenAway {
		h.equal(apitypes.HasCode(err, apitypes.CodeBadPair), true)
		return
	}
	h.check(err)
	h.check(h.merge(from, into, h.stored))
	h.outcomes["merged"]++
}

// idFor returns one of the IDs under which a sender may have a row's patient.
func (h *history) idFor(r plainRow, l plainLoad) int {
	switch {
	case h.kind == "patients" && !l.Delete, h.hasKey && strings.Contains(h.key, "id"), h.random.IntN(2) == 0:
		return r.firstID() + 1
	}
	return r.patient() + 1
}

func (h *history) extend() {
	h.updates++
	h.update("%s", h.declared())
}

// rename changes headers and no value, which no load can know.
func (h *history) rename() {
	if h.kind == "patients" {
		return
	}
	h.renamed = true
	h.update("%s", h.declared())
	for _, source := range modelSources {
		for period := h.firstPeriod; period <= h.lastPeriod; period++ {
			hadRows := slices.ContainsFunc(h.copies, func(c plainCopy) bool { return c.source() == source && c.period == period })
			h.misread = append(h.misread, plainFeed{source, period, hadRows})
		}
	}
}

func (h *history) vouch() {
	h.updateMovingNoRows("members", "%s", h.declared())
	h.misread = nil
}

// randomLoad has most of a source's stored rows, some of them changed or moved, and some new ones.
func (h *history) randomLoad() plainLoad {
	source, kind := h.random.IntN(len(modelSources)), h.random.IntN(12)
	l := plainLoad{first: h.firstPeriod, last: h.lastPeriod, Options: load.Options{
		Source: modelSources[source], Correct: h.hasKey && kind < 3, Delete: h.hasKey && kind == 3, AllowFewer: kind == 4, Append: kind > 9,
		OnlyUnnamed: (h.kind == "spans" || h.kind == "months") && source == 0 && 3 < kind && kind <= 9 && h.random.IntN(2) == 0,
	}}
	if h.kind != "spans" && h.random.IntN(4) == 0 {
		l.first += h.random.IntN(l.last - l.first + 1)
		l.last -= h.random.IntN(l.last - l.first + 1)
	}
	own := where(h.rowsOf(h.copies), func(r plainRow) bool { return r.source() == l.Source })
	slices.SortFunc(own, func(a, b plainRow) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
	for _, r := range own {
		switch r.added = h.updates; h.random.IntN(4 + 2*len(own)) {
		case 0:
			continue
		case 1:
			h.place(&r)
		case 2, 3:
			r.edition = h.random.IntN(10)
		case 4:
			if !h.hasKey {
				l.file = append(l.file, r)
			}
		}
		l.file = append(l.file, r)
	}
	for range h.random.IntN(4) {
		if h.serials += 1 + h.random.IntN(plainPatients); h.kind == "patients" {
			h.serials %= plainPatients
		}
		r := plainRow{serial: h.serials*len(modelSources) + source, code: h.random.IntN(h.updates + 1), added: h.updates}
		r.movedBy = h.movedBy[r.firstID()]
		for _, other := range slices.Concat(own, l.file) {
			if h.kind == "patients" && other.patient() == r.patient() { // whose serial stands for the key
				r.serial, r.movedBy = other.serial, other.movedBy
			}
		}
		if h.place(&r); len(l.file) < 12 && !slices.ContainsFunc(l.file, func(other plainRow) bool { return other.serial == r.serial }) {
			l.file = append(l.file, r)
		}
	}
	return l
}

func (h *history) place(r *plainRow) {
	r.first = h.random.IntN(h.lastPeriod + 1)
	if r.last = r.first; h.kind == "spans" {
		r.first -= h.random.IntN(2)
		r.last = r.first + h.random.IntN(3)
	}
}

func (h *history) send(l plainLoad) error {
	if h.header = "id,date,serial,edition,code,began,ended,visit,added0,added1,added2"; h.renamed {
		h.header = strings.NewReplacer("id,", "person,", "visit", "encounter").Replace(h.header)
	}
	var rows []string
	for _, r := range l.file {
		rows = append(rows, fmt.Sprintf("%d,%s,%d,%d,c%d,%d-03-01,%d-09-30,V%[3]d", h.idFor(r, l), h.dayOf(r.first), r.serial, r.edition, r.code,
			firstModelYear+r.first, firstModelYear+r.last)+strings.Repeat(",true", mostUpdates))
	}
	l.From, l.To, l.Undated = h.dayOf(l.first), h.dayOf(l.last+1)-1, h.kind == "patients"
	l.Repeats, l.MaxLossPercent, l.AllowOtherDays = load.SkipRepeats, 100, true
	if l.Source == "north" {
		return h.sendAsToken(h.write(append(rows, "")), l.Options)
	}
	_, err := load.File(h.Context(), h.client, "members", h.write(append(rows, "")), l.Options)
	return err
}

// sendAsToken has a steward accept the load if it is held, and dismiss it if it still stops. It must then end as a steward's own would.
func (h *history) sendAsToken(path string, options load.Options) error {
	options.MaxLossPercent = 0
	if _, err := load.File(h.Context(), h.token, "members", path, options); err != nil {
		return err
	}
	for _, held := range h.held("members") {
		h.outcomes["held"]++
		if _, err := h.client.AcceptLoad(h.Context(), "members", held.Number, client.Acceptance{SkipRepeats: true}); err != nil {
			h.check(h.client.DismissLoad(h.Context(), "members", held.Number))
			return err
		}
	}
	return nil
}

// stored returns the real table's copies. Those of patients include the waiting ones.
func (h *history) stored() (copies []plainCopy) {
	h.check(h.store.catchUp(h.members(), h.random.IntN(10) == 0))
	if h.kind != "patients" {
		for period := range h.lastPeriod + 1 {
			copies = append(copies, h.storedOn(h.dayOf(period), period)...)
		}
		return copies
	}
	shown := h.storedOn(day.Undated, 0)
	copies = slices.Concat(shown, h.storedOn(day.Undated+1, 0))
	if slices.ContainsFunc(copies, func(c plainCopy) bool { return taken(shown, c) != 1 }) {
		h.Fatalf("of %v, jobs see %v", copies, shown)
	}
	return copies
}

func (h *history) storedOn(of day.Day, period int) (copies []plainCopy) {
	rows := h.store.rows(h.cluster, of)
	for i := range rows.Patients {
		var codes [6 + mostUpdates]int // of which NULL has -1
		for column := range codes {
			if codes[column] = -1; column < len(rows.Values) && len(rows.Values[column]) > 0 {
				codes[column] += int(rows.Values[column][i])
			}
		}
		periodOf := func(code int) int { return (day.Date(2015, 1, 1) + day.Day(code)).Time().Year() - firstModelYear }
		added := len(where(codes[6:], func(code int) bool { return code >= 0 }))
		r := plainRow{codes[0], codes[1], codes[2], periodOf(codes[3]), periodOf(codes[4]), added, 0}
		r.movedBy = h.movedBy[r.firstID()]
		for other, earlier := range copies {
			if (earlier.patient() == r.patient()) != (rows.Patients[other] == rows.Patients[i]) {
				h.Fatalf("%v and %v are stored for the patients %d and %d", earlier, r, rows.Patients[other], rows.Patients[i])
			}
		}
		copies = append(copies, plainCopy{r, period})
	}
	return copies
}
