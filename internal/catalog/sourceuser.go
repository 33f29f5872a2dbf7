package catalog

import (
	"context"
	"time"

	"ration/internal/catalog/catalogpb"
)

// An OwnSource is the one source that a user with the role Source may load as.
type OwnSource struct{ Dataset, Name string }

// AddSourceUser is AddUser for somebody who may load one source of one dataset, and do nothing else.
func (c *Catalog) AddSourceUser(ctx context.Context, actor, name, dataset, source, token string, expires time.Time) error {
	return c.addUser(ctx, actor, &catalogpb.AddUser{Name: name, Roles: uint32(Source), Token: storedToken(token, expires), Dataset: dataset, Source: source})
}

func (v *View) checkOwnSource(change *catalogpb.AddUser) error {
	switch roles := Roles(change.Roles); {
	case !roles.Has(Source) || change.Token == nil: // a user of a lost history has no token, and no source
		return nil
	case roles != Source || change.Source == "":
		return refuse(CodeInvalid, "the role source needs --dataset and --source, and goes with no other role")
	case v.Dataset(change.Dataset) == nil:
		return unknownDataset(change.Dataset)
	}
	return CheckSourceName(change.Source)
}
