package upload_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ration/client"
	"ration/client/load"
	"ration/internal/day"
)

func (c *cluster) mergeMembers(pairs ...string) {
	c.Helper()
	defer func(header string) { c.header = header }(c.header)
	c.header = "from,into"
	_, err := load.Erase(c.Context(), c.client, "members", "", load.EraseOptions{Pairs: c.write(append(pairs, ""))})
	c.check(err)
}

func TestATableOfPatientsRemembersWhichIDARowCameUnder(t *testing.T) {
	t.Parallel()
	// Each step is a kind of load or a merge, its rows, and the values that the table then shows.
	for _, steps := range [][]string{
		{"replace 1,1 2,2 = 1 2", "merge 2,1 = 1", "correct 2,3 = 1", "append 2,2 = 1", "delete 2,0 = 1", "correct 1,4 2,5 = 4", "delete 1,0 ="},
		{"replace 2,2 = 2", "merge 2,1 = 2", "append 2,2 = 2", "correct 2,3 = 3", "delete 2,0 ="},
		{"replace 2,2 = 2", "merge 2,1 = 2", "delete 1,0 =", "append 2,3 = 3", "append 1,4 = 4", "delete 2,0 = 4"},
		{"replace 2,2 = 2", "merge 2,1 = 2", "replace 1,3 = 3", "replace 2,5 = 5", "correct 2,6 = 6", "correct 1,7 = 7", "correct 2,4 = 7"},
		{"replace 3,3 = 3", "merge 3,2 = 3", "merge 2,1 = 3", "correct 3,4 = 4", "correct 2,5 = 5", "correct 3,6 = 5", "delete 3,0 2,0 ="},
		{"replace 3,3 2,2 = 2 3", "merge 2,1 3,2 = 2", "correct 3,4 = 2", "correct 2,5 = 5"},
		{"replace 3,3 2,2 = 2 3", "merge 2,1 = 2 3", "merge 3,2 = 2", "correct 3,4 = 2", "correct 2,5 = 5"},
		{"replace 4,4 = 4", "merge 2,1 3,2 4,3 = 4", "correct 3,3 = 3", "correct 4,5 = 3", "correct 2,2 = 2", "merge 1,5 = 2", "correct 1,1 = 1"},
		{"replace 3,3 = 3", "merge 3,1 = 3", "merge 2,1 = 3", "correct 2,2 = 2", "correct 3,4 = 2"},
		{"replace 2,2 = 2", "merge 1,2 = 2", "merge 3,4 = 2", "merge 2,3 = 2", "correct 1,1 = 2", "correct 3,3 = 3", "correct 2,5 = 3", "correct 4,4 = 4"},
		{"replace 1,1 = 1", "merge 3,4 = 1", "merge 1,2 = 1", "merge 2,3 = 1", "correct 2,2 3,3 = 3", "correct 1,5 = 3", "correct 2,5 = 3"},
		{"replace 1,1 2,2 3,3 = 1 2 3", "merge 1,2 3,4 2,3 = 3", "correct 2,5 = 3"},
		{"replace 1,1 2,2 = 1 2", "merge 3,4 = 1 2", "merge 1,2 2,3 = 2", "correct 1,5 = 2", "correct 3,3 = 3"},
	} {
		for _, source := range []string{"", "north"} {
			c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
			c.header = "id,n"
			for _, step := range steps {
				action, want, _ := strings.Cut(step, " =")
				kind, rows := strings.Fields(action)[0], strings.Fields(action)[1:]
				if kind == "merge" {
					c.mergeMembers(rows...)
				} else {
					options := load.Options{Table: "members", Undated: true, Source: source, Append: kind == "append", Correct: kind == "correct", Delete: kind == "delete"}
					c.loaded(load.File(t.Context(), c.client, "members", c.write(append(rows, "")), options))
				}
				c.check(store.catchUp(c.members(), true))
				shown := slices.Sorted(slices.Values(slices.Concat(store.rows(c, day.Undated).Values...)))
				if got := fmt.Sprint(shown); got != "["+strings.TrimSpace(want)+"]" {
					t.Fatalf("%q of %q leaves %s", step, steps, got)
				}
			}
		}
	}
}

