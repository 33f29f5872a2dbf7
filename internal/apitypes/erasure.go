package apitypes

import (
	"encoding/json"

	"ration/internal/day"
)

// MaxErasedPatients is the most patients that one erasure can name.
const MaxErasedPatients = 1_000_000

// EraseRequest names the patients to erase.
type EraseRequest struct {
	Patients  []uint64        `json:"patients" doc:"The keyed hashes of their IDs, as the ration command and the Go client make them."`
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
}

// ReclaimRequest names the days to reclaim. Both fields are required.
type ReclaimRequest struct {
	From *day.Day `json:"from"`
	To   *day.Day `json:"to"`
}

// RetireRequest names the days to retire.
type RetireRequest struct {
	Through *day.Day `json:"through" doc:"The last of them. It is required."`
}
