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

// SaveView saves a query on a dataset as one of the caller's views. With replace, it may take the place of another definition.
func (c *Client) SaveView(ctx context.Context, dataset, name, sql string, replace bool) error {
	quoted := func(name string) string { return syntax.Token{Kind: syntax.QuotedNameToken, Text: name}.String() }
	statement := "CREATE VIEW "
	if replace {
		statement = "CREATE OR REPLACE VIEW "
	}
	_, err := c.Query(ctx, JobRequest{SQL: statement + quoted(dataset) + "." + quoted(name) + " AS\n" + sql, From: FromWhere, To: FromWhere})
	return err
}

// Views lists the caller's views, without their definitions.
func (c *Client) Views(ctx context.Context) ([]View, error) {
	list, err := call[apitypes.ViewList](ctx, c, request{method: http.MethodGet, path: "/v1/views"})
	return list.Views, err
}

// View returns one of the caller's views. The dataset may be empty if only one has a view of that name.
func (c *Client) View(ctx context.Context, dataset, name string) (View, error) {
	return call[View](ctx, c, request{method: http.MethodGet, path: "/v1/views/" + url.PathEscape(name), query: url.Values{"dataset": {dataset}}})
}
