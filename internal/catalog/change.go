package catalog

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/apitypes"
	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
)

const (
	resendInterval = 200 * time.Millisecond
	decideTimeout  = 4 * time.Second // many elections, and well within a client's wait for one reply
)

// Found returns the first entry of a new cluster's catalog, and the token of
// its first user, "admin", who has every role. Node IDs count from 1.
func Found(nodes []Node, shards, replicas int) (founding *catalogpb.Entry, adminToken string, err error) {
	arrangement, err := (&View{Members: Members{Shards: shards, Replicas: replicas}}).arrangement(nodes)
	if err != nil {
		return nil, "", err
	}
	adminToken = apitypes.NewTokenText()
	return &catalogpb.Entry{
		Version: 1, Release: uint32(ThisRelease), Actor: "admin", UnixMillis: time.Now().UnixMilli(),
		Change: &catalogpb.Entry_Found{Found: &catalogpb.Found{
			Shards: uint32(shards), Replicas: uint32(replicas), Arrange: arrangement,
			Admin: &catalogpb.AddUser{Name: "admin", Roles: uint32(AllRoles), Token: storedToken(adminToken, time.Time{})},
		}},
	}, adminToken, nil
}

// AddUser creates a user with a token from apitypes.NewTokenText. A zero expiry is never.
func (c *Catalog) AddUser(ctx context.Context, actor, name string, roles Roles, token string, expires time.Time) error {
	return c.addUser(ctx, actor, &catalogpb.AddUser{Name: name, Roles: uint32(roles), Token: storedToken(token, expires)})
}

func (c *Catalog) addUser(ctx context.Context, actor string, change *catalogpb.AddUser) error {
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: change}}
	_, err := c.commit(ctx, actor, entry)
	return c.unlessRepeated(ctx, err, entry, change.Name, func(user *User) bool {
		return user.Roles == Roles(change.Roles) && user.Source.Dataset == change.Dataset && user.Source.Name == change.Source && user.holds(change.Token)
	})
}

// AddToken gives a user another token. With replace, it revokes their others.
func (c *Catalog) AddToken(ctx context.Context, actor, user, token string, expires time.Time, replace bool) error {
	return c.addToken(ctx, actor, &catalogpb.AddToken{User: user, Token: storedToken(token, expires), Replace: replace})
}

// RecoverAdmin gives the first user a token that never expires, by its SHA-256.
func (c *Catalog) RecoverAdmin(ctx context.Context, hash []byte) error {
	change := &catalogpb.AddToken{User: c.View().User(1).Name, Token: &catalogpb.Token{Hash: hash}}
	return c.addToken(ctx, fmt.Sprintf("(node %d)", c.config.Self), change)
}

func (c *Catalog) addToken(ctx context.Context, actor string, change *catalogpb.AddToken) error {
	entry := &catalogpb.Entry{Id: change.Token.Hash, Change: &catalogpb.Entry_AddToken{AddToken: change}}
	return c.unlessRepeated(ctx, c.order(ctx, actor, entry), entry, change.User, func(user *User) bool {
		return user.holds(change.Token) && (!change.Replace || c.View().replacedAllWith(user, change.Token))
	})
}

// unlessRepeated returns the refusal of a change that issues a token, unless all that it asks
// for is so. That makes the change safe to repeat, and a repeat never claims what is no longer true.
func (c *Catalog) unlessRepeated(ctx context.Context, refusal error, entry *catalogpb.Entry, name string, isSo func(*User) bool) error {
	if !hasCode(refusal, CodeUserExists) && !hasCode(refusal, CodeInvalid) && !hasCode(refusal, CodeGuardNeeded) {
		return refusal
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	view := c.View()
	if user := view.UserNamed(name); user == nil || !isSo(user) {
		return refusal
	}
	c.publish(ctx, entry, view.Version) // the first try may have ended before it could
	if _, guarded := ctx.Value(orderKey{}).(Order); !guarded {
		return nil // a plain request may be the first try itself
	}
	_, err := c.obey(ctx, entry.Actor, view, view.restatementOf(entry))
	return err
}

// RevokeTokens revokes all of a user's tokens.
func (c *Catalog) RevokeTokens(ctx context.Context, actor, user string) error {
	change := &catalogpb.RevokeTokens{User: user}
	return c.order(ctx, actor, &catalogpb.Entry{Change: &catalogpb.Entry_RevokeTokens{RevokeTokens: change}})
}

// CreateDataset creates a dataset. The caller has validated both arguments.
func (c *Catalog) CreateDataset(ctx context.Context, actor string, s *schema.Dataset, settings *budget.Settings) (*Dataset, error) {
	return c.createDataset(ctx, actor, s, settings, &catalogpb.CreateDataset{OnSegments: true, HasShapes: true})
}

// CreateOnBlocks creates a dataset as release 0.3.0 did, for tests of what such a dataset needs.
func (c *Catalog) CreateOnBlocks(ctx context.Context, actor string, s *schema.Dataset, settings *budget.Settings) (*Dataset, error) {
	return c.createDataset(ctx, actor, s, settings, new(catalogpb.CreateDataset))
}

func (c *Catalog) createDataset(ctx context.Context, actor string, s *schema.Dataset, settings *budget.Settings, change *catalogpb.CreateDataset) (*Dataset, error) {
	encoded, err := json.Marshal(s.Pack())
	if err != nil {
		return nil, fmt.Errorf("encoding the schema: %w", err)
	}
	change.SchemaJson, change.HashKey, change.Settings = encoded, make([]byte, 32), encode(settings)
	rand.Read(change.HashKey)
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: change}}
	if err := c.View().checkRoomForSchema(entry, c.config.MostSchemaBytes); err != nil {
		return nil, err
	}
	if err := c.order(ctx, actor, entry); err != nil {
		return nil, err
	}
	return c.View().Dataset(s.Name), nil
}

