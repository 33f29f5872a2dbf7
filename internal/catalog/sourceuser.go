package catalog

import (
	"context"
	"slices"
	"time"

	"ration/internal/catalog/catalogpb"
)

// MostStops is how many of the loads of a source's own user may stop within a day.
const MostStops = 10

// An OwnSource is the one source that a user with the role Source may load as.
type OwnSource struct {
	Dataset, Name string

	stopMillis [MostStops]int64 // when the user's last loads stopped, the oldest first
}

// BarredUntil returns when the user may load again. That is in the past unless MostStops of their loads have stopped within a day.
func (o OwnSource) BarredUntil(now time.Time) time.Time {
	stopped := time.UnixMilli(o.stopMillis[0])
	if stopped.After(now.Add(time.Hour)) { // a wrong clock dated it, and could bar the user for years
		return time.Time{}
	}
	return stopped.Add(24 * time.Hour)
}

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

// NoteStop records that a guard has stopped a load of a source's own user.
func (c *Catalog) NoteStop(ctx context.Context, user string) error {
	_, err := c.commit(ctx, user, &catalogpb.Entry{Change: &catalogpb.Entry_StopLoad{StopLoad: &catalogpb.StopLoad{}}})
	return err
}

func (v *View) noteStop(entry *catalogpb.Entry) error {
	user := v.UserNamed(entry.Actor)
	if user == nil {
		return unknownUser(entry.Actor)
	}
	altered := *user
	copy(altered.Source.stopMillis[:], user.Source.stopMillis[1:])
	altered.Source.stopMillis[MostStops-1] = entry.UnixMillis
	v.users = slices.Clone(v.users)
	v.users[user.ID-1] = &altered
	return nil
}
