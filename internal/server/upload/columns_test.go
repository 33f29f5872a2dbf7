package upload_test

import (
	"fmt"
	"strings"
	"testing"

	"ration/client/load"
	"ration/internal/budget"
	"ration/internal/catalog/catalogtest"
	"ration/internal/schema"
)

// declareLater creates the dataset visits, and adds the column later before anything is loaded.
func (c *cluster) declareLater() {
	declared := func(more string) *schema.Dataset {
		parsed, err := schema.ParseDataset(fmt.Appendf(nil,
			`{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, columns: {n: {type: boolean}%s}}`, more))
		c.check(err)
		return parsed
	}
	c.dirs = []string{c.TempDir(), c.TempDir(), c.TempDir()}
	c.start()
	_, err := c.catalogs.Catalog(1).CreateDataset(c.Context(), "admin", declared(""), budget.DefaultSettings())
	c.check(err)
	_, _, err = c.catalogs.Catalog(1).UpdateDataset(c.Context(), "admin", declared(", later: {type: boolean, nullable: true}"))
	c.check(err)
}

func TestAColumnThatWasAddedBeforeTheFirstLoadDoublesNoRow(t *testing.T) {
	t.Parallel()
	c := &cluster{T: t, header: "id,date,n", catalogs: catalogtest.New(t, 3, 1, 3), options: load.Options{Repeats: load.SkipRepeats}}
	c.declareLater()
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,true"))
	c.header += ",later"
	_, err := c.load(t.Context(), 1, true, "1,2020-12-01,true,true")
	c.stopsAsUnsure("may be the same visits", err)
}

func TestTheOldCommandLoadsNoDatesThatItMisreads(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date},
		columns: {n: {type: date, min: 2015-01-01, max: 2030-12-31, nullable: true, missing: [open]}}}`)
	c.loaded(c.load(t.Context(), 1, true, "1,2020-12-01,open"))
	c.editCommits(func(fields map[string]any) { delete(fields, "lacked_columns") })
	_, err := c.load(t.Context(), 1, true, "2,2020-12-01,open")
	c.stopsAsUnsure("this cluster's version", err)
}

func TestUnreadableNumbersWipeNoStoredOnesByWayOfOther(t *testing.T) {
	t.Parallel()
	c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date},
		columns: {n: {type: integer, min: 0, max: 99, nullable: true, other: null}}}`)
	rows := visits(first, 1, 5, 7)
	c.loaded(c.loadDay(first, false, rows))
	for i := range rows {
		rows[i] += " kg"
	}
	_, err := c.loadDay(first, false, rows)
	c.equal(strings.Contains(fmt.Sprint(err), "no value in any"), true)
}

func TestNoSpellingOfNullWipesAColumn(t *testing.T) {
	t.Parallel()
	for column, texts := range map[string][2]string{
		"type: integer, min: 0, max: 9, missing: [-9]":                        {"3", "-9"},
		"type: category, values: [a], map: {gone: null}":                      {"a", "gone"},
		"type: date, min: 2020-01-01, max: 2020-12-31, missing: [1900-01-01]": {"2020-01-02", "1900-01-01"},
	} {
		t.Run(column, func(t *testing.T) {
			t.Parallel()
			c := newClusterOf(t, `{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 1, protect: day}, day: {column: date}, columns: {n: {`+column+`}}}`)
			// Of the five rows on each day, the first so many have a value.
			send := func(values ...int) (*load.Report, error) {
				var rows []string
				for i := range 5 * len(values) {
					text := texts[1]
					if i%5 < values[i/5] {
						text = texts[0]
					}
					rows = append(rows, fmt.Sprintf("%d,2020-12-0%d,%s", i+1, i/5+1, text))
				}
				return c.load(t.Context(), len(values), false, append(rows, "")...)
			}
			c.loaded(send(0))
			c.loaded(send(0, 0))
			c.loaded(send(5, 5))
			c.wouldRemove(send(0, 0))
			c.wouldRemove(send(5, 0))
			c.loaded(send(1, 1))
			c.loaded(send(1, 0))
			c.wouldRemove(send(0, 0))
			c.options.AllowFewer = true
			c.wouldRemove(send(0, 0))
			c.options = load.Options{AllowBadValues: true}
			c.loaded(send(0, 0))
		})
	}
}