func TestAHeldTableOfPatientsKeepsOneRowOfAPersonThroughManyMerges(t *testing.T) {
	t.Parallel()
	for want, nights := range map[string][]string{"[2 3]": {"1,9", "2,9"}, "[3]": {"1,9", "2,9", "9,3"}, "[2]": {"1,9", "3,8 2,8 9,8", "6,7"}} {
		c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
		c.useTokenOf("members")
		c.header = "id,n"
		for _, rows := range [][]string{{"5,5", ""}, {"1,1", "2,2", "3,3", ""}} {
			c.loaded(load.File(t.Context(), c.client, "members", c.write(rows), load.Options{Table: "members", Undated: true}))
			c.check(store.catchUp(c.members(), true))
		}
		c.client = c.steward()
		for _, pairs := range nights {
			c.mergeMembers(strings.Fields(pairs)...)
			c.check(store.catchUp(c.members(), true))
		}
		_, err := c.client.AcceptLoad(t.Context(), "members", c.held("members")[0].Number, client.Acceptance{AllowFewer: true})
		c.check(err)
		c.check(store.catchUp(c.members(), true))
		c.equal(fmt.Sprint(slices.Sorted(slices.Values(slices.Concat(store.rows(c, day.Undated).Values...)))), want)
	}
}

func TestARowUnderTheOtherIDsKeyIsFoundOnAnyDay(t *testing.T) {
	t.Parallel()
	c, store := newMemoryCluster(t, membersWith(`{day: {column: date}, rows_per_day: 2, key: [id, visit],
		columns: {n: {type: integer, min: 1, max: 9}, visit: {type: integer, min: 1, max: 9}}}`))
	c.header = "id,date,n,visit"
	send := func(options load.Options, from, to day.Day, rows ...string) error {
		options.From, options.To, options.AllowEmptyDays = first+from, first+to, true
		_, err := load.File(t.Context(), c.client, "members", c.write(append(rows, "")), options)
		c.check(store.catchUp(c.members(), true))
		return err
	}
	c.check(send(load.Options{}, -60, 0, fmt.Sprintf("1,%s,1,1", first-60)))
	c.mergeMembers("1,2")
	c.check(store.catchUp(c.members(), true))
	moved := fmt.Sprintf("2,%s,1,1", first)
	for _, options := range []load.Options{{}, {Append: true}, {Correct: true}, {Delete: true}} {
		c.stopsAsUnsure("an ID that was merged", send(options, 0, 0, moved))
	}
	c.check(send(load.Options{AllowFewer: true}, -60, 0, moved))
	c.check(send(load.Options{}, 1, 1, fmt.Sprintf("1,%s,2,1", first+1))) // another visit, which has the same number
}

func TestPatientsAreErasedThoughTheirNightsPairsAreRefused(t *testing.T) {
	t.Parallel()
	c := newClinics(t, "protect: day")
	c.check(c.loadAs(load.Options{}, "1,2020-12-01,1,A", "2,2020-12-01,2,B", "3,2020-12-01,3,C"))
	c.header = "from,into"
	for patient, pairs := range map[string][]string{"1": {"3,4", "4,3", ""}, "2": {"3,", ""}} {
		_, err := load.Erase(t.Context(), c.client, "visits", c.list(patient), load.EraseOptions{Pairs: c.write(pairs)})
		c.says("the patients are erased", err)
	}
	c.expect("[[3]]")
}

func TestAMergeKeepsShowingTheSameSourcesRowOfAPatient(t *testing.T) {
	t.Parallel()
	// Each step is a source with its rows, or a merge, and the value that the table then shows. North is named first.
	for _, steps := range [][]string{
		{"south 1,1 = 1", "north 1,2 = 1", "merge 1,2 = 1", "merge 2,3 = 1", "north 3,4 = 1", "south 3,5 = 5"},
		{"north 1,1 = 1", "south 2,2 = 1 2", "merge 1,2 = 2", "merge 2,3 = 2"},
		{"north 1,1 = 1", "south 2,2 = 1 2", "merge 1,2 2,3 = 2"},
		{"south 1,1 = 1", "merge 1,2 = 1", "north 2,2 = 1", "merge 2,3 = 1"},
		{"south 1,1 2,2 = 1 2", "north 1,3 2,4 = 1 2", "merge 1,2 2,3 = 2"},
	} {
		c, store := newMemoryCluster(t, membersWith(`{one_row_per: patient, columns: {n: {type: integer, min: 1, max: 9}}}, others: {day: {column: date}, rows_per_day: 1}`))
		c.header = "id,n"
		for _, step := range append([]string{"north ="}, steps...) {
			action, want, _ := strings.Cut(step, " =")
			if source, rows := strings.Fields(action)[0], strings.Fields(action)[1:]; source == "merge" {
				c.mergeMembers(rows...)
			} else {
				c.loaded(load.File(t.Context(), c.client, "members", c.write(append(rows, "")), load.Options{Table: "members", Undated: true, Source: source}))
			}
			c.check(store.catchUp(c.members(), true))
			shown := slices.Sorted(slices.Values(slices.Concat(store.rows(c, day.Undated).Values...)))
			if got := fmt.Sprint(shown); got != "["+strings.TrimSpace(want)+"]" {
				t.Errorf("%q of %q leaves %s", step, steps, got)
				break
			}
		}
	}
}
