package catalog

import (
	"context"
	"fmt"

	"ration/internal/catalog/catalogpb"
)

// A Release numbers the commands and formats that a version of Ration understands.
// The catalog records the oldest release among the cluster's nodes. A release that adds
// a command or a format takes the next number, and uses it only once View.Allows that.
type Release uint32

const (
	// Release020 is version 0.2.0. Nodes of version 0.1.0 cannot connect to it, so a
	// catalog that records no release has this one.
	Release020 Release = 2
	// Release030 is version 0.3.0, to which nodes of version 0.2.0 cannot connect either.
	Release030 Release = 3
	// Release040 is version 0.4.0, whose nodes run beside those of 0.3.0 during an upgrade.
	Release040 Release = 4
	// Release050 is version 0.5.0, whose nodes run beside those of 0.3.0 or 0.4.0 during an upgrade.
	Release050 Release = 5
	// ThisRelease is the running program's.
	ThisRelease = Release050
)

// Allows reports whether every node has the release or a later one. Once true it stays
// true, since an older node stops when it learns of the record.
func (v *View) Allows(release Release) bool { return v.Release >= release }

// RaiseRelease records that all of a view's nodes have a release. It fails with
// CodeConflict if the nodes have changed since.
func (c *Catalog) RaiseRelease(ctx context.Context, actor string, view *View, release Release) error {
	change := &catalogpb.RaiseRelease{Release: uint32(release), BaseVersion: view.Arranged}
	_, err := c.commit(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: change}})
	return err
}

func (v *View) raiseRelease(change *catalogpb.RaiseRelease) error {
	if change.BaseVersion != v.Arranged {
		return errNodesChanged
	}
	v.Release = max(v.Release, Release(change.Release))
	return nil
}

// OutdatedError means that the cluster has moved on to a later release than this program.
type OutdatedError struct{ Own Release }

func (e OutdatedError) Error() string {
	return fmt.Sprintf("the cluster has been upgraded past this program, which is release %d: "+
		"start the node with the version that the others run", e.Own)
}

// understands returns an OutdatedError if a node of this release must not go past an entry.
func (r Release) understands(entry *catalogpb.Entry) error {
	if entry.Change == nil || Release(entry.GetRaiseRelease().GetRelease()) > r {
		return OutdatedError{r}
	}
	return nil
}
