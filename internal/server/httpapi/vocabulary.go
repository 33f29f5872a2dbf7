package httpapi

import (
	"encoding/hex"
	"errors"
	"net/http"
	"strconv"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/schema"
	"ration/internal/store/vocabularystore"
	"ration/internal/vocabulary"
)

// Once enough nodes have a vocabulary, the others are waited for so long: while it is spread, and again before a schema names it.
const spreadPatience, confirmPatience = time.Minute, time.Second

func (h *loadRoutes) addVocabularyRoutes(s *Server) {
	s.handle(route{
		name: "uploadVocabularyPiece", method: http.MethodPut, path: "/v1/vocabularies/pieces/{sha256}", roles: catalog.Steward,
		summary: "Upload 16 MiB of a vocabulary's file, as the ration command and the Go client do.", query: []parameter{watchParameter},
		request: mediaType("application/octet-stream"), response: struct{}{}, wait: bulkWait, timeout: uploadTimeout,
	}, func(c *call) error {
		defer h.steps.begin(c)()
		piece, err := c.readBody(schema.PieceBytes)
		if err == nil {
			err = checkVocabularyIsKnown(h.catalog.View())
		}
		if err != nil {
			return err
		}
		return c.replyWith(struct{}{}, explainVocabulary(h.vocabularies.Put(c.request.PathValue("sha256"), piece)))
	})

	s.handle(route{
		name: "spreadVocabulary", method: http.MethodPost, path: "/v1/vocabularies", roles: catalog.Steward,
		summary: "Copy a vocabulary's uploaded pieces to every node and the vault, so that a schema can name it.", query: []parameter{watchParameter},
		request: schema.Vocabulary{}, response: struct{}{}, wait: bulkWait, timeout: uploadTimeout,
	}, func(c *call) error {
		defer h.steps.begin(c)()
		var sent schema.Vocabulary
		if err := c.decode(&sent, maxBodyBytes); err != nil {
			return err
		}
		if err := checkVocabularyIsKnown(h.catalog.View()); err != nil {
			return err
		}
		return c.replyWith(struct{}{}, explainVocabulary(h.vocabularies.Confirm(c.context(), &sent, spreadPatience)))
	})

	s.handle(route{
		name: "getConceptIDs", method: http.MethodGet, path: "/v1/datasets/{name}/vocabularies/{hash}/ids", roles: catalog.Steward | catalog.Source,
		summary: "Get a vocabulary's concept IDs, as the ration command and the Go client do for a load.", response: mediaType("application/octet-stream"),
		wait: bulkWait, timeout: uploadTimeout, query: []parameter{{"domain", "Only those of this domain_id, unless it has none.", ""}},
	}, h.getConceptIDs)
}

func checkVocabularyIsKnown(view *catalog.View) error {
	return view.CheckSchemaIsKnown(&schema.Dataset{Vocabulary: &schema.Vocabulary{}})
}

func (h *loadRoutes) getConceptIDs(c *call) error {
	dataset, err := c.dataset()
	if err != nil {
		return err
	}
	for _, revision := range dataset.RevisionsUpTo(dataset.Revision) {
		if hash := revision.Vocabulary.Hash(); revision.Vocabulary == nil || hex.EncodeToString(hash[:]) != c.request.PathValue("hash") {
			continue
		}
		var ids []byte
		file, err := revision.Vocabulary.File()
		if err == nil {
			err = file.Use(func() {
				among := vocabulary.Everything
				if domain := c.request.URL.Query().Get("domain"); domain != "" {
					if own := file.OfDomain(domain); len(own) > 0 {
						among = own
					}
				}
				ids = vocabulary.EncodeIDs(file.Known(among))
			})
		}
		if err != nil {
			return err
		}
		c.writer.Header().Set("Content-Type", "application/octet-stream")
		c.writer.Header().Set("Content-Length", strconv.Itoa(len(ids)))
		_, _ = c.writer.Write(ids) // its length shows the client a reply that was cut short
		return nil
	}
	return apitypes.Errorf(http.StatusNotFound, "unknown_vocabulary", "%s has never had that vocabulary", dataset.Schema.Name)
}

// confirmVocabulary is the last step before a schema is committed. stored is the dataset that it updates, or nil.
func (h *datasetRoutes) confirmVocabulary(c *call, declared *schema.Dataset, stored *catalog.Dataset) error {
	var before *schema.Vocabulary
	if stored != nil {
		before = stored.Schema.Vocabulary
	}
	if declared.Vocabulary == nil || declared.Vocabulary.Hash() == before.Hash() {
		return nil
	}
	if err := checkVocabularyIsKnown(h.catalog.View()); err != nil {
		return err
	}
	return explainVocabulary(h.vocabularies.Confirm(c.context(), declared.Vocabulary, confirmPatience))
}

func explainVocabulary(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, vocabularystore.ErrInvalid):
		return badRequest(catalog.CodeBadSchema, "%v", err)
	case errors.Is(err, vocabularystore.ErrIncomplete):
		return badRequest(catalog.CodeBadSchema, "%v: run the command again, which uploads it", err)
	case errors.Is(err, vocabularystore.ErrVault):
		return apitypes.Errorf(http.StatusServiceUnavailable, apitypes.CodeVaultUnavailable, `%v: see "ration status"`, vocabularystore.ErrVault)
	}
	return err
}
