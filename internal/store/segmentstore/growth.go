package segmentstore

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"

	"ration/internal/bucket"
	"ration/internal/catalog"
	"ration/internal/cohort"
	"ration/internal/schema"
)

const (
	// Each size class has this many times the rows of the one before, and twice its groups.
	classRatio = 4
	// classNoise is the scale of the noise on a class's end, as a share of that end.
	classNoise = 0.02
)

// classRows returns about how many rows a dataset has when it leaves a size class. Classes end later if the usual
// noise on their ends would not hide a patient, as under a small cap or with many rows a day.
func (l limits) classRows(dataset *schema.Dataset, class int) float64 {
	later := max(1, dataset.Tables[0].Sizing().LeastRowScale(dataset.Unit.RowsPerDay)/(classNoise*standardLimits.firstClassRows))
	return later * l.firstClassRows * math.Pow(classRatio, float64(class))
}

// growthOf returns the size class that the newest checkpoint should have, and whether its buckets should be cut.
// Both are public, so they follow only from the stated size and from noisy counts: see docs/privacy.md, under Sizes.
func (mc *manifestCache) growthOf(dataset *catalog.Dataset) (class int, cut bool) {
	newest, stated := dataset.Storage.Newest, dataset.Schema.Size
	for class = newest.SizeClass; float64(stated.Rows) > mc.limits.firstClassRows*math.Pow(classRatio, float64(class)); {
		class++
	}
	if buckets := len(newest.Manifests); buckets < leastBuckets(class) || stated.Patients > buckets*mostStatedPatients(dataset.Schema) {
		return class, true
	}
	var rows float64
	var seed bucket.Seed
	for _, b := range bucketsOf(dataset) {
		m := mc.knownManifest(dataset.ID, newest, b)
		if m == nil {
			return class, false
		}
		seed = cmp.Or(seed, m.state.Seed())
		rows, cut = rows+float64(m.state.Rows()), cut || m.state.Numbers() > cohort.MostNumbers(dataset.Schema.Tables)
	}
	for ; newest.Version > 0; class++ {
		noise := secretNoise(dataset, seed, class, 0) + secretNoise(dataset, seed, class, newest.Version)
		if rows < mc.limits.classRows(dataset.Schema, class)*(1+classNoise*noise) {
			break
		}
	}
	return class, cut || len(newest.Manifests) < leastBuckets(class)
}

// leastBuckets gives each group of a size class a bucket. The lowest class needs only one.
func leastBuckets(class int) int {
	if class == 0 {
		return 1
	}
	return catalog.FirstBuckets << class
}

// mostStatedPatients returns how many of the stated patients one bucket is for. Their numbers then have room to spare.
func mostStatedPatients(dataset *schema.Dataset) int {
	return int(cohort.MostNumbers(dataset.Tables)) / 10 * 7
}

// secretNoise returns Laplace noise of scale 1, which is the same whenever any node draws it for the same arguments.
// Every loader has the dataset's key, so it also takes the seed of the first load, which only the nodes know.
func secretNoise(dataset *catalog.Dataset, seed bucket.Seed, class int, version uint64) float64 {
	hash := hmac.New(sha256.New, dataset.HashKey)
	fmt.Fprintln(hash, "size class", seed, class, version)
	random := rand.New(rand.NewChaCha8([sha256.Size]byte(hash.Sum(nil))))
	return random.ExpFloat64() - random.ExpFloat64()
}

// isGrowing reports whether grow has something to do. Both checkpoints must have
// the same buckets, so a dataset grows only while it has just one.
func (a *availability) isGrowing(dataset *catalog.Dataset) bool {
	class, cut := a.manifestCache.growthOf(dataset)
	return dataset.Storage.Oldest == dataset.Storage.Newest && (cut || class > dataset.Storage.Newest.SizeClass) && !a.hasLostFiles(dataset)
}

// grow takes every step of growth that is due.
func (s *Store) grow(ctx context.Context, id uint32) (err error) {
	for view := s.view(); err == nil && s.isGrowing(view.DatasetByID(id)); view = s.view() {
		err = s.growOnce(ctx, view, view.DatasetByID(id))
	}
	return err
}

// growOnce replaces a dataset's checkpoint with one that has the same rows, and a higher size class or more buckets.
func (s *Store) growOnce(ctx context.Context, view *catalog.View, dataset *catalog.Dataset) error {
	class, cut := s.growthOf(dataset)
	next, err := s.seal(ctx, view, dataset, sealing{version: dataset.Storage.Newest.Version, cut: cut})
	if err != nil {
		return err
	}
	next.SizeClass = class
	return s.config.Catalog.CommitStorage(ctx, dataset, catalog.Storage{Oldest: next, Newest: next}, view.Version)
}
