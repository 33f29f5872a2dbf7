package catalog

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
)

// repeatAccessChanges makes lost changes of rules, roles, groups and the provider again, in their order.
// It leaves out whatever a change that was kept has set since.
func (c *Catalog) repeatAccessChanges(ctx context.Context, lost, kept []*catalogpb.Entry) error {
	for _, entry := range lost {
		again := &catalogpb.Entry{Id: slices.Concat([]byte(repeatPrefix), entry.Id), Change: proto.CloneOf(entry).Change}
		user, isWanted := again.GetSetUser(), again.GetSetAccess() != nil || again.GetSetProvider() != nil
		if user == nil && !isWanted {
			continue
		}
		for _, later := range kept {
			if subjectOf(later) != subjectOf(entry) || bytes.HasPrefix(later.Id, []byte(repeatPrefix)) {
				continue
			}
			isWanted = false
			if later.GetSetUser().GetRoles() != 0 {
				user.Roles = 0
			}
			if later.GetSetUser().GetMembership() != nil {
				user.Membership = nil
			}
		}
		if user != nil {
			user.Repeated, isWanted = true, user.Roles != 0 || user.Membership != nil
		}
		if !isWanted {
			continue
		}
		// Any other refusal means that what the change was about is lost too.
		if _, err := c.commit(ctx, entry.Actor, again); hasCode(err, CodeUnavailable) {
			return err
		}
	}
	return nil
}
