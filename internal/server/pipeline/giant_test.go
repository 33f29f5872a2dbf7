package pipeline

import (
	"log/slog"
	"strings"
	"testing"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

func TestANodeRefusesForFreeAProductThatItHasNoMemoryFor(t *testing.T) {
	f := newFixture(t, 1, immediate())
	const keys = "  facility: {type: integer, min: 1, max: 200}\n  diagnosis: {type: integer, min: 1, max: 74000}\n"
	table, err := schema.Parse([]byte(strings.Replace(visits, "visits", "wide", 1) + keys))
	f.must(err)
	_, err = f.catalog.CreateOnBlocks(t.Context(), "admin", schema.Of(table), immediate())
	f.must(err)
	_, err = f.catalog.CommitLoad(t.Context(), "admin", "wide", catalog.Load{ID: 2, Days: loaded}, catalog.LoadBase{})
	f.must(err)
	request := count()
	request.SQL = "SELECT facility, diagnosis, COUNT(*) FROM wide GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10"
	for gibibytes, want := range map[int64]string{4: syntax.TooLarge, 8: ""} {
		size := admission.Config{Cores: 2, Processors: 2, MemoryBytes: gibibytes << 30, Descriptors: 1 << 16}
		node := &Service{Config: Config{Admission: admission.New(size), Catalog: f.catalog, Logger: slog.New(slog.DiscardHandler)}}
		if _, err := node.prepare(t.Context(), f.user, request); codeOf(err) != want || (err == nil) != (want == "") {
			t.Errorf("a node of %d GiB says %v", gibibytes, err)
		}
	}
}
