package client

import (
	"context"

	"ration/internal/catalog"
)

type isOpenKey struct{}

// WithConnection returns a context for the calls of a database connection. isOpen must ask its socket afresh each time.
func WithConnection(ctx context.Context, isOpen func() bool) context.Context {
	return context.WithValue(ctx, isOpenKey{}, isOpen)
}

// HasClosed reports whether a context is that of a connection which no longer wants its job.
func HasClosed(ctx context.Context) bool {
	isOpen, isConnection := ctx.Value(isOpenKey{}).(func() bool)
	return isConnection && !isOpen()
}

// HasConnection reports whether a context is that of a connection, open or not.
func HasConnection(ctx context.Context) bool { return ctx.Value(isOpenKey{}) != nil }

// Desert is Cancel for a job whose last connection has left. Its record says so, in case another was just joining.
func (c *Client) Desert(ctx context.Context, user *catalog.User, id string) (*Job, error) {
	cancel := cancelRequest(user, id)
	cancel.Deserted = true
	return c.cancel(ctx, user, id, cancel)
}
