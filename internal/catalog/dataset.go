package catalog

import (
	"slices"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/day"
	"ration/internal/trim"
)

// Dataset is a dataset as of one version of the catalog. No change alters its cap,
// or deletes it once it has spend, so its spend is never reset.
type Dataset struct {
	schemaHistory
	dayIndex

	ID              uint32 // counts from 1
	HashKey         []byte // keys the hashes of patient IDs; secret
	IDForm          []byte // an ingest.IDForm in JSON, or empty; secret
	Settings        *budget.Settings
	SettingsVersion uint64        // the catalog version that set Settings, or the patient share
	Loads           []Load        // in order of version: all on day blocks, and the recent ones on segments
	EarlyUnlocks    []EarlyUnlock // in order of version
	Storage         *Storage      // nil while its rows are in day blocks
	// Rules say who may query what, in order of table and column.
	Rules []Rule
	// Extensions are where those rules also bind: see copies.go.
	Extensions []apitypes.Extension
	// Sources has the names of the sources, in order of number.
	Sources []string
	Senders Senders
	Held    HeldLoads
	// IDFormVersion is the catalog version that set IDForm.
	IDFormVersion uint64
	// Withdrawn is the version of the last erasure or retirement.
	Withdrawn uint64
	Erasures  Erasures
	Aliases   *Aliases
	// These are versions of the catalog. Deleted is 0 while the dataset exists.
	Created, Deleted uint64
	// ShapesFrom is the version from which its buckets' shapes are paid for, or 0: see shapes.go.
	ShapesFrom uint64
	// Closed is the version that stopped all charges so that the dataset could be deleted, or 0. Any load opens it again.
	Closed uint64
	// IsPaying says that the last closing was not for a deletion, but to pay for shapes.
	IsPaying bool
	// Unfinished is what is left of the folders whose first tables are committed.
	Unfinished LaterTables
	// Forfeits are those of every restart of a shard.
	Forfeits []Forfeit

	daysAfter     []daysAfterLoad   // for each of Loads
	droppedUpTo   int               // the number of the load at which dropDays last stopped
	lastOrder     uint64            // the version of the last change to its schema, policy, rules or sources, even one that restated them
	hasForgotten  bool              // there were loads before Loads
	forgottenIDs  []uint64          // theirs
	sourceNumbers map[string]uint32 // by name, in lower case
	resumptions   []resumption
	received      *received // nil until a load is held

	lastLoad      uint64 // its version, whatever its kind
	lastFinishing uint64 // the version of the last that took anything off Unfinished
	lastBlockLoad uint64 // its version, once the dataset has begun to migrate
}

// Load is a committed upload, with a block for each of its days.
type Load struct {
	Version uint64 // the catalog version of the commit
	ID      uint64 // names the blocks in the block store
	Days    day.Range
	Appends bool // its blocks include the rows of those that they supersede
	// Resumes is the ID of the refused load that this one takes the place of, or 0.
	Resumes uint64
	// Digests has a hash of each day's block, in order. No other copy is ever used.
	Digests string
	// History is a hash of this load's random ID and digests, and of every earlier one's. A catalog that
	// was rolled back gives a version out again, and never a history.
	History uint64
	Steward string // who committed it
	// Delivery has no parcels if the load was of day blocks.
	Delivery
	// These two are set only for a trial: whether no commit will rest on it, and how many pairs of IDs an erasure merges.
	IsDryRun bool  `json:",omitempty"`
	Pairs    int32 `json:",omitempty"`

	unixMillis int64
	covered    day.Range   // see Changed
	owed       []owedFeeds // see owedOnNewDays
	// These are the dataset's as of this load. An answer that pins the load quotes them.
	bound    trim.Bound // trim.Unknown before the dataset's first load that counted its losses
	expected *expectations
	// keepsExpected says that the load brings no day's rows, so that its days go by the expectations of the loads that did.
	keepsExpected bool
}

// EarlyUnlock is a steward's order to unlock part of each block's cap.
type EarlyUnlock struct {
	Version         uint64
	Days            day.Range
	PartsPerMillion uint32
}

// wholeCap is the PartsPerMillion that unlocks everything.
const wholeCap = 1_000_000

// Dataset returns the dataset with this name, or nil.
func (v *View) Dataset(name string) *Dataset { return v.datasetAt(name, v.Version) }

// datasetList has the datasets of a View.
type datasetList struct {
	datasets []*Dataset // in order of ID, deleted ones too
}

// datasetAt returns the first dataset with this name that was not deleted by a version, or nil.
func (v *datasetList) datasetAt(name string, version uint64) *Dataset {
	for _, dataset := range v.datasets {
		if dataset.Schema.Name == name && (!dataset.IsDeleted() || version < dataset.Deleted) {
			return dataset
		}
	}
	return nil
}

// DatasetByID returns the dataset with this ID, or nil.
func (v *datasetList) DatasetByID(id uint32) *Dataset {
	if id == 0 || int(id) > len(v.datasets) {
		return nil
	}
	return v.datasets[id-1]
}

// Datasets returns the datasets that exist, in order of ID.
func (v *datasetList) Datasets() []*Dataset {
	if !slices.ContainsFunc(v.datasets, (*Dataset).IsDeleted) {
		return v.AllDatasets()
	}
	return slices.DeleteFunc(slices.Clone(v.datasets), (*Dataset).IsDeleted)
}

// AllDatasets also returns the deleted ones.
func (v *datasetList) AllDatasets() []*Dataset { return slices.Clip(v.datasets) }
