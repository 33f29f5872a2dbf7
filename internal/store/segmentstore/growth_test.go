package segmentstore

import (
	"fmt"
	"testing"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/privacy"
	"ration/internal/schema"
)

func TestTheNoiseOnASizeClassGrowsWithWhatItMustHide(t *testing.T) {
	for _, rho := range []privacy.Rho{privacy.One, privacy.One / 1000} {
		for _, rowsPerDay := range []int{1, 20, schema.MaxRowsPerDay} {
			table := &schema.Schema{Cap: privacy.Cap{Rho: rho}, Unit: schema.Unit{RowsPerDay: rowsPerDay, DaysPerYear: 100}}
			if scale, least := classNoise*standardLimits.classRows(schema.Of(table), 0), table.Sizing().LeastRowScale(rowsPerDay); scale < least-1 {
				t.Errorf("with %d rows a day under rho = %v, the scale is %g, and must be %g", rowsPerDay, rho, scale, least)
			}
		}
	}
}

func TestAStatedSizeDividesADatasetBeforeItsFirstLoad(t *testing.T) {
	size := schema.Size{Patients: 50e6, Rows: 200e6}
	simulate(t, 4, 3, func(c *cluster) {
		isDivided := func() bool { return len(bucketsOf(c.dataset())) == 20 && c.dataset().Storage.Newest.SizeClass == 1 }
		c.eventually("the buckets were cut", isDivided)
		numbers := func() uint32 {
			c.settle()
			return c.node(1).store.knownManifest(1, c.dataset().Storage.Newest, 20).state.Numbers()
		}
		if numbers() != 0 {
			c.t.Error("numbers were drawn before any load brought a secret seed")
		}
		c.must(c.load(1, oldDays, bucket.Replace))
		c.scanEverywhere(c.view(), oldDays)
		if got := numbers(); int(got) < size.Patients/20 || !isDivided() {
			c.t.Errorf("each of %d buckets has %d numbers", len(bucketsOf(c.dataset())), got)
		}
	}, func(c *cluster) { c.statedSize = size })
}

func TestALoadersKeyDoesNotGiveTheNoiseOnASizeClass(t *testing.T) {
	dataset := &catalog.Dataset{HashKey: []byte("known to every source")}
	if secretNoise(dataset, bucket.Seed{1}, 0, 0) == secretNoise(dataset, bucket.Seed{2}, 0, 0) {
		t.Error("the noise follows from the key alone")
	}
}

func compact(c *cluster) { c.isCompact = true }

func TestAnOnlyBucketIsCutInFiveAndThenInHalves(t *testing.T) {
	simulate(t, 7, 3, func(c *cluster) {
		if len(Buckets(c.dataset())) != 1 {
			c.t.Fatal("the dataset started with several buckets")
		}
		slow := must(c.put(1, oldDays, bucket.AppendRepeats))
		if c.fill(); len(Buckets(c.dataset())) != 10 {
			c.t.Fatalf("there are %d buckets", len(Buckets(c.dataset())))
		}
		c.must(c.finish(2, slow))
		c.scanEverywhere(c.view(), allDays)
		c.settle()
	}, compact, func(c *cluster) { c.limits.firstClassRows = 100 })
}

func TestAStatedSizeDividesAnOnlyBucket(t *testing.T) {
	for size, want := range map[schema.Size]int{{Patients: 240e3, Rows: 60e6}: 1, {Patients: 1e6, Rows: 60e6}: 5, {Patients: 20e6, Rows: 5e9}: 40} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulate(t, 4, 3, func(c *cluster) {
				c.eventually("the buckets were cut", func() bool { return len(Buckets(c.dataset())) == want && !c.node(1).store.isGrowing(c.dataset()) })
				c.must(c.load(1, oldDays, bucket.Replace))
				c.scanEverywhere(c.view(), oldDays)
			}, compact, func(c *cluster) { c.statedSize = size })
		})
	}
}
