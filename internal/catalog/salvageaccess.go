package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ration/internal/catalog/catalogpb"
)

// repeatAccessChanges makes lost changes of rules, roles, groups and the provider again, in their order.
// It leaves out whatever a change that was kept has set since, and says what it could not repeat as it was.
func (c *healer) repeatAccessChanges(ctx context.Context, other *View, lost, kept []*catalogpb.Entry) (said string, _ error) {
	for _, entry := range lost {
		again := &catalogpb.Entry{Id: slices.Concat([]byte(repeatPrefix), entry.Id), Change: proto.CloneOf(entry).Change}
		user, isWanted := again.GetSetUser(), again.GetSetAccess() != nil || again.GetSetProvider() != nil
		if user == nil && !isWanted {
			continue
		}
		for _, later := range kept {
			if subjectOf(later) != subjectOf(entry) || isRepeat(later) {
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
		if rule := again.GetSetAccess(); rule != nil && isWanted {
			isWanted = followDataset(rule, entry.Version, c.View(), other)
			if dropped := dropLostUsers(rule, c.View(), other); isWanted && dropped != nil {
				said += fmt.Sprintf(". Lost users are left out of %s: %s", subjectOf(again), strings.Join(dropped[:min(len(dropped), mostNamed)], ", "))
			}
		}
		if !isWanted {
			continue
		}
		_, err := c.commit(ctx, entry.Actor, again)
		switch refusal, isRefused := errors.AsType[*Error](err); {
		case err == nil:
		case !isRefused || refusal.Code == CodeUnavailable:
			return "", err
		default:
			said += fmt.Sprintf(". A change of %s was not repeated: %s", subjectOf(entry), refusal.Message)
		}
	}
	return said, nil
}

// repeatProjectExits ends the projects that a lost history ended, and takes out the members that it took
// out, unless a kept change has added them since. Only a project from before the histories parted is in both.
func (c *healer) repeatProjectExits(ctx context.Context, other *View, common uint64, lost, kept []*catalogpb.Entry) error {
	for _, entry := range lost {
		change := entry.GetChangeProject()
		project := other.ProjectByID(change.GetId())
		if project == nil || project.ID > common {
			continue
		}
		again := &catalogpb.ChangeProject{Name: change.Name, Id: change.Id, Step: change.Step}
		for _, name := range change.Remove {
			adds := func(later *catalogpb.Entry) bool {
				return later.GetChangeProject().GetId() == change.Id && slices.Contains(later.GetChangeProject().GetAdd(), name)
			}
			if c.View().UserNamed(name) != nil && !project.Has(other.UserNamed(name)) && !slices.ContainsFunc(kept, adds) {
				again.Remove = append(again.Remove, name)
			}
		}
		if again.Remove == nil && again.Step != catalogpb.ChangeProject_END {
			continue
		}
		repeat := projectEntry(again)
		repeat.Id = slices.Concat([]byte(repeatPrefix), entry.Id)
		// Any other refusal says that the project has ended or was withdrawn.
		_, err := c.commit(ctx, entry.Actor, repeat)
		if refusal, isRefused := errors.AsType[*Error](err); err != nil && (!isRefused || refusal.Code == CodeUnavailable) {
			return err
		}
	}
	return nil
}

// repeatGroups records again the groups of each person whose newest token only another history has seen.
// Tokens are ordered by when they were issued, so an older one that a kept change has recorded does not count.
func (c *healer) repeatGroups(ctx context.Context, other *View) error {
	for _, lost := range other.users {
		user := c.View().UserWith(lost.Identity)
		if lost.IsLocal() || user == nil || user.groupsIssued >= lost.groupsIssued {
			continue
		}
		change := &catalogpb.SetUser{User: user.Name, Membership: &catalogpb.Membership{Groups: lost.Groups, IssuedUnixSeconds: lost.groupsIssued}}
		id := fmt.Appendf(nil, "%sgroups %d %d", repeatPrefix, user.ID, lost.groupsIssued)
		_, err := c.commit(ctx, ClusterActor, &catalogpb.Entry{Id: id, Change: &catalogpb.Entry_SetUser{SetUser: change}})
		if err != nil && !hasCode(err, CodeConflict) { // which says that a newer token has come meanwhile
			return err
		}
	}
	return nil
}

func isRepeat(entry *catalogpb.Entry) bool { return bytes.HasPrefix(entry.Id, []byte(repeatPrefix)) }

// followDataset aims a lost rule at the dataset that it was made for, whatever that is named now. It
// reports false if that was deleted afterwards, or the rule could only open another dataset of its name.
func followDataset(rule *catalogpb.SetAccess, version uint64, view, other *View) bool {
	meant := other.Dataset(rule.Dataset)
	if meant == nil || meant.Created > version {
		return false
	}
	for _, dataset := range view.Datasets() {
		if bytes.Equal(dataset.HashKey, meant.HashKey) {
			rule.Dataset = dataset.Schema.Name
			return true
		}
	}
	return !rule.Everyone
}

// dropLostUsers takes out of a lost rule the names that nobody has now, or that somebody else has signed on with.
func dropLostUsers(rule *catalogpb.SetAccess, view, other *View) (dropped []string) {
	rule.Users = slices.DeleteFunc(rule.Users, func(name string) bool {
		user, meant := view.UserNamed(name), other.UserNamed(name)
		isLost := user == nil || meant == nil || !user.IsLocal() && view.UserWith(meant.Identity) != user
		if isLost {
			dropped = append(dropped, name)
		}
		return isLost
	})
	return dropped
}
