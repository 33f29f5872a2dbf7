// Package signon accepts the tokens of an OpenID Connect provider.
//
// The provider's addresses and keys are in the catalog. So a node checks a token without calling
// anybody, and nothing in a token can name an address to call.
package signon

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"ration/internal/catalog"
)

// mostKeptBytes bounds the size of the tokens whose claims a node remembers.
const mostKeptBytes = 16 << 20

// Service is safe for concurrent use. Its errors are *catalog.Error or *apitypes.Error.
type Service struct {
	Catalog *catalog.Catalog
	Logger  *slog.Logger

	fetches singleflight.Group
	pacing  pacer
	learnt  atomic.Pointer[way]

	mutex sync.Mutex
	keys  *keyring
}

// A keyring has the keys that a node trusts for a provider, and the tokens that it has checked with them.
// A change of either makes a new keyring, so a token of a retired key is checked again.
type keyring struct {
	provider *catalog.Provider
	keys     keySet

	// The Service's mutex guards these.
	checked      map[[sha256.Size]byte]*catalog.Claims
	checkedBytes int
}

// Authenticate returns the user whose token this is, whether it is local or the provider's.
func (s *Service) Authenticate(ctx context.Context, token string) (*catalog.User, error) {
	if strings.Count(token, ".") != 2 { // a local token has no dot
		return s.Catalog.Authenticate(token)
	}
	if s.Catalog.View().Provider == nil {
		if doubt := s.Catalog.Recheck(ctx, "sign-on provider"); doubt != nil {
			return nil, doubt
		}
	}
	for ring := s.keyring(); ring != nil; ring = s.keyring() {
		claims, err := s.claimsOf(ctx, ring, token)
		if errors.Is(err, errUnknownKey) {
			if ring, err = s.refreshKeys(ctx); err == nil {
				claims, err = s.claimsOf(ctx, ring, token)
			}
		}
		if err != nil {
			return nil, err
		}
		// SignOn may catch up on the catalog, and so learn that the token was checked against old settings.
		if user, err := s.Catalog.SignOn(ctx, claims); s.Catalog.View().Provider == ring.provider {
			return user, err
		}
	}
	return nil, catalog.ErrUnknownToken
}

// OwnerOf is catalog.View.OwnerOf, and also knows the provider's tokens that this node has checked.
func (s *Service) OwnerOf(token string) *catalog.User {
	view, ring := s.Catalog.View(), s.keyring()
	if ring != nil {
		if claims := s.remembered(ring, token); claims != nil {
			return view.UserWith(claims.Identity)
		}
	}
	return view.OwnerOf(token)
}

// FormerOwnerOf names the user who had a token that has just been refused, if anybody did.
func (s *Service) FormerOwnerOf(token string) (name string, isKnown bool) {
	if owner := s.OwnerOf(token); owner != nil {
		return owner.Name, true
	}
	return "", false
}

// keyring returns nil while single sign-on is off.
func (s *Service) keyring() *keyring {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if provider := s.Catalog.View().Provider; provider == nil {
		s.keys = nil
	} else if s.keys == nil || s.keys.provider != provider {
		s.keys = &keyring{provider: provider, keys: readKeys(provider.Keys)}
	}
	return s.keys
}

func (s *Service) remembered(ring *keyring, token string) *catalog.Claims {
	hash := sha256.Sum256([]byte(token))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return ring.checked[hash]
}

// claimsOf checks each token's signature only once.
func (s *Service) claimsOf(ctx context.Context, ring *keyring, token string) (*catalog.Claims, error) {
	if claims := s.remembered(ring, token); claims != nil {
		return claims, nil
	}
	claims, err := verify(ctx, ring.provider, ring.keys, token)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ring.checked == nil || ring.checkedBytes > mostKeptBytes {
		ring.checked, ring.checkedBytes = map[[sha256.Size]byte]*catalog.Claims{}, 0
	}
	ring.checked[sha256.Sum256([]byte(token))] = claims
	ring.checkedBytes += len(token)
	return claims, nil
}
