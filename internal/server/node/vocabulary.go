package node

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"ration/internal/catalog"
	"ration/internal/store/vocabularystore"
	"ration/internal/vault"
)

func (n *node) startVocabularies(ctx context.Context) *vocabularystore.Store {
	return vocabularystore.Start(ctx, vocabularystore.Config{
		Dir: filepath.Join(blocksFolder, "vocabularies"), Network: n.transport, Catalog: n.catalog, Vault: &fencedLink{Link: n.vault, view: n.catalog.View}, Logger: n.logger,
	})
}

// vocabularyTidier keeps the vault's vocabularies in step with the catalog, after each change of a schema and otherwise hourly.
func (n *node) vocabularyTidier(ctx context.Context) chore {
	keeper := n.vocabularies.NewVaultKeeper()
	var tidied uint64
	var dueAt time.Time
	return func(view *catalog.View) error {
		if view.Meanings() == tidied && time.Now().Before(dueAt) {
			return nil
		}
		err := errors.Join(keeper.Clean(ctx, n.catalog.ConfirmShipped), keeper.Fill(vault.Scrubbing(ctx)))
		if tidied, dueAt = view.Meanings(), time.Now().Add(tidyInterval); err != nil {
			dueAt = time.Now().Add(tidyRetryInterval)
		}
		return err
	}
}
