package node

import (
	"context"
	"errors"
	"strings"

	"ration/internal/catalog"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

var errReplacedByRestore = errors.New("a restore has replaced this node's catalog, so it changes no rows in the vault")

// fencedLink is the vault as the store of rows sees it. A group's log is fenced by its record's swap, but any node can write a file of rows.
// So machines that outlive a restore would put back the rows that have been erased since.
type fencedLink struct {
	vault.Link
	view     func() *catalog.View
	unfenced vault.Lease
}

func (l *fencedLink) Put(ctx context.Context, name string, data []byte) error {
	if err := l.checkEpoch(ctx); err != nil {
		return err
	}
	if lasting := context.WithoutCancel(ctx); strings.HasPrefix(name, "segments/") { // a write to a third store outlasts its caller
		ctx = vault.Guarded(ctx, func() error { return l.checkEpoch(lasting) })
	}
	return l.Link.Put(ctx, name, data)
}

func (l *fencedLink) Delete(ctx context.Context, name string) error {
	if err := l.checkEpoch(ctx); err != nil {
		return err
	}
	return l.Link.Delete(ctx, name)
}

// checkEpoch passes if the catalog's record is missing or damaged, so that a vault can be filled.
func (l *fencedLink) checkEpoch(ctx context.Context) error {
	return l.unfenced.Keep(ctx, func(ctx context.Context) error {
		record, err := restore.Restorer{Store: l.Link}.Read(ctx, catalog.Group)
		if shipping.Epoch(record.GetEpoch()) > l.view().EpochOf(catalog.Group) {
			return errReplacedByRestore
		}
		if errors.Is(err, shipping.ErrDamaged) {
			return nil
		}
		return err
	})
}
