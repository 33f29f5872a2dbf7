package catalog

import (
	"encoding/json"
	"regexp"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"ration/internal/budget"
	"ration/internal/catalog/catalogpb"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/shipping"
	"ration/internal/vault"
)

// View is the catalog as of one version. Neither it nor anything that it
// points to ever changes, so it is read without locks.
//
// Copying the whole View for each change would make 10,000 additions
// quadratic. Instead, successive Views share what only grows: slices are
// appended to in place, past the length that older Views see, and userIndex
// gains keys with versions that older Views ignore. That is sound
// because only the newest View of a line is ever extended, and only after the
// change has passed every check.
type View struct {
	Version uint64
	Members
	access
	datasetList
	savedViewList
	projectList

	// Restored is the version at which a group last began a new epoch.
	Restored uint64
	// WindsDown is true once the catalog has been restarted without a vault.
	WindsDown bool
	// Release is the oldest among the nodes.
	Release Release
	// HoldsLoadsFrom is the version that raised it to Release060, or 0 if none had to.
	HoldsLoadsFrom uint64
	// RemovedNodeHasKey is true from a node's removal until the receipt key is rotated.
	RemovedNodeHasKey bool
	// Losses say what is lost for good, until a steward acknowledges them.
	Losses []string
	// AcceptedLoss is the last acknowledged loss that begins with LostAnswers.
	AcceptedLoss string
	Forks        Forks
	// Vault is nil until one is attached.
	Vault *Vault
	// DeclinesVault is true if an operator has chosen to run without a vault, and has attached none since.
	DeclinesVault bool
	// VaultKeys are those that have replaced the vault's first, one after each removal. They are kept even with no vault.
	VaultKeys vault.Ring
	// VaultKeysSet is the version at which VaultKeys last changed, and vaultKeyMade the one at which they last gained a key.
	VaultKeysSet, vaultKeyMade uint64

	// A load and a removal each rest on copies that were counted before it was proposed.
	lastLoad, lastRemoval uint64

	// See IDsSettled. hasForgottenIDs is true once a shard has been restarted without its log.
	idsSettled      uint64
	hasForgottenIDs bool

	rotations []rotation
	epochs    map[replica.GroupID]shipping.Epoch // of the groups that were restored
	renewals  map[transport.NodeID][]*catalogpb.RenewCertificate
}

const maxUserNameBytes = 128

