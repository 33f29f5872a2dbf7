package account

import (
	"context"
	"time"

	"ration/internal/catalog"
	"ration/internal/day"
)

// behindPatience bounds the wait for a version of the catalog that a shard has, on a node
// that cannot reach the catalog's majority.
const behindPatience = 2 * time.Second

// ConfirmDays returns nil once the node's catalog has every load of days that was confirmed
// before the call. That takes the word of the catalog's majority, or else of each of the days'
// shards. Then the user's token was not revoked before the call, unless the catalog says so.
func (s *Service) ConfirmDays(ctx context.Context, user *catalog.User, days day.Range) error {
	if s.catalog.Recheck(ctx, "day") == nil {
		return nil
	}
	version, err := s.LoggedCatalog(ctx, user, days)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, behindPatience)
	defer cancel()
	if s.catalog.Await(ctx, version) != nil {
		return errCatalogBehind
	}
	return nil
}

// ConfirmToken is ConfirmDays for the token alone, for which any one shard will do.
func (s *Service) ConfirmToken(ctx context.Context, user *catalog.User) error {
	if s.catalog.Recheck(ctx, "revocation") == nil {
		return nil
	}
	return s.CheckToken(ctx, user)
}
