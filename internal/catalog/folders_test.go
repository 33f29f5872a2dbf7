package catalog

import (
	"fmt"
	"testing"
	"time"

	"ration/internal/bucket"
	"ration/internal/day"
	"ration/internal/schema"
)

func TestOnlyALoadOfItsDaysFinishesAFoldersTable(t *testing.T) {
	days := func(first, last day.Day) day.Range { return day.Range{First: first, Last: last} }
	load := func(kind bucket.Kind, table int, source uint32, on day.Range) Load {
		return Load{Version: 9, Days: on, Delivery: Delivery{Kind: kind, Table: table, Source: source}}
	}
	const whole = "[labs for 1970-01-11 to 1970-01-21]"
	for i, c := range []struct {
		replaces bool
		next     Load
		left     string
	}{
		{true, load(bucket.Replace, 1, 2, days(10, 20)), "[]"},
		{true, load(bucket.ReplaceAll, 1, 0, days(0, 30)), "[]"},
		{false, load(bucket.Append, 1, 2, days(10, 20)), "[]"},
		{true, load(bucket.Append, 1, 2, days(10, 20)), whole},
		{true, load(bucket.Replace, 1, 3, days(10, 20)), whole},
		{true, load(bucket.Replace, 0, 2, days(10, 20)), whole},
		{true, load(bucket.Replace, 1, 2, days(21, 21)), whole},
		{false, load(bucket.Erase, 1, 2, days(0, 30)), whole},
		{true, load(bucket.Replace, 1, 2, days(12, 18)), "[labs for 1970-01-20 to 1970-01-21 labs for 1970-01-11 to 1970-01-12]"},
		{true, load(bucket.Retire, 0, 0, days(12, 18)), "[labs for 1970-01-20 to 1970-01-21]"},
	} {
		d, first := new(Dataset), load(bucket.Replace, 0, 2, days(10, 20))
		d.Schema = &schema.Dataset{Tables: []*schema.Schema{{Name: "visits"}, {Name: "labs"}}}
		first.Later = decodeLaterTables(LaterTables{{table: 1, days: days(10, 20), replaces: c.replaces}}.encode())
		for _, each := range []Load{first, first, c.next} {
			d.noteFolder(each)
		}
		if left := fmt.Sprint(d.StoppedFolders(time.Unix(61, 0))); left != c.left || d.StoppedFolders(time.Unix(59, 0)) != nil {
			t.Errorf("case %d leaves %s", i, left)
		}
	}
}

func TestAFolderWaitsForNoRetiredDay(t *testing.T) {
	d := new(Dataset)
	d.Schema, d.Retired = &schema.Dataset{Tables: []*schema.Schema{{Name: "visits"}, {Name: "labs"}}}, new(day.Day(18))
	d.noteFolder(Load{Delivery: Delivery{Later: LaterTables{{table: 1, days: day.Range{First: 10, Last: 20}}}}})
	if left := fmt.Sprint(d.StoppedFolders(time.Unix(61, 0))); left != "[labs for 1970-01-20 to 1970-01-21]" {
		t.Errorf("it waits for %s", left)
	}
}
