package client

import (
	"context"
	"net/http"
	"net/url"

	"ration/internal/apitypes"
	"ration/internal/query/syntax"
)

// View is a saved query.
type View = apitypes.View

// ForViewsOf returns a client whose SaveView, SaveCohort and View are about a project's views. It shares c's connections.
func (c *Client) ForViewsOf(project string) *Client {
	other := *c
	other.viewsProject = project
	return &other
}

// SaveView saves a query on a dataset as one of the caller's views. With replace, it may take the place of another definition.
// The name is read as SQL reads one that has no quotes.
func (c *Client) SaveView(ctx context.Context, dataset, name, sql string, replace bool) error {
	return c.define(ctx, createView(dataset, name, sql, replace))
}

// FoldName puts a name's ASCII letters in lower case, as SQL does.
func FoldName(name string) string { return syntax.Fold(name) }

func createView(dataset, name, sql string, replace bool) string {
	quoted := func(name string) string {
		return syntax.Token{Kind: syntax.QuotedNameToken, Text: FoldName(name)}.String()
	}
	statement := "CREATE VIEW "
	if replace {
		statement = "CREATE OR REPLACE VIEW "
	}
	return statement + quoted(dataset) + "." + quoted(name) + " AS\n" + sql
}

func (c *Client) define(ctx context.Context, sql string, then ...string) error {
	_, err := c.Query(ctx, JobRequest{SQL: sql, Then: then, From: FromWhere, To: FromWhere, Project: c.viewsProject})
	return err
}

// Views lists the caller's views and their projects', without their definitions.
func (c *Client) Views(ctx context.Context) ([]View, error) {
	list, err := call[apitypes.ViewList](ctx, c, request{method: http.MethodGet, path: "/v1/views"})
	return list.Views, err
}

// View returns one of the caller's views. The dataset may be empty if only one has a view of that name.
func (c *Client) View(ctx context.Context, dataset, name string) (View, error) {
	query := url.Values{"dataset": {dataset}, "project": {c.viewsProject}}
	return call[View](ctx, c, request{method: http.MethodGet, path: "/v1/views/" + url.PathEscape(name), query: query})
}

// AtlasCohort has the queries of a cohort definition.
type AtlasCohort = apitypes.AtlasCohort

// AttritionSuffix ends the name of the view that has a cohort's attrition.
const AttritionSuffix = "_attrition"

// CompileAtlas returns the SQL of a cohort definition in the JSON that OHDSI's ATLAS exports. It saves nothing.
func (c *Client) CompileAtlas(ctx context.Context, dataset string, definition []byte) (AtlasCohort, error) {
	body := apitypes.AtlasRequest{Definition: string(definition)}
	return call[AtlasCohort](ctx, c, request{method: http.MethodPost, path: "/v1/datasets/" + url.PathEscape(dataset) + "/atlas", body: body})
}

// SaveCohort saves a compiled definition as a view, and its attrition as a second one whose name ends in AttritionSuffix.
// It saves both or neither, and is safe to repeat.
func (c *Client) SaveCohort(ctx context.Context, dataset, name string, cohort AtlasCohort, replace bool) error {
	return c.define(ctx, createView(dataset, name, cohort.SQL, replace), createView(dataset, name+AttritionSuffix, cohort.AttritionSQL, replace))
}