// Configure alters a dataset's settings. edit gets a copy of the newest ones,
// must leave them valid, and is called again if another edit commits first.
func (c *Catalog) Configure(ctx context.Context, actor, name string, edit func(*budget.Settings) error) (*Dataset, error) {
	err := c.retryConflicts(ctx, func(view *View) error {
		dataset := view.Dataset(name)
		if dataset == nil {
			return unknownDataset(name)
		}
		settings := proto.CloneOf(dataset.Settings)
		if err := edit(settings); err != nil {
			return c.unlessApplied(ctx, view, err)
		}
		change := &catalogpb.Configure{Dataset: name, Settings: encode(settings), BaseVersion: dataset.SettingsVersion}
		_, err := c.obey(ctx, actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_Configure{Configure: change}})
		return err
	})
	if err != nil {
		return nil, err
	}
	return c.View().Dataset(name), nil
}

// UnlockEarly records a steward's order to unlock, and returns its version.
func (c *Catalog) UnlockEarly(ctx context.Context, actor, dataset string, days day.Range, partsPerMillion uint32) (version uint64, err error) {
	change := &catalogpb.UnlockEarly{Dataset: dataset, FirstDay: int32(days.First), LastDay: int32(days.Last), PartsPerMillion: partsPerMillion}
	return c.obey(ctx, actor, c.View(), &catalogpb.Entry{Change: &catalogpb.Entry_UnlockEarly{UnlockEarly: change}})
}

// commit returns once the entry is committed and every reachable node would act on it.
func (c *follower) commit(ctx context.Context, actor string, entry *catalogpb.Entry) (version uint64, err error) {
	if version, err = c.submit(ctx, signed(ctx, actor, entry), decideTimeout); err == nil {
		c.publish(ctx, entry, version)
	}
	return version, err
}

// signed notes in an entry who proposes it, and when.
func signed(ctx context.Context, actor string, entry *catalogpb.Entry) *catalogpb.Entry {
	entry.Actor, entry.UnixMillis, entry.ActorRevokedAt = actor, time.Now().UnixMilli(), revokedAtOf(ctx)
	entry.Release = uint32(ThisRelease)
	return entry
}

// submit has the group decide a proposal, and returns once this node has the version that follows.
func (c *follower) submit(ctx context.Context, entry *catalogpb.Entry, timeout time.Duration) (uint64, error) {
	if err := c.View().checkProposable(entry); err != nil {
		return 0, err
	}
	if entry.Id == nil {
		entry.Id = []byte(rand.Text())
	}
	deciding, cancel := c.withPatience(ctx, timeout)
	defer cancel()

	proposal, err := proto.Marshal(entry)
	if err != nil {
		return 0, refuse(CodeInvalid, "names must be valid UTF-8")
	}
	decisions := make(chan decision, 1)
	c.proposing.Store(decisions, string(entry.Id))
	defer c.proposing.Delete(decisions)
	for deciding.Err() == nil { // the change of a caller who has gone may since have been undone
		if propose := c.propose.Load(); propose != nil {
			(*propose)(proposal)
		}
		select {
		case d := <-decisions:
			if d.Version == 0 {
				return 0, &Error{d.Code, d.Message}
			}
			if c.View().Version < d.Version {
				c.pull(ctx, d.leader)
			}
			if c.View().Version >= d.Version {
				return d.Version, nil
			}
		case <-time.After(resendInterval):
		case <-deciding.Done():
		}
	}
	return 0, refuse(CodeUnavailable, "the catalog has no reachable majority, and the change may or may not be made: see \"ration status\", and check before you repeat it")
}

// withPatience bounds a wait for the group.
func (c *localCopy) withPatience(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if c.config.Patience != nil {
		timeout += c.config.Patience()
	}
	return context.WithTimeout(ctx, timeout)
}

type decision struct {
	*catalogpb.Outcome
	leader transport.NodeID
}

// decided takes the leader's reply to a proposal from this node.
func (c *follower) decided(leader transport.NodeID, payload []byte) {
	outcome := new(catalogpb.Outcome)
	if proto.Unmarshal(payload, outcome) != nil {
		return // the proposal is resent
	}
	for decisions, id := range c.proposing.Range {
		if id == string(outcome.Id) {
			select {
			case decisions.(chan decision) <- decision{outcome, leader}:
			default:
			}
		}
	}
}

// encode marshals a message whose strings are known to be valid UTF-8.
func encode(message proto.Message) []byte {
	data, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return data
}
