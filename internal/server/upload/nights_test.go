package upload_test

import (
	"os"
	"path/filepath"
	"testing"

	"ration/client/load"
	"ration/internal/day"
)

const (
	spansAndVisits = spansTable + `, visits: {day: {column: date}, rows_per_day: 2}`
	spansHeader    = "id,began,ended\n"
	visitsHeader   = "id,date\n"
)

// files has the text of each of a folder's files.
type files map[string]string

func (c *cluster) writeFolder(export files) string {
	folder := c.TempDir()
	for name, text := range export {
		c.check(os.MkdirAll(filepath.Dir(filepath.Join(folder, name)), 0o700))
		c.check(os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600))
	}
	return folder
}

// loadFolder loads some days of the dataset members.
func (c *cluster) loadFolder(from, to day.Day, options load.Options, export files) error {
	options.From, options.To = from, to
	_, err := load.Folder(c.Context(), c.client, "members", c.writeFolder(export), options)
	return err
}

func TestAllowFewerOnSomeDaysOfAFolderRemovesNoSpan(t *testing.T) {
	t.Parallel()
	fewer, next := load.Options{AllowFewer: true}, first+1
	for _, hasVisits := range []bool{true, false} {
		c, whole := newMembers(t, spansAndVisits, ""), files{"members.csv": spansHeader + "1,2020-01-01,\n2,2020-01-01,\n"}
		if hasVisits {
			whole["visits.csv"] = visitsHeader + "1,2020-12-01\n"
		}
		c.check(c.loadFolder(first, next, load.Options{}, whole))
		whole["members.csv"] = spansHeader + "1,2020-01-01,\n"
		c.says("give all loaded days", c.loadFolder(next, next, fewer, whole))
		c.check(c.loadFolder(map[bool]day.Day{true: first, false: first.NewYear(0)}[hasVisits], next, fewer, whole))
	}
}

func TestAFolderPassesOverNoFileOfATable(t *testing.T) {
	t.Parallel()
	const rows = visitsHeader + "1,2020-12-01\n"
	c := newMembers(t, spansAndVisits, "")
	for _, name := range []string{"visits_2.csv", "visits (1).csv", "visits-late.csv", "vists.csv", "north/part-0.csv", "members.csv.zip"} {
		c.says(name[:5], c.loadFolder(first, first, load.Options{}, files{"visits.csv": rows, name: rows}))
	}
	c.check(c.loadFolder(first, first, load.Options{}, files{
		"visits/visits.csv": rows, "visits/visits_2.csv": visitsHeader + "2,2020-12-01\n",
		"notes.txt": "hello", "visits_codes.csv": "code,name\n1,a\n", "visits.json": "{}", "letters.csv": "id,written\n1,2020-12-01\n",
	}))
	c.equal(c.members().StoredRows(1, first), int64(2))
}
