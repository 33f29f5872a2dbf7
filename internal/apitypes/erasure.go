package apitypes

import (
	"encoding/json"
	"time"

	"ration/internal/day"
	"ration/internal/trim"
)

// One erasure can name at most so many patients, and so many pairs.
const (
	MaxErasedPatients = 1_000_000
	MaxMergedPairs    = 100_000
)

// CodeBadPair refuses a merge. The error's Position counts the pairs from 1.
const CodeBadPair = "bad_pair"

// A Pair has the keyed hashes of two IDs of one person.
type Pair struct {
	From uint64 `json:"from"`
	Into uint64 `json:"into" doc:"The ID that is kept."`
}

// EraseRequest names the patients to erase, and the IDs to merge.
type EraseRequest struct {
	Patients  []uint64        `json:"patients,omitempty" doc:"The keyed hashes of their IDs, as the ration command and the Go client make them."`
	Pairs     []Pair          `json:"pairs,omitempty" doc:"The rows of each pair's first ID go to its second, and so do later ones."`
	MaxLoss   trim.Bound      `json:"max_loss,omitempty" doc:"Raises the dataset's bound on the percentage of a year's rows that may be dropped, which a merge must keep."`
	IntoLoad  string          `json:"into_load,omitempty" doc:"In place of load for the pairs' second IDs, if those are another source's."`
	Load      string          `json:"load" doc:"The ID of a load that was begun to get the key and the form for those hashes."`
	IDForm    json.RawMessage `json:"id_form,omitempty" doc:"The form of the dataset's IDs, if this list changes it."`
	SharedIDs bool            `json:"shared_ids,omitempty" doc:"Confirms that the list has the shared IDs. It is needed if the load has no source, and some source has IDs of its own."`
	WithIDsOf []string        `json:"with_ids_of,omitempty" doc:"With restore: the ids_of of each further ticket under whose key patients has hashes."`
	Restore   bool            `json:"restore,omitempty" doc:"These are all patients who were ever erased. If the cluster has lost its list of them, it takes loads again. Any lost files are given up for good."`
}

// Erasure says how far a dataset's last erasure or retirement has come, and so all earlier ones. It doesn't show whether any row was removed.
type Erasure struct {
	Version    uint64   `json:"version" doc:"Of the catalog's change, or 0 if there has been none."`
	Complete   bool     `json:"complete" doc:"No node has the rows any more, and neither has the vault."`
	Merging    bool     `json:"merging,omitempty" doc:"The old files are still needed: new ones are being written, or a job that was charged earlier has no answer yet."`
	Nodes      []uint32 `json:"nodes,omitempty" doc:"After merging, the nodes that are silent or still have old files."`
	Vault      bool     `json:"vault,omitempty" doc:"After merging, the vault is silent or still has old files."`
	VaultFault string   `json:"vault_fault,omitempty" doc:"Why the files that were deleted from the vault may still be in it, if waiting will not mend that, as in a bucket with versioning."`

	Outcome *ErasureOutcome `json:"outcome,omitempty" doc:"Only in the reply to an erasure."`
}

// ErasureOutcome says what an erasure does, or would do. Only Rows depends on who had rows.
type ErasureOutcome struct {
	Erased          int `json:"erased" doc:"The listed patients who were not erased before."`
	AlreadyErased   int `json:"already_erased"`
	Merged          int `json:"merged" doc:"The pairs that were not one person before."`
	AlreadyMerged   int `json:"already_merged"`
	MergedAndErased int `json:"merged_and_erased" doc:"The merged people who are erased under all of their IDs, since one of those is."`

	HeldLoads int `json:"held_loads" doc:"The held loads whose rows are deleted, since they could never be accepted. The others are rewritten."`

	Rows []MovedRows `json:"rows,omitempty" doc:"One for each table, if some pair is new."`

	Totals      Totals    `json:"totals" enum:"unchanged,suspended,stay,older_end,all_end" doc:"What becomes of the shared tables and reusable answers that were paid for earlier."`
	EndedBefore time.Time `json:"ended_before,omitzero" doc:"With older_end: those that were paid for before this time end."`
	Listed      int       `json:"listed" doc:"The patients and pairs that count against most_listed: those since the oldest totals that stay, or else this erasure's."`
	MostListed  *int      `json:"most_listed,omitempty" doc:"1% of a noisy lower bound on the patients. It is absent if this erasure names nobody new, or ends all totals whatever its size."`
}

// MovedRows counts the rows of a table that merged IDs had. A span counts once for each of its years.
type MovedRows struct {
	Table   string `json:"table"`
	Moved   int64  `json:"moved"`
	Dropped int64  `json:"dropped" doc:"Those for which the limits on the kept ID had no room."`
}

// Totals says which paid totals an erasure ends.
type Totals string

// The outcomes.
const (
	TotalsUnchanged Totals = "unchanged" // it names nobody new
	TotalsSuspended Totals = "suspended"
	TotalsStay      Totals = "stay"
	OlderTotalsEnd  Totals = "older_end"
	AllTotalsEnd    Totals = "all_end"
)

// ReclaimRequest names the days to reclaim. Both fields are required.
type ReclaimRequest struct {
	From *day.Day `json:"from"`
	To   *day.Day `json:"to"`
}

// RetireRequest names the days to retire.
type RetireRequest struct {
	Through *day.Day `json:"through" doc:"The last of them. It is required."`
}
