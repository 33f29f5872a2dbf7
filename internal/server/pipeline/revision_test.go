package pipeline

import (
	"bytes"
	"strings"
	"testing"

	"ration/internal/schema"
)

func TestHasWord(t *testing.T) {
	for sql, want := range map[string]bool{
		"age": true, `v."age">1`: true, "average, age": true, "1age": true, "(age)": true,
		"average": false, "age_band": false, "age2": false, "max_age": false, "": false,
	} {
		if hasWord(sql, "age") != want {
			t.Errorf("%q: want %v", sql, want)
		}
	}
}

func TestAJobAlsoLooksWhereRelease040FiledItsAnswer(t *testing.T) {
	f := newFixture(t, 1, immediate())
	labs := strings.Replace(visits, "name: visits", "name: labs", 1)
	first, err := schema.Parse([]byte(labs))
	f.must(err)
	_, err = f.catalog.CreateDataset(t.Context(), "admin", schema.Of(first), immediate())
	f.must(err)
	grown, err := schema.Parse([]byte(labs + "  oun: {type: boolean, nullable: true}\n")) // as in COUNT
	f.must(err)
	_, _, err = f.catalog.UpdateDataset(t.Context(), "admin", schema.Of(grown))
	f.must(err)
	asked := count()
	asked.SQL = "SELECT COUNT(*) FROM labs"
	var p prepared
	p.resolved, err = f.nodes[0].planner.resolve(t.Context(), f.catalog.View(), f.user, asked)
	f.must(err)
	request := p.request(f.user, "job")
	sought := request.Searches[0].Fingerprints
	if len(sought) != 2 || !bytes.Equal(request.Fingerprint, sought[0]) || !bytes.Equal(p.filedUnder()[1], sought[1]) {
		t.Errorf("it is filed under %x of %x", request.Fingerprint, sought)
	}
}
