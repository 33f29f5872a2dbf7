package tree

import (
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

func TestAJoinOfACategoryWithItsCodesAsFloatsIsRefused(t *testing.T) {
	for _, c := range []struct {
		declared, listed string
		sampler          uint32
		refused          bool
	}{
		{"250 401", "250.0 7.0", expr.Sampler050, true},
		{"250 401", "250.0 7.0", expr.Sampler040, false},
		{"250 250.1", "250.0 250.1", expr.Sampler050, false},
		{"250 250.0", "250.0", expr.Sampler050, false},
		{"250 401", "1.0", expr.Sampler050, false},
	} {
		visits := synth.Schema()
		visits.Columns[visits.Index("region")].Values = strings.Fields(c.declared)
		dataset := schema.Of(visits)
		dataset.Lookups = []*schema.Lookup{{Name: "codes", Columns: []schema.LookupColumn{{Name: "code", Type: schema.Text, Values: strings.Fields(c.listed)}}}}
		for sql, joinsThem := range map[string]bool{
			"SELECT code, COUNT(*) FROM visits LEFT JOIN codes ON code = region GROUP BY 1": true,
			"SELECT COUNT(*) FROM codes JOIN visits ON code = region":                       true,
			"SELECT COUNT(*) FROM visits WHERE region NOT IN (SELECT code FROM codes)":      true,
			"SELECT COUNT(*) FROM visits JOIN codes ON code = sex":                          false,
		} {
			statement, err := syntax.Parse(sql)
			if err == nil {
				func() {
					defer syntax.Catch(sql, &err)
					Bind(statement, dataset, &expr.Rules{Sampler: c.sampler}, func(int) {})
				}()
			}
			if (err != nil) != (c.refused && joinsThem) || err != nil && !strings.Contains(err.Error(), "250.0") {
				t.Errorf("%v, %s: got %v", c, sql, err)
			}
		}
	}
}
