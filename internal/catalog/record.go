package catalog

import (
	"encoding/json"
	"iter"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"ration/internal/apitypes"
	"ration/internal/bucket"
	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/day"
	"ration/internal/shipping"
)

// Changes yields the records of this node's versions up to one, or ends with an error. Each update's record has its whole schema, so none is kept.
// Auditors compare exports, so a stored entry must give the same bytes in every release.
func (c *localCopy) Changes(through uint64) iter.Seq2[apitypes.Change, error] {
	all := c.log()
	return func(yield func(apitypes.Change, error) bool) {
		schemas := map[string][]byte{} // by dataset
		var release Release            // of the cluster, at each entry
		for encoded, err := range all.upTo(through) {
			var r apitypes.Change
			if err == nil {
				entry := decodeEntry(encoded)
				if release = max(release, Release(entry.GetRaiseRelease().GetRelease())); entry.GetFound() != nil {
					release = Release(entry.Release)
				}
				r = c.newRecord(entry, release)
				if update := entry.GetUpdateDataset(); update != nil {
					r.Schema, err = applyPatch(schemas[r.Dataset], update.SchemaPatch)
				}
			}
			if r.Schema != nil {
				schemas[r.Dataset] = r.Schema
			}
			if !yield(r, err) || err != nil {
				return
			}
		}
	}
}

func (c *localCopy) newRecord(entry *catalogpb.Entry, release Release) apitypes.Change {
	r := apitypes.Change{Version: entry.Version, Time: time.UnixMilli(entry.UnixMillis).UTC(), Actor: entry.Actor}
	switch change := entry.Change.(type) {
	case *catalogpb.Entry_Found:
		r.Kind, r.Nodes = "found", nodeRecords(change.Found.Arrange)
		r.User, r.Roles = change.Found.Admin.Name, Roles(change.Found.Admin.Roles).Names()
		if vault := change.Found.Vault; vault != nil {
			r.Allowance = allowanceRecord(vault.Allowance, release)
		}
	case *catalogpb.Entry_AddUser:
		r.Kind, r.User, r.Roles = "add_user", change.AddUser.Name, Roles(change.AddUser.Roles).Names()
		r.Issuer, r.Subject, r.Groups = change.AddUser.Identity.GetIssuer(), change.AddUser.Identity.GetSubject(), change.AddUser.Membership.GetGroups()
		if change.AddUser.Source != "" {
			r.Dataset, r.Sources = change.AddUser.Dataset, []string{change.AddUser.Source}
		}
	case *catalogpb.Entry_AddToken:
		r.Kind, r.User = "add_token", change.AddToken.User
		if change.AddToken.Replace {
			r.Kind = "replace_tokens"
		}
	case *catalogpb.Entry_RevokeTokens:
		r.Kind, r.User = "revoke_tokens", change.RevokeTokens.User
	case *catalogpb.Entry_SetUser:
		describeSetUser(&r, change.SetUser)
	case *catalogpb.Entry_SetAccess:
		r.Kind, r.Dataset, r.Rule = "set_access", change.SetAccess.Dataset, new(ruleOf(change.SetAccess))
	case *catalogpb.Entry_SetProvider:
		r.Kind, r.SignOn = "set_sign_on", new(describeProvider(change.SetProvider))
	case *catalogpb.Entry_SetProviderKeys:
		r.Kind = "sign_on_keys"
	case *catalogpb.Entry_CreateDataset:
		r.Kind, r.Schema, r.Settings = "create_dataset", change.CreateDataset.SchemaJson, settingsJSON(change.CreateDataset.Settings)
		var named struct{ Name string }
		_ = json.Unmarshal(r.Schema, &named) // View.createDataset has read it
		r.Dataset = named.Name
	case *catalogpb.Entry_UpdateDataset:
		r.Kind, r.Dataset = "update_dataset", change.UpdateDataset.Dataset // Changes adds the schema
	case *catalogpb.Entry_Configure:
		r.Kind, r.Dataset, r.Settings = "configure", change.Configure.Dataset, settingsJSON(change.Configure.Settings)
	case *catalogpb.Entry_CommitLoad:
		load := change.CommitLoad
		r.Kind, r.Dataset, r.From, r.To = "load", load.Dataset, new(day.Day(load.FirstDay)), new(day.Day(load.LastDay))
		if kind, found := withdrawalNames[bucket.Kind(load.Delivery.GetKind())]; found {
			if r.Kind = kind; len(load.Listing.GetMerged()) > 0 {
				r.Kind = "merge"
			}
			if dataset := c.View().datasetAt(load.Dataset, entry.Version); dataset != nil && dataset.ShapesFrom == entry.Version {
				r.PartsPerMillion = dataset.ShapesFee()
			}
		} else if *r.From == day.Undated {
			r.Kind, r.From, r.To = "load_patients", nil, nil
		} else if appends(load) {
			r.Kind = "append"
		} else if dataset := c.View().datasetAt(load.Dataset, entry.Version); dataset != nil {
			r.Spares = dataset.ColumnsSparedBy(int(load.Delivery.GetTable()), entry.Version)
		}
		if name := load.Delivery.GetSourceName(); name != "" {
			r.Sources = []string{name}
		}
	case *catalogpb.Entry_DeleteDataset:
		r.Kind, r.Dataset = deletionNames[change.DeleteDataset.Step], change.DeleteDataset.Dataset
	case *catalogpb.Entry_HoldLoad:
		r.Kind, r.Dataset, r.Sources = "hold_load", change.HoldLoad.Load.Dataset, []string{change.HoldLoad.Load.Delivery.GetSourceName()}
	case *catalogpb.Entry_DismissLoad:
		r.Kind, r.Dataset = "dismiss_load", change.DismissLoad.Dataset
	case *catalogpb.Entry_StopLoad:
		r.Kind = "stop_load"
	case *catalogpb.Entry_DeclareIds:
		r.Kind, r.Dataset, r.Sources = "declare_shared_ids", change.DeclareIds.Dataset, change.DeclareIds.Sources
		if change.DeclareIds.Own || change.DeclareIds.Like != "" {
			r.Kind = "declare_own_ids"
		}
	case *catalogpb.Entry_ExpectSources:
		r.Kind, r.Dataset, r.Sources = "expect_sources", change.ExpectSources.Dataset, change.ExpectSources.Sources
	case *catalogpb.Entry_UnlockEarly:
		unlock := change.UnlockEarly
		r.Kind, r.Dataset, r.From, r.To = "unlock_early", unlock.Dataset, new(day.Day(unlock.FirstDay)), new(day.Day(unlock.LastDay))
		r.PartsPerMillion = unlock.PartsPerMillion
	case *catalogpb.Entry_Arrange:
		r.Kind, r.Nodes, r.Replicas = "arrange", nodeRecords(change.Arrange), int(change.Arrange.Replicas)
		if change.Arrange.LosesAnswers {
			r.Losses = []string{"any answers that only the removed node had"}
		}
	case *catalogpb.Entry_RaiseRelease:
		r.Kind = "raise_release"
	case *catalogpb.Entry_Restore:
		r.Kind, r.Losses = "restore", []string{describeRestore(change.Restore)}
		if group := replica.GroupID(change.Restore.Group); group != Group {
			r.Shard, r.Restores = new(ShardOf(group)), shipping.Epoch(change.Restore.Epoch).Restores()
		}
	case *catalogpb.Entry_Settle:
		r.Kind = "settle"
	case *catalogpb.Entry_SettleIds:
		r.Kind = "settle_ids"
	case *catalogpb.Entry_ReportLoss:
		r.Kind, r.Losses = "report_loss", []string{change.ReportLoss.Loss}
		// An earlier release's change must read as its own exports showed it.
		r.FoldsAll = change.ReportLoss.Fork != nil && Release(entry.Release) >= Release040
	case *catalogpb.Entry_AcknowledgeLosses:
		r.Kind, r.Losses = "acknowledge_losses", change.AcknowledgeLosses.Losses
	case *catalogpb.Entry_AttachVault:
		r.Kind, r.Allowance = "attach_vault", allowanceRecord(change.AttachVault.Allowance, release)
	case *catalogpb.Entry_DeclineVault:
		r.Kind = "decline_vault"
	case *catalogpb.Entry_ChangeViews:
		r.Kind = "drop_views"
		for _, step := range stepsOf(change.ChangeViews) {
			if r.Views = append(r.Views, viewNames(step)...); step.Save != nil {
				r.Kind, r.Dataset = "save_view", c.View().DatasetByID(step.Save.Dataset).Schema.Name
			}
			if step.Project != 0 {
				r.Project = &apitypes.ChangedProject{ID: step.Project, Name: step.ProjectName}
			}
		}
	case *catalogpb.Entry_ChangeProject:
		describeProjectChange(&r, change.ChangeProject)
	case *catalogpb.Entry_Restate:
		r.Kind, r.Dataset, r.User = "restate", change.Restate.Dataset, change.Restate.User
	case *catalogpb.Entry_Migrate:
		r.Kind, r.Dataset = "migrate", change.Migrate.Dataset
	case *catalogpb.Entry_Checkpoint:
		r.Kind = "checkpoint"
	case *catalogpb.Entry_Backfill:
		r.Kind = "vault_filled"
		if change.Backfill.Ended == 0 {
			r.Kind = "rebuild_vault"
		}
	case *catalogpb.Entry_SetVaultStores:
		r.Kind = "vault_stores"
	case *catalogpb.Entry_SetVaultKeys:
		r.Kind = "vault_keys"
	case *catalogpb.Entry_SetAllowance:
		r.Kind, r.Allowance = "set_allowance", allowanceRecord(change.SetAllowance, release)
	case *catalogpb.Entry_RotateKey:
		r.Kind = apitypes.KindRotateKey
		c.describeRotation(&r)
	case *catalogpb.Entry_RenewCertificate:
		r.Kind, r.Node = "renew_certificate", change.RenewCertificate.Node
	}
	return r
}

