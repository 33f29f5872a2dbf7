package tree

import (
	"strings"
	"testing"

	"ration/internal/lab/synth"
	"ration/internal/query/expr"
	"ration/internal/query/syntax"
	"ration/internal/schema"
)

func withCodes(declared, listed string, ignoreCase bool) *schema.Dataset {
	visits := synth.Schema()
	region := &visits.Columns[visits.Index("region")]
	region.Values, region.IgnoreCase, visits.Unit.IDRules = strings.Fields(declared), ignoreCase, schema.OneFormIDRules
	dataset := schema.Of(visits)
	dataset.Lookups = []*schema.Lookup{{Name: "codes", Columns: []schema.LookupColumn{{Name: "code", Type: schema.Text, Values: strings.Fields(listed)}}}}
	return dataset
}

func refusalOf(sql string, dataset *schema.Dataset, sampler uint32) error {
	statement, err := syntax.Parse(sql)
	if err == nil {
		func() {
			defer syntax.Catch(sql, &err)
			Bind(statement, dataset, &expr.Rules{Sampler: sampler}, func(int) {})
		}()
	}
	return err
}

func TestAJoinThatLoadingsChangeOfCaseWouldBreakIsRefused(t *testing.T) {
	for _, c := range []struct {
		declared, listed, on string
		ignoreCase, refused  bool
	}{
		{"E11 I10", "e11 I10", "code = region", true, true},
		{"E11 I10", "e11 I10", "code = region", false, false},
		{"E11 I10", "e11 I10", "LOWER(code) = LOWER(region)", true, false},
		{"E11 I10", "e11 I10", "UPPER(code) = region", true, false},
		{"E11 I10", "e11 E11", "code = region", true, false},
		{"mg Mg", "mg", "code = region", true, false},
	} {
		err := refusalOf("SELECT COUNT(*) FROM visits JOIN codes ON "+c.on, withCodes(c.declared, c.listed, c.ignoreCase), expr.Sampler050)
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), `"e11"`) {
			t.Errorf("%v: got %v", c, err)
		}
	}
}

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
		dataset := withCodes(c.declared, c.listed, false)
		for sql, joinsThem := range map[string]bool{
			"SELECT code, COUNT(*) FROM visits LEFT JOIN codes ON code = region GROUP BY 1":                             true,
			"SELECT COUNT(*) FROM codes JOIN visits ON code = region":                                                   true,
			"SELECT COUNT(*) FROM visits WHERE region NOT IN (SELECT code FROM codes)":                                  true,
			"SELECT COUNT(*) FROM visits JOIN codes ON code = UPPER(region)":                                            true,
			"SELECT COUNT(*) FROM visits JOIN codes ON code = region OR code = sex":                                     true,
			"SELECT COUNT(*) FROM (SELECT MIN(region) r FROM visits GROUP BY patient_id) t JOIN codes ON code = r":      true,
			"SELECT code, n FROM codes FULL JOIN (SELECT region, COUNT(*) n FROM visits GROUP BY 1) t ON code = region": true,
			"SELECT code, n FROM (SELECT region, COUNT(*) n FROM visits GROUP BY 1) t LEFT JOIN codes ON code = region": true,
			"SELECT COUNT(*) FROM visits JOIN codes ON code = region || '.0'":                                           false,
			"SELECT COUNT(*) FROM visits JOIN codes ON code = sex":                                                      false,
		} {
			err := refusalOf(sql, dataset, c.sampler)
			if (err != nil) != (c.refused && joinsThem) || err != nil && !strings.Contains(err.Error(), "250.0") {
				t.Errorf("%v, %s: got %v", c, sql, err)
			}
		}
	}
}

func TestAJoinWithAnySpellingThatLoadingChangesIsRefused(t *testing.T) {
	for _, c := range []struct {
		declared, listed string
		refused          bool
	}{
		{"Crohn's", "Crohn\u2019s", true},
		{"Crohn\u2019s", "Crohn's", true},
		{"Qu\u00e9bec", "Que\u0301bec", true},
		{"100000 7", "1e+05 7", true},
		{"9201 unknown", "9201.0 unknown", true},
		{"Qu\u00e9bec", "Qu\u00e9bec Quebec", false},
		{"250 401", "250.0 250.1 401", false},
		{"300 7", "3E2 3e2 7", false},
		{"9201 7", "9201.0 .", true},
		{"9201 7", "9201.0 1.5", true},
		{"428 7", "428.0 401.9 250.1", false},
		{"1E5 100000", "1E5", false},
	} {
		if err := refusalOf("SELECT COUNT(*) FROM visits JOIN codes ON code = region", withCodes(c.declared, c.listed, false), expr.Sampler050); (err != nil) != c.refused {
			t.Errorf("%v: got %v", c, err)
		}
	}
}

func TestAJoinWithCodesThatASpreadsheetHasShortenedIsRefused(t *testing.T) {
	for _, c := range []struct {
		declared, listed string
		sampler          uint32
		refused          bool
	}{
		{"02155 10001", "2155 10001", expr.Sampler070, true},
		{"02155 10001", "2155 10001", expr.Sampler060, false},
		{"250.00 401.9", "250 401.9", expr.Sampler070, true},
		{"02155 10001", "02155 2155", expr.Sampler070, false},
		{"02155 2155", "2155", expr.Sampler070, false},
	} {
		err := refusalOf("SELECT COUNT(*) FROM visits JOIN codes ON code = region", withCodes(c.declared, c.listed, false), c.sampler)
		if (err != nil) != c.refused {
			t.Errorf("%v: got %v", c, err)
		}
	}
}
