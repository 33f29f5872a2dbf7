package migration

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/store/segmentstore"
)

// batchRows is how many rows are read before they are stored as parcels. It bounds a migration's memory.
const batchRows = 1 << 20

// A copier turns the blocks of one load into parcels.
type copier struct {
	Config
	dataset         *catalog.Dataset
	load            catalog.Load
	givesUpLostDays bool

	batch   []bucket.DayRows
	parcels []catalog.Parcel
}

// copy leaves out the days whose blocks are lost. Their buckets then refuse every scan of them.
func (c *copier) copy(ctx context.Context, days []day.Day) error {
	asLoaded, rows := c.dataset.AsOf(c.load.Version), 0
	for _, of := range days {
		block, err := c.DayBlocks.Get(ctx, asLoaded, of)
		if err != nil {
			only := day.Range{First: of, Last: of}
			current, _ := c.dataset.Version(only)
			if isReplaced := current != c.load.Version; (isReplaced || c.givesUpLostDays) && c.hasLost(ctx, asLoaded, only) {
				continue
			}
			return err
		}
		c.batch = append(c.batch, bucket.DayRows{Day: of, Rows: block})
		if rows += len(block.Patients); rows >= batchRows {
			if err := c.storeBatch(ctx); err != nil {
				return err
			}
			rows = 0
		}
	}
	return c.storeBatch(ctx)
}

// storeBatch makes one parcel for each bucket.
func (c *copier) storeBatch(ctx context.Context) error {
	if len(c.batch) == 0 {
		return nil
	}
	target, days := c.dataset.WithEmptyStorage(), day.Range{First: c.batch[0].Day, Last: c.batch[len(c.batch)-1].Day}
	buckets := segmentstore.Buckets(target)
	parcels := make([]catalog.Parcel, len(buckets))
	puts, ctx := errgroup.WithContext(ctx)
	for i, hashes := range buckets {
		puts.Go(func() error {
			own := make([]bucket.DayRows, len(c.batch))
			for position, rows := range c.batch {
				own[position] = rows.Within(hashes)
			}
			data, err := bucket.EncodeParcel(target.Schema.Tables[0], bucket.ParcelHeader{Load: c.load.ID, Hashes: hashes, Days: days}, own)
			if err == nil {
				parcels[i], err = c.Parcels.Put(ctx, target, c.load, catalog.Parcel{FirstHash: hashes.First, LastHash: hashes.Last, Days: days}, data)
			}
			return err
		})
	}
	err := puts.Wait()
	c.batch, c.parcels = nil, slices.Concat(c.parcels, parcels)
	return err
}