// Many scripts write their vowels as marks, which release 0.2.0 refused.
var (
	userName    = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN._@+-]*$`)
	userName020 = regexp.MustCompile(`^[\pL\pN][\pL\pN._@+-]*$`)
)

// A draft is the View that follows another by one entry, while Apply makes it. Only a draft has methods that change it.
type draft struct{ View }

// Apply returns the View that follows v by one change, or the refusal. It is a
// pure function of the entries so far, since every replica must agree on it.
func (v *View) Apply(entry *catalogpb.Entry) (*View, error) {
	next := draft{*v}
	next.Version++
	release := max(Release020, Release(entry.Release))
	var err error
	switch change := entry.Change.(type) {
	case *catalogpb.Entry_Found:
		err = next.found(change.Found, release)
	case *catalogpb.Entry_AddUser:
		err = next.addUser(change.AddUser, release)
	case *catalogpb.Entry_AddToken:
		err = next.addToken(change.AddToken, release)
	case *catalogpb.Entry_RevokeTokens:
		err = next.revokeTokens(change.RevokeTokens, release)
	case *catalogpb.Entry_SetUser:
		err = next.setUser(change.SetUser)
	case *catalogpb.Entry_SetAccess:
		err = next.setAccess(change.SetAccess, isRepeat(entry) && v.Allows(Release050))
	case *catalogpb.Entry_SetProvider:
		next.setProvider(change.SetProvider)
	case *catalogpb.Entry_SetProviderKeys:
		err = next.setProviderKeys(change.SetProviderKeys)
	case *catalogpb.Entry_CreateDataset:
		err = next.createDataset(change.CreateDataset)
	case *catalogpb.Entry_UpdateDataset:
		err = next.updateDataset(change.UpdateDataset)
	case *catalogpb.Entry_Configure:
		err = next.alterDataset(change.Configure.Dataset, func(d *Dataset) error { return d.configure(next.Version, change.Configure) })
	case *catalogpb.Entry_CommitLoad:
		err = next.commitLoad(entry)
	case *catalogpb.Entry_DeleteDataset:
		err = next.deleteDataset(change.DeleteDataset)
		next.endProjects(time.UnixMilli(entry.UnixMillis), func(p *Project) bool { return next.DatasetByID(p.Dataset).IsDeleted() })
	case *catalogpb.Entry_StopLoad:
		if v.UserNamed(entry.Actor) == nil { // it is only for the record
			err = unknownUser(entry.Actor)
		}
	case *catalogpb.Entry_HoldLoad:
		err = next.holdLoad(entry)
	case *catalogpb.Entry_DismissLoad:
		err = next.alterDataset(change.DismissLoad.Dataset, func(d *Dataset) error { return d.dismissLoad(next.Version, change.DismissLoad) })
	case *catalogpb.Entry_DeclareIds:
		err = next.alterDataset(change.DeclareIds.Dataset, func(d *Dataset) error {
			return d.declareIDs(next.Version, change.DeclareIds, next.Allows(Release070))
		})
	case *catalogpb.Entry_ExpectSources:
		err = next.alterDataset(change.ExpectSources.Dataset, func(d *Dataset) error { return d.expectSources(change.ExpectSources) })
	case *catalogpb.Entry_UnlockEarly:
		err = next.alterDataset(change.UnlockEarly.Dataset, func(d *Dataset) error { return d.unlockEarly(next.Version, change.UnlockEarly) })
	case *catalogpb.Entry_Arrange:
		err = next.arrange(change.Arrange)
	case *catalogpb.Entry_RaiseRelease:
		err = next.raiseRelease(change.RaiseRelease)
	case *catalogpb.Entry_RotateKey:
		next.rotateKey(change.RotateKey)
	case *catalogpb.Entry_RenewCertificate:
		err = next.renewCertificate(change.RenewCertificate)
	case *catalogpb.Entry_Settle:
		if change.Settle.BaseVersion != v.Arranged { // only 0.3.0 proposes these, and refuses them so
			err = errNodesChanged
		}
	case *catalogpb.Entry_ReportLoss:
		next.reportLoss(change.ReportLoss)
	case *catalogpb.Entry_AcknowledgeLosses:
		err = next.acknowledgeLosses(change.AcknowledgeLosses)
	case *catalogpb.Entry_AttachVault:
		err = next.attachVault(change.AttachVault, release)
	case *catalogpb.Entry_Migrate:
		err = next.migrate(change.Migrate)
	case *catalogpb.Entry_Checkpoint:
		err = next.commitCheckpoint(change.Checkpoint)
	case *catalogpb.Entry_Backfill:
		next.noteBackfill(change.Backfill)
	case *catalogpb.Entry_SetVaultStores:
		err = next.setVaultStores(change.SetVaultStores.Urls)
	case *catalogpb.Entry_SetVaultKeys:
		err = next.setVaultKeys(change.SetVaultKeys)
	case *catalogpb.Entry_SetAllowance:
		err = next.setAllowance(change.SetAllowance)
	case *catalogpb.Entry_Restore:
		err = next.restore(change.Restore, time.UnixMilli(entry.UnixMillis))
	case *catalogpb.Entry_DeclineVault:
		err = next.declineVault()
	case *catalogpb.Entry_ChangeViews:
		err = next.changeViews(entry.Id, change.ChangeViews)
	case *catalogpb.Entry_ChangeProject:
		err = next.changeProject(entry)
	case *catalogpb.Entry_SettleIds:
		next.idsSettled = max(v.idsSettled, change.SettleIds.Before)
	case *catalogpb.Entry_Restate:
	default:
		panic("catalog: an entry was applied without asking Release.understands")
	}
	if err != nil {
		return nil, err
	}
	next.noteOrder(entry)
	return &next.View, nil
}

func (v *draft) found(change *catalogpb.Found, release Release) error {
	if v.Version != 1 {
		return refuse(CodeInvalid, "the cluster is already founded")
	}
	v.Shards, v.Replicas, v.userIndex = int(change.Shards), int(change.Replicas), new(sync.Map)
	v.Release, v.DeclinesVault = release, change.DeclinesVault
	if err := v.arrange(change.Arrange); err != nil {
		return err
	}
	if change.Vault != nil {
		if err := v.attachVault(change.Vault, release); err != nil {
			return err
		}
	}
	return v.addUser(change.Admin, release)
}

func (v *draft) addUser(change *catalogpb.AddUser, release Release) error {
	roles, form := Roles(change.Roles), userName
	if release == Release020 {
		form = userName020
	}
	if change.Identity != nil {
		return v.addProvidersUser(change)
	}
	switch {
	case len(change.Name) > maxUserNameBytes || !form.MatchString(change.Name):
		return refuse(CodeInvalid, "a user's name is up to %d bytes of letters, digits and . _ @ + -, and starts with a letter or digit", maxUserNameBytes)
	case roles == 0 || roles&^(AllRoles|Monitor|Source) != 0:
		return refuse(CodeInvalid, "give the user at least one role: analyst, steward, auditor, operator or monitor")
	case v.UserNamed(change.Name) != nil:
		return refuse(CodeUserExists, "there is already a user named %s: issue them a new token, or choose another name", change.Name)
	case v.indexed(decodeToken(change.Token).hash) != nil:
		return errTokenTaken
	}
	if err := v.checkOwnSource(change); err != nil {
		return err
	}
	v.appendUser(&User{Name: change.Name, Roles: roles, Source: OwnSource{Dataset: change.Dataset, Name: change.Source}}, change)
	return nil
}

// appendUser gives a new user the next place.
func (v *draft) appendUser(user *User, change *catalogpb.AddUser) {
	user.ID = v.numberFor(user, change.Number)
	v.users = append(v.users, user)
	v.index(user.Name, user)
	if token := change.Token; token != nil { // a user of a lost history has none
		user.Tokens = []Token{decodeToken(token)}
		v.index(user.Tokens[0].hash, user)
	}
	v.Analysts += user.activeAnalysts()
}

func (v *draft) addToken(change *catalogpb.AddToken, release Release) error {
	user := v.UserNamed(change.User)
	if user == nil {
		return unknownUser(change.User)
	}
	if !user.IsLocal() {
		return refuse(CodeInvalid, `%s gets tokens only from the sign-on provider; after a revocation, "ration user admit" lets them back in`, user.Name)
	}
	tokens := []Token{decodeToken(change.Token)}
	if v.indexed(tokens[0].hash) != nil {
		return errTokenTaken
	}
	if change.Replace && release > Release020 && !tokens[0].isLasting() && v.hasLastLastingToken(user) {
		return errLastLastingToken(user)
	}
	v.index(tokens[0].hash, user)
	if change.Replace {
		v.setTokens(user, tokens, v.Version)
	} else {
		v.setTokens(user, slices.Concat(user.Tokens, tokens), user.RevokedAt)
	}
	return nil
}

func (v *draft) revokeTokens(change *catalogpb.RevokeTokens, release Release) error {
	user := v.UserNamed(change.User)
	if user == nil {
		return unknownUser(change.User)
	}
	if !change.Repeated && v.isLastOperator(user) {
		return refuse(CodeLastOperator, "%s is the last operator with a token: add another operator first, or replace the token instead", user.Name)
	}
	if !change.Repeated && release > Release020 && v.hasLastLastingToken(user) {
		return errLastLastingToken(user)
	}
	v.setTokens(user, nil, v.Version)
	return nil
}

// hasLastLastingToken reports whether a user is the only operator with a token that never
// expires. Without one, time alone could leave nobody who may issue another.
func (v *access) hasLastLastingToken(user *User) bool {
	lasts := func(u *User) bool { return u.isLocalOperator() && slices.ContainsFunc(u.Tokens, Token.isLasting) }
	return lasts(user) && !slices.ContainsFunc(v.users, func(other *User) bool { return other != user && lasts(other) })
}

func errLastLastingToken(user *User) error {
	return refuse(CodeLastOperator, "%s is the last operator with a token that never expires, and without one the cluster could lock "+
		"everybody out: first give another operator such a token, or replace this one with another that never expires", user.Name)
}

func (v *draft) setTokens(user *User, tokens []Token, revokedAt uint64) {
	altered := *user
	altered.Tokens, altered.RevokedAt = tokens, revokedAt
	v.users = slices.Clone(v.users)
	v.users[user.place()-1] = &altered
	v.Analysts += altered.activeAnalysts() - user.activeAnalysts()
}

// activeAnalysts returns what the user adds to View.Analysts.
func (u *User) activeAnalysts() int {
	if u.Roles.Has(Analyst) && len(u.Tokens) > 0 {
		return 1
	}
	return 0
}

func unknownUser(name string) error {
	return refuse(CodeUnknownUser, "there is no user named %q", name)
}

func (v *draft) createDataset(change *catalogpb.CreateDataset) error {
	dataset := &Dataset{ID: uint32(len(v.datasets) + 1), HashKey: change.HashKey, Created: v.Version}
	dataset.Schema, dataset.schemaJSON = new(schema.Dataset), change.SchemaJson
	if err := json.Unmarshal(change.SchemaJson, dataset.Schema); err != nil {
		return refuse(CodeInvalid, "the schema is unreadable: %v", err)
	}
	if v.Dataset(dataset.Schema.Name) != nil {
		return refuse(CodeDatasetExists, "the dataset %s already exists, and cannot be replaced, because that would reset its spend: load into it, or update it", dataset.Schema.Name)
	}
	if err := dataset.configure(v.Version, &catalogpb.Configure{Settings: change.Settings}); err != nil {
		return err
	}
	dataset.shareLists(nil)
	if change.OnSegments {
		dataset.Storage = storageWith(firstBuckets(dataset.Schema, change.HasShapes))
	} else {
		markOnBlocks(dataset.Schema, true)
	}
	if change.HasShapes {
		dataset.ShapesFrom = v.Version
		markReserve(dataset.Schema, true)
	}
	v.datasets = append(v.datasets, dataset)
	return nil
}

// alterDataset replaces a dataset with an altered copy.
func (v *draft) alterDataset(name string, alter func(*Dataset) error) error {
	dataset := v.Dataset(name)
	if dataset == nil {
		return unknownDataset(name)
	}
	altered := *dataset
	v.datasets = slices.Clone(v.datasets)
	v.datasets[dataset.ID-1] = &altered
	return alter(&altered)
}

func unknownDataset(name string) error {
	return refuse(CodeUnknownDataset, "there is no dataset named %q", name)
}

func (d *Dataset) configure(version uint64, change *catalogpb.Configure) error {
	if change.BaseVersion != d.SettingsVersion {
		return refuse(CodeConflict, "somebody changed the settings of %s meanwhile: try again", d.Schema.Name)
	}
	if !d.Settings.Paced() {
		// A shard that never saw the old settings must still get what they unlocked.
		d.EarlyUnlocks = slices.Clip(d.EarlyUnlocks) // the change may yet be refused: see View
		for _, span := range d.Spans() {
			d.EarlyUnlocks = append(d.EarlyUnlocks, EarlyUnlock{version, span.Days, wholeCap})
		}
	}
	d.Settings, d.SettingsVersion = new(budget.Settings), version
	if err := proto.Unmarshal(change.Settings, d.Settings); err != nil {
		return refuse(CodeInvalid, "the settings are unreadable: %v", err)
	}
	d.followChoice(version)
	return nil
}

func (d *Dataset) unlockEarly(version uint64, change *catalogpb.UnlockEarly) error {
	days := day.Range{First: day.Day(change.FirstDay), Last: day.Day(change.LastDay)}
	if days.Len() == 0 || change.PartsPerMillion == 0 || change.PartsPerMillion > wholeCap {
		return refuse(CodeInvalid, "unlock at least one day, by more than none and at most all of its cap")
	}
	if _, missing := d.Version(days); missing != nil {
		return refuse(CodeInvalid, "%s is not loaded: unlock only days that are", *missing)
	}
	d.EarlyUnlocks = append(d.EarlyUnlocks, EarlyUnlock{version, days, change.PartsPerMillion})
	return nil
}
