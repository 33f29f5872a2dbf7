package signon

import (
	"bytes"
	"context"
	"crypto"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
)

const (
	// pollInterval bounds how long a node trusts a key that the provider has retired, if it can reach the provider.
	pollInterval = 5 * time.Minute
	// fetchInterval lies between a node's fetches of the keys, however many tokens name an unknown one.
	fetchInterval = time.Second
)

var errUnreachable = apitypes.Errorf(http.StatusServiceUnavailable, "provider_unreachable",
	"this node cannot reach the sign-on provider: try again, or use another node")

type keySet []jose.JSONWebKey

// readKeys returns the public signing keys of a JSON Web Key Set, in order. It passes over those that it cannot read.
func readKeys(text []byte) (keys keySet) {
	var listed struct{ Keys []json.RawMessage }
	_ = json.Unmarshal(text, &listed) // a malformed set has no keys
	for _, encoded := range listed.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys = append(keys, jose.JSONWebKey{Key: key.Key, KeyID: key.KeyID})
		}
	}
	slices.SortStableFunc(keys, func(a, b jose.JSONWebKey) int { return strings.Compare(a.KeyID, b.KeyID) })
	return keys
}

func (k keySet) encode() []byte {
	text, _ := json.Marshal(jose.JSONWebKeySet{Keys: k}) // they were read from JSON
	return text
}

// named returns the keys that have an ID, or all of them for a token that names none.
func (k keySet) named(id string) (keys []crypto.PublicKey) {
	for _, key := range k {
		if id == "" || key.KeyID == id {
			keys = append(keys, key.Key)
		}
	}
	return keys
}

// FollowKeys fetches the provider's keys now and then, until ctx ends.
func (s *Service) FollowKeys(ctx context.Context) {
	for admission.Sleep(ctx, pollInterval) == nil {
		_, _ = s.refreshKeys(ctx) // it logs a failure, and the known keys stay
	}
}

// A pacer lets one fetch run at a time, with fetchInterval between their starts.
type pacer struct {
	sync.Mutex
	last time.Time
}

// refreshKeys returns the keys that the provider listed after the call began. Callers who wait together share one fetch.
func (s *Service) refreshKeys(ctx context.Context) (*keyring, error) {
	fetched := s.fetches.DoChan("", func() (any, error) {
		s.pacing.Lock()
		defer s.pacing.Unlock()
		time.Sleep(time.Until(s.pacing.last.Add(fetchInterval)))
		s.fetches.Forget("")
		s.pacing.last = time.Now()
		return s.fetchAndTrustKeys()
	})
	select {
	case result := <-fetched:
		return result.Val.(*keyring), result.Err
	case <-ctx.Done():
		return nil, errUnreachable
	}
}

func (s *Service) fetchAndTrustKeys() (*keyring, error) {
	old := s.keyring()
	if old == nil {
		return nil, catalog.ErrUnknownToken
	}
	keys, err := fetchKeys(context.Background(), old.provider.KeysURL)
	if err != nil {
		s.Logger.Warn("the sign-on provider's keys cannot be fetched, so the known ones stay in use", "error", err)
		return nil, errUnreachable
	}
	if bytes.Equal(keys.encode(), old.keys.encode()) {
		return old, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys = &keyring{provider: old.provider, keys: keys}
	go s.record(s.keys) // nothing waits for this, so a rotation needs no majority of the catalog
	return s.keys, nil
}

// record puts fetched keys in the catalog, where a restart finds them. It tries for as long as they are the node's newest.
func (s *Service) record(ring *keyring) {
	encoded := ring.keys.encode()
	for s.keyring() == ring && !bytes.Equal(encoded, ring.provider.Keys) {
		if s.Catalog.RecordProviderKeys(context.Background(), ring.provider, encoded) == nil {
			return
		}
		time.Sleep(fetchInterval)
	}
}
