package catalog

import (
	"context"
	"maps"
	"slices"

	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
)

// RenewCertificate records a node's new certificate for clients, and the authority that signed
// it. Both are DER, and public. The node decides for itself whether to use it.
func (c *Catalog) RenewCertificate(ctx context.Context, actor string, renewal *catalogpb.RenewCertificate) error {
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_RenewCertificate{RenewCertificate: renewal}}
	return c.order(Setting(ctx, subjectOf(entry)), actor, entry)
}

// Renewals returns a node's renewals, oldest first.
func (v *View) Renewals(node transport.NodeID) []*catalogpb.RenewCertificate { return v.renewals[node] }

func (v *draft) renewCertificate(change *catalogpb.RenewCertificate) error {
	id := transport.NodeID(change.Node)
	if node := v.Node(id); node == nil || node.State == Removed {
		return refuse(CodeUnknownNode, `there is no node %d; "ration status" lists the nodes`, id)
	}
	renewals := map[transport.NodeID][]*catalogpb.RenewCertificate{}
	maps.Copy(renewals, v.renewals)
	renewals[id] = append(slices.Clip(renewals[id]), change)
	v.renewals = renewals
	return nil
}
