// Package vocabularystore keeps a copy of each dataset's vocabulary on every node, and in the vault.
//
// A vocabulary's file is stored in pieces, each named by its hash, and the schema's revision lists them. So the store has no
// replicated state: a node fetches the pieces that the catalog names, from any node or the vault, and deletes the others.
// A vocabulary is public, so its names and sizes may be shown. journal/vocabulary.md says why no fault gives a wrong answer.
package vocabularystore

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"ration/internal/catalog"
	"ration/internal/cluster/transport"
	"ration/internal/schema"
	"ration/internal/store/layout"
	"ration/internal/vault"
	"ration/internal/vocabulary"
)

// Network is what the store needs of a *transport.Transport.
type Network interface {
	Self() transport.NodeID
	Up(transport.NodeID) bool
	CallWithin(ctx context.Context, silence time.Duration, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
	Serve(transport.Kind, func(ctx context.Context, from transport.NodeID, payload []byte) ([]byte, error))
}

// Catalog is what the store needs of a *catalog.Catalog.
type Catalog interface {
	View() *catalog.View
	Watch(func(*catalog.View))
	Age() time.Duration
}

// Config is what a Store needs.
type Config struct {
	Dir     string
	Network Network
	Catalog Catalog
	Vault   vault.Link // is used only once the catalog has a vault
	Logger  *slog.Logger
}

const (
	round, retryPause = 5 * time.Second, 250 * time.Millisecond
	// lease is how long a piece that no schema names is kept after it was last sent, confirmed or found at a start.
	lease = 6 * time.Hour
	// These bound a peer's silence: about one piece, and about a whole vocabulary.
	pieceTimeout, prepareTimeout = 30 * time.Second, 30 * time.Minute
	parallelPieces               = 4
)

// The first byte of a call between nodes.
const (
	fetchVerb   = 1 // and a piece's name
	prepareVerb = 2 // and a schema.Vocabulary, as JSON
)

var (
	// ErrIncomplete means that some piece is on no node that can be reached.
	ErrIncomplete = errors.New("a piece of the vocabulary is on no running node")
	// ErrInvalid means that a piece or a file is not what its sender says.
	ErrInvalid = errors.New("the vocabulary is not what its sender says")
)

// Store is one node's part of the store. It is safe for concurrent use.
type Store struct {
	config   Config
	folder   *folder
	wake     chan struct{}
	serving  chan struct{} // has an item for each piece that is being read for another node
	prepares singleflight.Group
	mappings sync.Map // from a vocabulary's Hash to a *mapping
	warning  rate.Sometimes
	ctx      context.Context
}

// Start serves and maintains the node's copies until ctx ends. It waits for no disk.
func Start(ctx context.Context, config Config) *Store {
	s := &Store{
		config: config, folder: newFolder(config.Dir), ctx: ctx, warning: rate.Sometimes{Interval: time.Minute},
		wake: make(chan struct{}, 1), serving: make(chan struct{}, parallelPieces),
	}
	config.Network.Serve(transport.Vocabulary, s.serve)
	var seen []*schema.Vocabulary
	config.Catalog.Watch(func(view *catalog.View) {
		if named := Named(view); !slices.Equal(named, seen) {
			for _, v := range named {
				hash := v.Hash()
				v.Attach(func() *vocabulary.File { return s.open(hash) })
			}
			seen = named
			s.ring()
		}
	})
	go func() {
		for ctx.Err() == nil {
			pause := round
			if !s.maintain() {
				pause = retryPause
			}
			select {
			case <-ctx.Done():
			case <-s.wake:
			case <-time.After(pause):
			}
		}
	}()
	return s
}

func (s *Store) ring() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Named returns the vocabulary of each revision of each dataset, those of the newest revisions first. A job may have been planned under any.
func Named(view *catalog.View) []*schema.Vocabulary {
	var newest, earlier []*schema.Vocabulary
	for _, dataset := range view.Datasets() {
		if dataset.Schema.Vocabulary != nil {
			newest = append(newest, dataset.Schema.Vocabulary)
		}
		for _, revision := range dataset.RevisionsUpTo(dataset.Revision) {
			if v := revision.Vocabulary; v != nil && v != dataset.Schema.Vocabulary && !slices.Contains(earlier, v) {
				earlier = append(earlier, v)
			}
		}
	}
	return append(newest, earlier...)
}

func piecesOf(vocabularies []*schema.Vocabulary) map[string]bool {
	pieces := map[string]bool{}
	for _, v := range vocabularies {
		for _, name := range v.Pieces {
			pieces[name] = true
		}
	}
	return pieces
}

// maintain is one round of bringing the folder in line with the catalog. It reports whether the node has all that it should.
func (s *Store) maintain() (isWhole bool) {
	view := s.config.Catalog.View()
	named := Named(view)
	var failure error
	for _, v := range named {
		_, err := s.prepare(v)
		failure = cmp.Or(failure, err)
	}
	if failure != nil && s.ctx.Err() == nil {
		s.warning.Do(func() { s.config.Logger.Warn("cannot yet get a vocabulary", "error", failure) })
	}
	// A view that is behind could lack a dataset whose vocabulary was confirmed here long ago.
	if s.config.Catalog.Age() < lease/4 && s.config.Catalog.View() == view {
		s.folder.sweep(piecesOf(named), time.Now().Add(-lease))
	}
	for hash, m := range s.mappings.Range {
		if !m.(*mapping).isSound() {
			s.mappings.CompareAndDelete(hash, m)
		}
	}
	s.folder.scrub()
	return failure == nil
}

// open returns nil unless the node has mapped a vocabulary, and its files are as they were then.
func (s *Store) open(hash [sha256.Size]byte) *vocabulary.File {
	if m, found := s.mappings.Load(hash); found && m.(*mapping).isSound() {
		return m.(*mapping).file
	}
	s.ring()
	return nil
}

// Missing counts the vocabularies that this node has yet to fetch or to check. It reads no disk.
func (s *Store) Missing() (count int) {
	for _, v := range Named(s.config.Catalog.View()) {
		if _, found := s.mappings.Load(v.Hash()); !found {
			count++
		}
	}
	return count
}

// prepare makes a vocabulary durable on this node, and maps it.
func (s *Store) prepare(v *schema.Vocabulary) (*vocabulary.File, error) {
	hash := v.Hash()
	file, err, _ := s.prepares.Do(string(hash[:]), func() (any, error) {
		if m, found := s.mappings.Load(hash); found {
			if m := m.(*mapping); m.isSound() {
				return m.file, nil
			} else if s.mappings.Delete(hash); m.file.HasFaulted() {
				m.doubtPieces()
			}
		}
		pieces := make([]*piece, len(v.Pieces))
		fetches, ctx := errgroup.WithContext(s.ctx)
		fetches.SetLimit(parallelPieces)
		for _, i := range rand.Perm(len(pieces)) { // so that nodes soon have something for each other
			fetches.Go(func() (err error) {
				if pieces[i] = s.folder.sound(v.Pieces[i]); pieces[i] == nil {
					pieces[i], err = s.fetch(ctx, v.Pieces[i])
				}
				return err
			})
		}
		if err := cmp.Or(fetches.Wait(), s.folder.sync()); err != nil {
			return nil, err
		}
		m, err := mapPieces(pieces, v.Bytes)
		if err != nil {
			return nil, err
		}
		s.mappings.Store(hash, m)
		return m.file, nil
	})
	opened, _ := file.(*vocabulary.File)
	return opened, err
}

// fetch copies a piece from any node that has it, or else from the vault.
func (s *Store) fetch(ctx context.Context, name string) (*piece, error) {
	view := s.config.Catalog.View()
	for _, i := range rand.Perm(len(view.Nodes)) {
		if node := view.Nodes[i].ID; node != s.config.Network.Self() && s.config.Network.Up(node) {
			data, err := s.config.Network.CallWithin(ctx, pieceTimeout, node, transport.Vocabulary, append([]byte{fetchVerb}, name...))
			if err == nil && nameOf(data) == name {
				return s.folder.write(name, data)
			}
		}
	}
	if view.Vault != nil && s.config.Vault.Outage() == nil {
		if data, err := readFromVault(ctx, s.config.Vault, name); err == nil {
			return s.folder.write(name, data)
		}
	}
	return nil, ErrIncomplete
}

func (s *Store) serve(ctx context.Context, _ transport.NodeID, request []byte) ([]byte, error) {
	var v schema.Vocabulary
	switch {
	case len(request) > 0 && request[0] == fetchVerb && schema.IsPieceName(string(request[1:])):
		select {
		case s.serving <- struct{}{}:
			defer func() { <-s.serving }()
			return s.folder.read(string(request[1:]))
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	case len(request) > 0 && request[0] == prepareVerb && json.Unmarshal(request[1:], &v) == nil && v.IsBuilt():
		s.folder.renew(v.Pieces...)
		_, err := s.prepare(&v)
		return nil, err
	}
	return nil, errors.New("the node does not know this request about a vocabulary: upgrade it")
}

// Put stores one piece on this node. It is safe only once Confirm has returned.
func (s *Store) Put(name string, data []byte) error {
	if len(data) == 0 || len(data) > schema.PieceBytes || nameOf(data) != name {
		return fmt.Errorf("%w: the piece does not have that SHA-256", ErrInvalid)
	}
	if s.folder.renew(name); s.folder.sound(name) != nil {
		return nil
	}
	_, err := s.folder.write(name, data)
	return err
}

// Confirm has every running node fetch a vocabulary whose pieces were put, through any nodes. It returns once that is in the vault,
// if there is one, and is synced on enough nodes to survive what the ledger survives. It waits for the other nodes with some patience,
// so that they can plan as soon as a schema names it. That must happen within the lease.
func (s *Store) Confirm(ctx context.Context, v *schema.Vocabulary, patience time.Duration) error {
	if !v.IsBuilt() {
		return fmt.Errorf("%w: its pieces do not fit its size", ErrInvalid)
	}
	s.folder.renew(v.Pieces...)
	file, err := s.prepare(v)
	if err != nil {
		return err
	}
	if int64(file.Len(vocabulary.Concept)) != v.Concepts || int64(file.Len(vocabulary.Ancestor)) != v.Ancestors || int64(file.Len(vocabulary.Relationship)) != v.Relationships {
		return fmt.Errorf("%w: it has other numbers of rows", ErrInvalid)
	}
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error { return s.spread(ctx, v, patience) })
	steps.Go(func() error { return s.fillVault(ctx, v) })
	return steps.Wait()
}

func (s *Store) spread(ctx context.Context, v *schema.Vocabulary, patience time.Duration) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, _ := json.Marshal(v) // strings and numbers always encode
	view := s.config.Catalog.View()
	nodes := layout.New(view, layout.Shape{})
	var mutex sync.Mutex
	var calls sync.WaitGroup
	var synced []transport.NodeID
	cause := transport.ErrUnreachable
	for _, node := range slices.Concat(view.NodesIn(catalog.Active), view.NodesIn(catalog.Draining)) {
		calls.Go(func() {
			err := transport.ErrUnreachable
			if s.config.Network.Up(node.ID) {
				_, err = s.config.Network.CallWithin(ctx, prepareTimeout, node.ID, transport.Vocabulary, append([]byte{prepareVerb}, request...))
			}
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				cause = err
			} else if synced = append(synced, node.ID); nodes.Survives(synced) {
				time.AfterFunc(patience, cancel)
			}
		})
	}
	if calls.Wait(); !nodes.Survives(synced) {
		return fmt.Errorf("only %d nodes stored the vocabulary, and %d in %d or more zones must: %w", len(synced), nodes.Quorum, nodes.QuorumZones, cause)
	}
	return nil
}
