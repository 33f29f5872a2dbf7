package catalog

import (
	"strings"
	"testing"

	"ration/internal/schema"
)

func TestAQuerysTablesPickItsDataset(t *testing.T) {
	var view View
	for _, names := range [][]string{{"health", "visits", "labs", "drugs"}, {"visits", "visits"}, {"trial", "labs", "doses"}} {
		dataset := &schema.Dataset{Name: names[0], Lookups: []*schema.Lookup{{Name: "codes"}}}
		for _, table := range names[1:] {
			dataset.Tables = append(dataset.Tables, &schema.Schema{Name: table})
		}
		view.datasets = append(view.datasets, &Dataset{schemaHistory: schemaHistory{Schema: dataset}})
	}
	for names, want := range map[string]string{
		"visits": "visits", "codes visits": "visits", "health.visits": "health", "visits labs": "health", "codes doses": "trial", "trial.labs codes": "trial",
		"labs": "health trial", "drugs doses": "health", "lab drugs": "health", "lab": "", "trial.drugs": "", "": "",
	} {
		var got []string
		for _, dataset := range view.DatasetsWith(strings.Fields(names)...) {
			got = append(got, dataset.Schema.Name)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q: got %q, want %q", names, got, want)
		}
	}
}
