package vault

import "context"

type guardKey struct{}

// Guarded returns a context for a Put that must pass a check once it has an empty draft, and before it writes any data. However long
// such a Put is paused, it leaves nothing if the check has come to fail, and the Drafts were deleted since. S3 has a draft only for a large file.
func Guarded(ctx context.Context, check func() error) context.Context {
	return context.WithValue(ctx, guardKey{}, check)
}

func passGuard(ctx context.Context) error {
	if check, isGuarded := ctx.Value(guardKey{}).(func() error); isGuarded {
		return check()
	}
	return nil
}
