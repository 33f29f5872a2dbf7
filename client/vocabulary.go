package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"

	"ration/internal/schema"
	"ration/internal/vocabulary"
)

// These calls are the steps that load.SendVocabulary makes, and the one that a load of concepts needs.

// Vocabulary names the file that holds a dataset's concepts.
type Vocabulary = schema.Vocabulary

// watched makes a request wait for as long as its node is at work on it.
func watched(dataset string, r request) request {
	id := rand.Text()
	r.query, r.watch, r.timeout = url.Values{"watch": {id}}, loadsPath(dataset)+"/"+id, longSilence
	return r
}

// UploadVocabularyPiece sends a piece of the vocabulary that a dataset is to have. Its name is its SHA-256, in hexadecimal.
func (c *Client) UploadVocabularyPiece(ctx context.Context, dataset, name string, piece []byte) error {
	_, err := call[struct{}](ctx, c, watched(dataset, request{method: http.MethodPut, path: "/v1/vocabularies/pieces/" + name, body: piece}))
	return err
}

// SpreadVocabulary copies the uploaded pieces to every node and the vault. A schema can then name the vocabulary.
func (c *Client) SpreadVocabulary(ctx context.Context, dataset string, uploaded *Vocabulary) error {
	_, err := call[struct{}](ctx, c, watched(dataset, request{method: http.MethodPost, path: "/v1/vocabularies", body: uploaded}))
	return err
}

// ConceptIDs returns the IDs of one of a dataset's vocabularies, or of one domain_id of it.
func (c *Client) ConceptIDs(ctx context.Context, dataset string, of *Vocabulary, domain string) (*vocabulary.IDSet, error) {
	hash := of.Hash()
	reply, err := c.sender.send(ctx, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/vocabularies/" + hex.EncodeToString(hash[:]) + "/ids",
		query: url.Values{"domain": {domain}}, timeout: longSilence})
	if err == nil {
		err = reply.Err()
	}
	if err != nil {
		return nil, err
	}
	return vocabulary.DecodeIDs(reply.Body)
}

// knownIDs are those of a vocabulary, by its hash.
type knownIDs struct {
	hash     [sha256.Size]byte
	byDomain sync.Map // of *vocabulary.IDSet, where the empty domain has all
}

// lastKnown spares the tables of a folder a download each.
var lastKnown atomic.Pointer[knownIDs]

func (k *knownIDs) of(domain string, fetch func(domain string) (*vocabulary.IDSet, error)) (*vocabulary.IDSet, error) {
	if ids, has := k.byDomain.Load(domain); has {
		return ids.(*vocabulary.IDSet), nil
	}
	ids, err := fetch(domain)
	if err == nil {
		k.byDomain.Store(domain, ids)
	}
	return ids, err
}

// giveConcepts tells each of a ticket's columns of concepts which IDs the vocabulary has, and which its domain.
func (c *Client) giveConcepts(ctx context.Context, dataset string, ticket LoadTicket) (err error) {
	if ticket.Vocabulary == nil {
		return nil
	}
	known := lastKnown.Load()
	if known == nil || known.hash != ticket.Vocabulary.Hash() {
		known = &knownIDs{hash: ticket.Vocabulary.Hash()}
		lastKnown.Store(known)
	}
	fetch := func(domain string) (*vocabulary.IDSet, error) {
		return c.ConceptIDs(ctx, dataset, ticket.Vocabulary, domain)
	}
	for i := 0; err == nil && i < len(ticket.Schema.Columns); i++ {
		column := &ticket.Schema.Columns[i]
		if column.Type != schema.Concept {
			continue
		}
		if column.Known, err = known.of("", fetch); err == nil && column.Domain != "" {
			column.OfDomain, err = known.of(column.Domain, fetch)
		}
	}
	return err
}
