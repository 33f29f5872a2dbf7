package apitypes

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"time"

	"ration/internal/day"
)

// Change is a change to the catalog as an auditor sees it: without token hashes
// or secret keys. It is the same on every node.
type Change struct {
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"` // by the proposer's clock
	Actor   string    `json:"actor"`
	// Kind is found, add_user, add_token, replace_tokens, revoke_tokens,
	// create_dataset, migrate,
	// settle, settle_ids, checkpoint, report_loss, acknowledge_losses, rotate_key, renew_certificate, attach_vault, decline_vault, rebuild_vault, set_allowance, restore, vault_keys, vault_stores or vault_filled.
	// update_dataset, configure, load, append, load_patients, erase, merge, retire, reclaim, prepare_restore, pay_for_lanes, close_dataset, reopen_dataset, delete_dataset, stop_load, expect_sources, unlock_early, arrange, raise_release,
	// The kind restate is an order that asked for what was so already.
	// A steward says whose patient IDs some sources use with declare_shared_ids and declare_own_ids.
	// A stopped load of a source's own user is hold_load. A steward then loads it, or gives it up with dismiss_load.
	// An analyst changes their own views with save_view and drop_views.
	// A transaction that saves any is one save_view, with all the views that it names.
	// A project has create_project, then open_project or withdraw_project, and then set_project_members and end_project.
	// The kinds about access are set_access, set_roles, set_groups, set_roles_and_groups, admit_user, set_sign_on and sign_on_keys.
	Kind string `json:"kind"`

	User            string          `json:"user,omitempty"`
	Roles           []string        `json:"roles,omitempty"`
	Dataset         string          `json:"dataset,omitempty"`
	Sources         []string        `json:"sources,omitempty"`
	Views           []string        `json:"views,omitempty"`
	Schema          json.RawMessage `json:"schema,omitempty"`
	Settings        json.RawMessage `json:"settings,omitempty"`
	From            *day.Day        `json:"from,omitempty"`
	To              *day.Day        `json:"to,omitempty"`
	PartsPerMillion uint32          `json:"parts_per_million,omitempty"`
	Nodes           []ChangedNode   `json:"nodes,omitempty"`
	Node            uint32          `json:"node,omitempty"`
	Replicas        int             `json:"replicas,omitempty"` // if they were raised
	Losses          []string        `json:"losses,omitempty"`
	Allowance       string          `json:"allowance,omitempty"` // of the vault
	PublicKey       string          `json:"public_key,omitempty"`
	Endorsement     []byte          `json:"endorsement,omitempty"`
	// These are for changes of access. Issuer and Subject are the identity of a new user of the sign-on provider.
	Groups  []string `json:"groups,omitempty"`
	Issuer  string   `json:"issuer,omitempty"`
	Subject string   `json:"subject,omitempty"`
	Rule    *Rule    `json:"rule,omitempty"`
	SignOn  *SignOn  `json:"sign_on,omitempty"`
	// A restore of a shard names it, and says how many it has now had.
	Shard    *int            `json:"shard,omitempty"`
	Restores int             `json:"restores,omitempty"`
	Project  *ChangedProject `json:"project,omitempty"`
	// Spares has the numbers of the columns whose counters a load leaves alone: those of the dataset's other tables.
	Spares []uint32 `json:"spares,omitempty"`
	// FoldsAll says that every day of every dataset starts new counters for slices.
	FoldsAll bool `json:"folds_all,omitempty"`
}

// KindRotateKey is the kind of a Change with a PublicKey, and its Endorsement by the key before.
const KindRotateKey = "rotate_key"

// ChangedNode is a node's state after a change.
type ChangedNode struct {
	ID          uint32 `json:"id"`
	PeerAddress string `json:"peer_address"`
	State       string `json:"state"`
}

// Endorsed returns what a retired key signs to name its successor. No receipt or export starts like it.
func Endorsed(successor ed25519.PublicKey) []byte {
	return fmt.Appendf(nil, "ration next key %x", []byte(successor))
}

// Catalog says how far the record of users, datasets, loads and nodes has got.
type Catalog struct {
	Version uint64 `json:"version" doc:"It includes every change that was confirmed before the request."`
}
