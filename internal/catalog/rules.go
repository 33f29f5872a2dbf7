package catalog

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"ration/internal/apitypes"
	"ration/internal/catalog/catalogpb"
	"ration/internal/schema"
)

// A Rule lists the only analysts who may query a dataset, table, lookup or column. Its lists are in order.
type Rule = apitypes.Rule

// HiddenFrom returns the parts of the dataset whose rules leave a user out.
func (d *Dataset) HiddenFrom(user *User) (hidden schema.Hidden) {
	for _, rule := range d.Rules {
		if !user.passes(rule) {
			hidden = append(hidden, partOf(rule))
		}
	}
	for _, extension := range d.Extensions {
		if !user.passes(extension.Rule) {
			hidden = append(hidden, partOf(extension.Rule))
		}
	}
	return hidden
}

func (u *User) passes(rule Rule) bool {
	return rule.Everyone || isListed(rule.Users, u.Name) || slices.ContainsFunc(rule.Groups, u.isIn)
}

// VisibleTo describes what a user may query of the dataset. It returns nil if that is nothing.
func (d *Dataset) VisibleTo(user *User) *schema.Dataset { return d.Schema.Without(d.HiddenFrom(user)) }

// HidesAnyFrom reports whether any rule of any dataset leaves a user out.
func (v *datasetList) HidesAnyFrom(user *User) bool {
	return slices.ContainsFunc(v.Datasets(), func(d *Dataset) bool { return d.HiddenFrom(user) != nil })
}

func (u *User) isIn(group string) bool { return isListed(u.Groups, group) }

func isListed(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// SetAccess replaces the rule of one part of a dataset.
func (c *Catalog) SetAccess(ctx context.Context, actor string, dataset *Dataset, rule Rule) error {
	if tables := dataset.Schema.Tables; rule.Table == "" && rule.Column != "" && len(tables) == 1 {
		rule.Table = tables[0].Name
	}
	change := &catalogpb.SetAccess{
		Dataset: dataset.Schema.Name, Table: strings.ToLower(rule.Table), Column: strings.ToLower(rule.Column),
		Users: sortedSet(rule.Users), Groups: sortedSet(rule.Groups), Everyone: rule.Everyone,
	}
	if !rule.Everyone && dataset.Schema.ShowsInRanges(partOf(ruleOf(change))) {
		return refuse(CodeInvalid, "%s dates the rows of %s, so a job's range would show it: restrict the whole table", change.Column, change.Table)
	}
	return c.orderAccess(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_SetAccess{SetAccess: change}})
}

// orderAccess commits a change of rules, roles, groups or the provider.
func (c *Catalog) orderAccess(ctx context.Context, actor string, entry *catalogpb.Entry) error {
	return c.order(Setting(ctx, subjectOf(entry)), actor, entry)
}

func ruleOf(change *catalogpb.SetAccess) Rule {
	return Rule{Table: change.Table, Column: change.Column, Users: change.Users, Groups: change.Groups, Everyone: change.Everyone}
}

// setAccess takes the repeat of a lost rule even if its table or column was lost too, since that may come back.
func (v *draft) setAccess(change *catalogpb.SetAccess, isRepeated bool) error {
	rule, before := ruleOf(change), v.Dataset(change.Dataset)
	err := v.alterDataset(change.Dataset, func(d *Dataset) error {
		others := slices.DeleteFunc(slices.Clone(d.Rules), func(other Rule) bool { return byPart(rule, other) == 0 })
		isRemoval := rule.Everyone && len(rule.Users)+len(rule.Groups) == 0 && len(others) < len(d.Rules)
		d.Rules = append(others, rule)
		slices.SortFunc(d.Rules, byPart)
		d.extendRules()
		if isRemoval && v.Allows(Release050) {
			return nil // even if an update has removed the rule's lookup
		}
		if isRepeated {
			return nil
		}
		return v.checkRule(d.Schema, rule)
	})
	if err == nil {
		v.noteWithdrawals(before)
	}
	return err
}

// updateDataset may hide a column, by having it read what a hidden one does.
func (v *draft) updateDataset(change *catalogpb.UpdateDataset) error {
	before := v.Dataset(change.Dataset)
	err := v.alterDataset(change.Dataset, func(d *Dataset) error { return d.update(v.Version, change) })
	if err == nil && before.Rules != nil {
		v.noteWithdrawals(before)
	}
	return err
}

// noteWithdrawals raises the standing of each user who could query more of a dataset before this version.
func (v *draft) noteWithdrawals(before *Dataset) {
	v.users = slices.Clone(v.users)
	for _, user := range v.users {
		if v.losesAny(user, before, user) {
			v.changeAccess(*user, []*Dataset{before})
		}
	}
}

func byPart(a, b Rule) int {
	return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Column, b.Column))
}

func (v *access) checkRule(dataset *schema.Dataset, rule Rule) error {
	switch table := dataset.Table(rule.Table); {
	case rule.Everyone && len(rule.Users)+len(rule.Groups) > 0:
		return refuse(CodeInvalid, "a rule is for everyone, or for some users and groups, and not for both")
	case rule.Table != "" && table == nil && !dataset.IsPublicTable(rule.Table):
		return refuse(CodeInvalid, "%s has no table or lookup %.80q", dataset.Name, rule.Table)
	case rule.Column != "" && table == nil:
		return refuse(CodeInvalid, "name the table that has the column; a lookup can be restricted only as a whole")
	case rule.Column != "" && table.Index(rule.Column) < 0:
		return refuse(CodeInvalid, "%s declares no column %.80q; its patient and its day can be restricted only with the whole table", table.Name, rule.Column)
	}
	// A name that nobody has yet could be taken by whoever signs on with it first.
	for _, name := range rule.Users {
		if v.UserNamed(name) == nil {
			return unknownUser(name)
		}
	}
	return checkGroups(rule.Groups)
}
