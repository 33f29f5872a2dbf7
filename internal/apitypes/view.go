package apitypes

// View is a query that its analyst has saved with CREATE VIEW.
type View struct {
	Dataset string       `json:"dataset"`
	Name    string       `json:"name"`
	Project string       `json:"project,omitempty" doc:"Absent if the view is your own."`
	SQL     string       `json:"sql,omitempty" doc:"Not in a list."`
	Columns []ViewColumn `json:"columns,omitempty" doc:"Not in a list, nor if a later change has broken the view."`
}

// ViewColumn is a column of a View.
type ViewColumn struct {
	Name string `json:"name"`
	Type string `json:"type" doc:"As in SQL."`
}

// ViewList has an analyst's views, and then those of each of their projects, in order of name.
type ViewList struct {
	Views []View `json:"views"`
}

// AtlasRequest asks for the SQL of a cohort definition.
type AtlasRequest struct {
	Definition string `json:"definition" doc:"The text of the JSON that OHDSI's ATLAS exports."`
}

// AtlasCohort has the queries of a cohort definition, to be saved as views.
type AtlasCohort struct {
	SQL          string   `json:"sql" doc:"Yields person_id, cohort_start_date and cohort_end_date."`
	AttritionSQL string   `json:"attrition_sql" doc:"Yields person_id, rules_passed and first_failed_rule for each person with an entry event."`
	Rules        []string `json:"rules,omitempty" doc:"The inclusion rules, as first_failed_rule names them."`
	Notes        []string `json:"notes,omitempty"`
}

// CodeBadDefinition refuses a cohort definition, and names the part of it that Ration can't compile.
const CodeBadDefinition = "bad_definition"