// allowanceRecord names an allowance as the oldest node did when it was set. Release 0.4.0 calls "unlocked" the default.
func allowanceRecord(encoded *catalogpb.Allowance, release Release) string {
	if !encoded.GetLimited() && release < Release050 {
		return "default"
	}
	return decodeAllowance(encoded).String()
}

// Loaded returns the runs of consecutive days that are loaded, and not retired.
func (d *dayIndex) Loaded() []apitypes.Span {
	loaded := []apitypes.Span{}
	for _, span := range d.Spans() {
		if span.Load.Retires() {
			continue
		}
		if last := len(loaded) - 1; last >= 0 && loaded[last].To+1 == span.Days.First {
			loaded[last].To = span.Days.Last
		} else {
			loaded = append(loaded, apitypes.Span{From: span.Days.First, To: span.Days.Last})
		}
	}
	return loaded
}

// settingsJSON has unstable spacing, which encoding/json removes when it writes a change.
func settingsJSON(settings []byte) json.RawMessage {
	return json.RawMessage(protojson.MarshalOptions{UseProtoNames: true}.Format(decode(settings, new(budget.Settings))))
}

func nodeRecords(change *catalogpb.Arrange) (nodes []apitypes.ChangedNode) {
	for _, node := range change.Nodes {
		nodes = append(nodes, apitypes.ChangedNode{
			ID: node.Id, PeerAddress: node.PeerAddress, State: NodeState(node.State).String(),
		})
	}
	return nodes
}
