package client

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
)

// The catalog decides a change, but the shards decide charges. So a change binds
// only once every shard that could charge under the old state has logged it, and
// has shipped that to any vault, which then fences a shard that is rolled back. The
// Await methods return nil from then on. Their error says where it is not in
// force yet; those shards log it by themselves as soon as they can.

// AwaitRevocation waits for a change to a user's tokens, which this node has seen.
func (c *Client) AwaitRevocation(ctx context.Context, user *catalog.User) error {
	return c.awaitLiving(ctx, "The revocation", user.RevokedAt)
}

// AwaitAccess waits for a change of rules, roles or groups that the catalog has by this version.
func (c *Client) AwaitAccess(ctx context.Context, version uint64) error {
	return c.awaitLiving(ctx, "The change", version)
}

// AwaitMeanings waits for a change of what queries mean. It can move a name between datasets, so every shard must have it.
func (c *Client) AwaitMeanings(ctx context.Context, version uint64) error {
	return c.awaitLiving(ctx, "The schema", version)
}

// AwaitViews waits for a change of an analyst's views, so that any shard can tell a node that has missed it.
func (c *Client) AwaitViews(ctx context.Context, version uint64) error {
	return c.awaitLiving(ctx, "The view", version)
}

// AwaitRotation waits for the receipt key that is in force from this version.
func (c *Client) AwaitRotation(ctx context.Context, version uint64) error {
	return c.awaitLiving(ctx, "The new key", version)
}

// AwaitSettings waits for a dataset's settings.
func (c *Client) AwaitSettings(ctx context.Context, dataset *catalog.Dataset) error {
	// A shard that has none of the days yet will log the settings before its first load.
	return c.await(ctx, "The change", c.homesOf(dataset, dataset.LoadedDays()), dataset.SettingsVersion)
}

// AwaitUnlock waits for the early unlock of days that has this version.
func (c *Client) AwaitUnlock(ctx context.Context, days day.Range, version uint64) error {
	return c.await(ctx, "The unlock", ledger.ShardsOf(days, c.Shards()), version)
}

// AwaitLoad waits for the load of days that has this version. With a vault, those days then have ceilings too.
func (c *Client) AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error {
	shards := ledger.ShardsOf(days, c.Shards())
	if replaced, _ := dataset.AsOf(version - 1).Version(days); replaced > 0 {
		shards = c.homesOf(dataset, days)
	}
	read := c.readBinding(version)
	read.CeilingsOf, read.First, read.Last = dataset.ID, int32(days.First), int32(days.Last)
	return errNotInForce("The load", c.lacking(ctx, shards, read), "don't load the rows again")
}

// homesOf lists the shards that can be home to a job on any of days.
func (c *Client) homesOf(dataset *catalog.Dataset, days day.Range) []int {
	if days.Len() == 0 {
		return nil
	}
	return ledger.ShardsOf(day.Range{First: days.First, Last: max(days.Last, dataset.Newest)}, c.Shards())
}

func (c *Client) await(ctx context.Context, change string, shards []int, version uint64) error {
	return errNotInForce(change, c.lacking(ctx, shards, c.readBinding(version)), repeatAdvice)
}

// awaitLiving waits for every shard but the frozen ones, which can charge nothing under any state.
func (c *Client) awaitLiving(ctx context.Context, change string, version uint64) error {
	return errNotInForce(change, c.livingLacking(ctx, c.readBinding(version)), repeatAdvice)
}

// readBinding is answered by a shard on which a version of the catalog binds.
func (c *Client) readBinding(version uint64) *pb.Read {
	return &pb.Read{CatalogVersion: version, Shipped: c.host.View().Vault != nil}
}

func (c *Client) livingLacking(ctx context.Context, read *pb.Read) []int {
	return c.withoutFrozen(ctx, c.lacking(ctx, c.everyShard(), read))
}

func (c *Client) lacking(ctx context.Context, shards []int, read *pb.Read) (lacking []int) {
	replies, _ := c.caller.askEach(ctx, shards, required, readRequest(read))
	for i, reply := range replies {
		if reply == nil {
			lacking = append(lacking, shards[i])
		}
	}
	return lacking
}

const repeatAdvice = "repeat this command to be sure"

func errNotInForce(change string, lacking []int, advice string) error {
	if len(lacking) == 0 {
		return nil
	}
	return &apitypes.Error{Status: http.StatusServiceUnavailable, Code: apitypes.CodeNotInForce, Message: fmt.Sprintf(
		"%s is recorded, but is not yet in force on ledger shards %v, which may still charge jobs as before. "+
			`It takes effect there once they can reach the catalog and any vault: see "ration status", and %s.`,
		change, lacking, advice)}
}

// OldestPin returns a catalog version that no job on any of days, whose answer is
// still to be stored, was or will be charged under less than.
func (c *Client) OldestPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error) {
	return c.oldestPin(ctx, dataset, days, &pb.Read{})
}

func (c *Client) oldestPin(ctx context.Context, dataset *catalog.Dataset, days day.Range, read *pb.Read) (uint64, error) {
	read.Dataset, read.First, read.Last, read.OldestPin = dataset.ID, int32(days.First), int32(days.Last), true
	replies, err := c.caller.askEach(ctx, c.homesOf(dataset, days), optional, readRequest(read))
	oldest := uint64(math.MaxUint64)
	for _, reply := range replies {
		oldest = min(oldest, reply.GetCatalogVersion())
	}
	return oldest, err
}
