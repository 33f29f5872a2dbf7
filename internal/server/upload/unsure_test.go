package upload_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"ration/client/load"
	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/schema"
)

func TestAnAppendAfterACorrectedPatientDateStops(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	waits, err := schema.Parse([]byte("{name: waits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date}, " +
		"patients: {key: id}, columns: {wait: {type: integer, min: 0, max: 99, days_between: [patients.seen, resulted]}}}"))
	c.check(err)
	_, err = c.catalogs.Catalog(1).CreateDataset(t.Context(), "admin", schema.Of(waits), budget.DefaultSettings())
	c.check(err)
	write := func(text string) string {
		path := filepath.Join(t.TempDir(), "file.csv")
		c.check(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	appendWith := func(seen string, repeats load.Repeats) error {
		options := load.Options{From: first, To: first, Append: true, Repeats: repeats, PatientFile: write("id,seen\n1," + seen + "\n")}
		_, err := load.File(t.Context(), c.client, "waits", write("id,date,resulted\n1,2020-12-01,2020-12-03\n"), options)
		return err
	}
	c.check(appendWith("2020-11-01", ""))
	for _, repeats := range []load.Repeats{"", load.SkipRepeats} {
		if err := appendWith("2020-11-02", repeats); !apitypes.HasCode(err, "unsure_repeats") {
			t.Errorf("with --repeats %q: got %v", repeats, err)
		}
	}
	c.check(appendWith("2020-11-02", load.KeepRepeats))
}

func TestAnAppendStopsIfAnUpdateMayHaveMovedItsStoredRows(t *testing.T) {
	t.Parallel()
	const declared = "{name: visits, cap: {rho: 1}, unit: {column: id, rows_per_day: 2, protect: day}, day: {column: date, source: %s}, columns: {n: {type: integer, min: 0, max: 9}}}"
	c := newClusterOf(t, fmt.Sprintf(declared, "booked"))
	c.options.Repeats = load.SkipRepeats
	appendBy := func(header, source string, rows ...string) error {
		updated, err := schema.ParseDataset(fmt.Appendf(nil, declared, source))
		c.check(err)
		_, _, err = c.catalogs.Catalog(1).UpdateDataset(t.Context(), "admin", updated)
		c.check(err)
		c.header = header
		_, err = c.load(t.Context(), 2, true, rows...)
		return err
	}
	rows := []string{"1,2020-12-01,2020-12-02,1", "2,2020-12-02,2020-12-02,2"}
	c.check(appendBy("id,booked,seen,n", "booked", rows[0]))
	c.stopsAsUnsure("before an update", appendBy("id,booked,seen,n", "seen", rows...))
	c.options.Source = "north"
	c.stopsAsUnsure("before an update", appendBy("id,booked,seen,n", "seen", rows...))
	c.options.Source = ""
	c.check(appendBy("id,booked,seen,n", "seen"))
	c.stopsAsUnsure("before an update", appendBy("id,booked,seen,n", "seen", rows...))
	c.stopsAsUnsure("before an update", appendBy("id,renamed,seen,n", "renamed", rows...))
	c.expect("[[1] []]")
	c.loaded(c.load(t.Context(), 2, false, rows...))
	c.check(appendBy("id,renamed,seen,n", "renamed", "3,2020-12-01,2020-12-01,3"))
}
