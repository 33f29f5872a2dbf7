package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/server/health"
	"ration/internal/server/repair"
	"ration/internal/server/restore"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// outageEndPatience is how long a rebuild waits for the catalog's leader to notice that the vault is back.
const outageEndPatience = 15 * time.Second

// RebuildVault starts to fill a vault that has lost files. It leaves every sound record that is still there, so
// a group that is fenced off stays so. Where a record is gone, the group's present ledger is taken on trust.
func (n *node) RebuildVault(ctx context.Context, actor string, order apitypes.Rebuild) error {
	view, opened := n.catalog.View(), n.vault.reopen()
	if view.Vault == nil {
		return catalog.ErrNoVault
	}
	err := opened.err
	if err == nil && !order.OnOwnDisk {
		err = n.checkNewStorage(ctx, opened)
	}
	if err == nil {
		_, err = opened.vault.Claim(ctx)
	}
	if err == nil {
		err = n.offerVault(ctx, offerOf(opened.config.URLs(), view.Vault.ID))
	}
	var unmended error
	for group := range view.Placement {
		if err == nil {
			err = n.askForRecord(ctx, restore.Files(ctx, opened.vault), view, group)
		}
		if apitypes.HasCode(err, "no_majority") {
			unmended, err = err, nil
		}
	}
	if err != nil {
		return refuseVault("the vault cannot be rebuilt", err)
	}
	if unmended != nil {
		return unmended
	}
	for began := time.Now(); ; time.Sleep(repair.ChoreInterval) {
		if err = n.startBackfill(ctx, actor); err == nil || ctx.Err() != nil || time.Since(began) > outageEndPatience {
			return err
		}
	}
}

func (n *node) askForRecord(ctx context.Context, files shipping.Files, view *catalog.View, group replica.GroupID) error {
	err := shipping.AskForRecord(files, shipping.Group(group), view.EpochOf(group), rand.Uint64())
	switch {
	case !errors.Is(err, shipping.ErrDamaged):
		return err
	case n.host.Leader(group) != 0:
		return shipping.GiveUpRecord(files, shipping.Group(group), view.EpochOf(group), rand.Uint64())
	case health.Frozen(view, group, n.survey.Gather(ctx, view)): // nobody could replace it, and it may be readable again later
		return nil
	}
	return apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
		"the record of %s is damaged, and only a leader can replace it: start the nodes that are down, and repeat this", catalog.GroupName(group))
}

// startBackfill has the catalog note that the vault must be filled, which until then only the vault itself says.
func (n *node) startBackfill(ctx context.Context, actor string) error {
	opened := n.vault.current()
	if opened.err != nil {
		return opened.err
	}
	if err := n.catalog.StartBackfill(ctx, actor); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, vaultCheckTimeout)
	defer cancel()
	return opened.vault.NoteFilling(ctx)
}

// rebuildFinisher does the last step of a rebuild that was cut short.
func (n *node) rebuildFinisher(ctx context.Context) chore {
	return func(*catalog.View) error {
		if !n.vault.isUnfilled() {
			return nil
		}
		return n.startBackfill(ctx, catalog.ClusterActor)
	}
}

func (l *vaultLink) isUnfilled() bool {
	opened := l.current()
	return opened.err == nil && opened.vault.Unfilled()
}

// checkNewStorage refuses to make a vault where its storage may only be unmounted. The true vault would fall
// behind unseen, and a later restore from it would sell again all that was spent since.
func (n *node) checkNewStorage(ctx context.Context, opened *openedVault) error {
	folders := slices.DeleteFunc(opened.config.Places(), func(place vault.Place) bool { return place.Folder() == "" })
	if len(folders) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, vaultCheckTimeout)
	defer cancel()
	_, err := opened.vault.Check(ctx)
	if err == nil || ctx.Err() != nil || errors.Is(err, vault.ErrForeign) {
		return err
	}
	err = nil
	for _, place := range folders {
		err = cmp.Or(err, n.checkNotOwnDisk(place.Folder()))
	}
	return err
}

func (n *node) checkNotOwnDisk(folder string) error {
	info, err := os.Stat(folder)
	if err != nil {
		return fmt.Errorf("its storage may only be unmounted, so mount it. If it is gone for good, make an empty folder on new storage: %w", err)
	}
	for _, own := range []string{"/", n.config.DataDir, n.vault.dir} {
		if other, err := os.Stat(own); err == nil && other.Sys().(*syscall.Stat_t).Dev == info.Sys().(*syscall.Stat_t).Dev {
			return fmt.Errorf("%s is on the disk of node %d itself, as a mount point is while nothing is mounted there. Mount the vault, "+
				"or new storage if it is gone for good. Only if the vault always was on that disk, as in a trial, add --on-own-disk", folder, n.transport.Self())
		}
	}
	return nil
}
