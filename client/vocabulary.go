package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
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

// ConceptIDs returns the IDs of one of a dataset's vocabularies.
func (c *Client) ConceptIDs(ctx context.Context, dataset string, of *Vocabulary) (*vocabulary.IDSet, error) {
	hash := of.Hash()
	reply, err := c.send(ctx, request{method: http.MethodGet, path: "/v1/datasets/" + dataset + "/vocabularies/" + hex.EncodeToString(hash[:]) + "/ids", timeout: longSilence})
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
	hash [sha256.Size]byte
	ids  *vocabulary.IDSet
}

// lastKnown spares the tables of a folder a download each.
var lastKnown atomic.Pointer[knownIDs]

// giveConcepts tells each of a ticket's columns of concepts which IDs the vocabulary has.
func (c *Client) giveConcepts(ctx context.Context, dataset string, ticket LoadTicket) error {
	for i := 0; ticket.Vocabulary != nil && i < len(ticket.Schema.Columns); i++ {
		if ticket.Schema.Columns[i].Type != schema.Concept {
			continue
		}
		known := lastKnown.Load()
		if known == nil || known.hash != ticket.Vocabulary.Hash() {
			ids, err := c.ConceptIDs(ctx, dataset, ticket.Vocabulary)
			if err != nil {
				return err
			}
			known = &knownIDs{ticket.Vocabulary.Hash(), ids}
			lastKnown.Store(known)
		}
		ticket.Schema.Columns[i].Known = known.ids
	}
	return nil
}
