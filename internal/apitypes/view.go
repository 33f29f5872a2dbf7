package apitypes

// View is a query that its analyst has saved with CREATE VIEW.
type View struct {
	Dataset string       `json:"dataset"`
	Name    string       `json:"name"`
	SQL     string       `json:"sql,omitempty" doc:"Not in a list."`
	Columns []ViewColumn `json:"columns,omitempty" doc:"Not in a list, nor if a later change has broken the view."`
}

// ViewColumn is a column of a View.
type ViewColumn struct {
	Name string `json:"name"`
	Type string `json:"type" doc:"As in SQL."`
}

// ViewList has an analyst's views, in order of name.
type ViewList struct {
	Views []View `json:"views"`
}
