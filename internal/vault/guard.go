package vault

import "context"

type guardKey struct{}

// Guarded returns a context for a Put that must pass a check once it has an empty draft, and before it writes any data. However long
// such a Put is paused, it leaves nothing if the check has come to fail, and the Drafts were deleted since.
// S3 has a draft only for a large file. For others, see guardedBody.
func Guarded(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, guardKey{}, check)
}

func isGuarded(ctx context.Context) bool { return ctx.Value(guardKey{}) != nil }

func passGuard(ctx context.Context) error {
	if check, ok := ctx.Value(guardKey{}).(func() error); ok {
		return check()
	}
	return nil
}
