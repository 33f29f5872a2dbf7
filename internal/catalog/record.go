package catalog

import (
	"encoding/json"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger/budget"
)

// Record is a change as an auditor sees it: without token hashes or secret keys.
// It is the same on every node.
type Record struct {
	Version uint64    `json:"version"`
	Time    time.Time `json:"time"` // by the proposer's clock
	Actor   string    `json:"actor"`
	// Kind is found, add_user, add_token, replace_tokens, revoke_tokens,
	// create_dataset, configure, load, append, unlock_early, arrange, raise_release,
	// rotate_key or renew_certificate.
	Kind string `json:"kind"`

	User            string          `json:"user,omitempty"`
	Roles           []string        `json:"roles,omitempty"`
	Dataset         string          `json:"dataset,omitempty"`
	Schema          json.RawMessage `json:"schema,omitempty"`
	Settings        json.RawMessage `json:"settings,omitempty"`
	From            *day.Day        `json:"from,omitempty"`
	To              *day.Day        `json:"to,omitempty"`
	PartsPerMillion uint32          `json:"parts_per_million,omitempty"`
	Nodes           []NodeRecord    `json:"nodes,omitempty"`
	Node            uint32          `json:"node,omitempty"`
	PublicKey       string          `json:"public_key,omitempty"`
	Endorsement     []byte          `json:"endorsement,omitempty"`
}

// KindRotateKey is the kind of a Record with a PublicKey, and its Endorsement by the key before.
const KindRotateKey = "rotate_key"

// NodeRecord is a node's state after a change.
type NodeRecord struct {
	ID          uint32 `json:"id"`
	PeerAddress string `json:"peer_address"`
	State       string `json:"state"`
}

// Changes returns the records of this node's versions after the given one.
func (c *Catalog) Changes(after uint64) []Record {
	var records []Record
	for _, entry := range c.entriesAfter(after) {
		records = append(records, c.newRecord(decodeEntry(entry)))
	}
	return records
}

func (c *Catalog) newRecord(entry *catalogpb.Entry) Record {
	r := Record{Version: entry.Version, Time: time.UnixMilli(entry.UnixMillis).UTC(), Actor: entry.Actor}
	switch change := entry.Change.(type) {
	case *catalogpb.Entry_Found:
		r.Kind, r.Nodes = "found", nodeRecords(change.Found.Arrange)
		r.User, r.Roles = change.Found.Admin.Name, Roles(change.Found.Admin.Roles).Names()
	case *catalogpb.Entry_AddUser:
		r.Kind, r.User, r.Roles = "add_user", change.AddUser.Name, Roles(change.AddUser.Roles).Names()
	case *catalogpb.Entry_AddToken:
		r.Kind, r.User = "add_token", change.AddToken.User
		if change.AddToken.Replace {
			r.Kind = "replace_tokens"
		}
	case *catalogpb.Entry_RevokeTokens:
		r.Kind, r.User = "revoke_tokens", change.RevokeTokens.User
	case *catalogpb.Entry_CreateDataset:
		r.Kind, r.Schema, r.Settings = "create_dataset", change.CreateDataset.SchemaJson, settingsJSON(change.CreateDataset.Settings)
		var named struct{ Name string }
		_ = json.Unmarshal(r.Schema, &named) // View.createDataset has read it
		r.Dataset = named.Name
	case *catalogpb.Entry_Configure:
		r.Kind, r.Dataset, r.Settings = "configure", change.Configure.Dataset, settingsJSON(change.Configure.Settings)
	case *catalogpb.Entry_CommitLoad:
		load := change.CommitLoad
		r.Kind, r.Dataset, r.From, r.To = "load", load.Dataset, new(day.Day(load.FirstDay)), new(day.Day(load.LastDay))
		if load.BaseVersion != nil {
			r.Kind = "append"
		}
	case *catalogpb.Entry_UnlockEarly:
		unlock := change.UnlockEarly
		r.Kind, r.Dataset, r.From, r.To = "unlock_early", unlock.Dataset, new(day.Day(unlock.FirstDay)), new(day.Day(unlock.LastDay))
		r.PartsPerMillion = unlock.PartsPerMillion
	case *catalogpb.Entry_Arrange:
		r.Kind, r.Nodes = "arrange", nodeRecords(change.Arrange)
	case *catalogpb.Entry_RaiseRelease:
		r.Kind = "raise_release"
	case *catalogpb.Entry_RotateKey:
		r.Kind = KindRotateKey
		c.describeRotation(&r)
	case *catalogpb.Entry_RenewCertificate:
		r.Kind, r.Node = "renew_certificate", change.RenewCertificate.Node
	}
	return r
}

// settingsJSON has unstable spacing, which encoding/json removes when it writes a Record.
func settingsJSON(settings []byte) json.RawMessage {
	return json.RawMessage(protojson.MarshalOptions{UseProtoNames: true}.Format(decode(settings, new(budget.Settings))))
}

func nodeRecords(change *catalogpb.Arrange) (nodes []NodeRecord) {
	for _, node := range change.Nodes {
		nodes = append(nodes, NodeRecord{node.Id, node.PeerAddress, NodeState(node.State).String()})
	}
	return nodes
}
