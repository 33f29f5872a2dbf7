package catalog

import (
	"context"

	"ration/internal/catalog/catalogpb"
)

// The node that accepts a token may have missed its revocation, and a proposal may be
// long on its way. So the group checks again when it decides, or a revoked operator
// could still issue themselves a new token.

type actorKey struct{}

// WithActor returns a context whose changes are refused once the tokens that the user
// has now are revoked, or their access changes.
func WithActor(ctx context.Context, user *User) context.Context {
	return context.WithValue(ctx, actorKey{}, user)
}

// ActorOf returns the user that WithActor named. It panics if there is none.
func ActorOf(ctx context.Context) *User { return ctx.Value(actorKey{}).(*User) }

func revokedAtOf(ctx context.Context) *uint64 {
	user, ok := ctx.Value(actorKey{}).(*User)
	if !ok {
		return nil
	}
	return new(user.Standing())
}

// refusalOfActor returns nil unless the standing of a change's author is out of date.
func (v *access) refusalOfActor(entry *catalogpb.Entry) *Error {
	if entry.ActorRevokedAt == nil {
		return nil
	}
	switch actor := v.UserNamed(entry.Actor); {
	case actor == nil:
	case actor.RevokedAt > *entry.ActorRevokedAt:
		return ErrRevokedToken
	case actor.AccessChangedAt > *entry.ActorRevokedAt:
		return ErrAccessChanged
	}
	return nil
}
