package catalog

import (
	"context"
	"math"
	"strconv"
	"strings"

	"ration/internal/catalog/catalogpb"
)

// Vault describes the store outside the cluster. A cluster has at most one, for good.
type Vault struct {
	// URLs has one store, or three. They hold no secret.
	URLs []string
	// Replaced has the version that last changed each URL, or 0.
	Replaced [3]uint64
	ID       string // from the vault's label
	// Attached is the version that attached it, and AllowanceVersion the one that last set Allowance.
	Attached, AllowanceVersion uint64
	Allowance                  Allowance
	// HasOldDefault is true while Allowance is what a release before 0.5.0 gave when none was chosen.
	HasOldDefault bool
	// Backfilling is true until the rows and answers from before the version BackfillStarted are in the vault.
	Backfilling     bool
	BackfillStarted uint64
}

// Allowance says how much of a day's cap may be spent while the vault is out of reach, which is
// also what a restore writes off. The zero value is all that is unlocked.
type Allowance struct {
	// Limited allows only PartsPerMillion of the cap, which may be none, above what is spent.
	Limited         bool
	PartsPerMillion uint32
}

var errAllowance = refuse(CodeInvalid, `an allowance is "none", "unlocked", or a fraction of a day's cap from 0 to 1, such as 0.05`)

// NoAllowance is the default, under which nothing is spent that the vault does not know of.
var NoAllowance = Allowance{Limited: true}

// ParseAllowance reads "none", "unlocked" or a fraction, to the nearest millionth. No text, like "default", is NoAllowance.
func ParseAllowance(text string) (Allowance, error) {
	switch text {
	case "", "default", "none":
		return NoAllowance, nil
	case "unlocked":
		return Allowance{}, nil
	}
	if fraction, err := strconv.ParseFloat(text, 64); err == nil && fraction >= 0 && fraction <= 1 {
		return Allowance{true, uint32(math.Round(fraction * wholeCap))}, nil
	}
	return Allowance{}, errAllowance
}

func (a Allowance) String() string {
	switch {
	case !a.Limited:
		return "unlocked"
	case a.PartsPerMillion == 0:
		return "none"
	}
	return strconv.FormatFloat(float64(a.PartsPerMillion)/wholeCap, 'f', -1, 64)
}

func (a Allowance) encode() *catalogpb.Allowance {
	return &catalogpb.Allowance{Limited: a.Limited, PartsPerMillion: a.PartsPerMillion}
}

func decodeAllowance(a *catalogpb.Allowance) Allowance {
	return Allowance{a.GetLimited(), a.GetPartsPerMillion()}
}

// Attachment returns the change that attaches a vault, for Catalog.AttachVault or a founding entry.
func Attachment(url, id string, allowance Allowance, otherURLs ...string) *catalogpb.AttachVault {
	return &catalogpb.AttachVault{Url: url, OtherUrls: otherURLs, Id: id, Allowance: allowance.encode()}
}

// CheckAttach returns the reason why no vault can be attached, or nil.
func (v *View) CheckAttach() error {
	if v.Vault != nil {
		return refuse(CodeVaultExists, "the cluster already has the vault %s, and keeps it for good", strings.Join(v.Vault.URLs, " and "))
	}
	return nil
}

// AttachVault records a vault that the caller has probed and labelled.
func (c *Catalog) AttachVault(ctx context.Context, actor string, change *catalogpb.AttachVault) error {
	if err := c.View().CheckAttach(); err != nil {
		return err
	}
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_AttachVault{AttachVault: change}}
	return c.order(Setting(ctx, subjectOf(entry)), actor, entry)
}

// DeclineVault records that the cluster is meant to have no vault. One can still be attached later.
func DeclineVault(ctx context.Context, c *Catalog, actor string) error {
	entry := &catalogpb.Entry{Change: &catalogpb.Entry_DeclineVault{DeclineVault: new(catalogpb.DeclineVault)}}
	return c.order(Setting(ctx, subjectOf(entry)), actor, entry)
}

func (v *draft) declineVault() error {
	v.DeclinesVault = true
	return v.CheckAttach()
}

// AwaitsChoiceOfVault reports whether a cluster on separate machines has neither attached a vault nor declined one.
// Only "ration up" founds a cluster without TLS, and its one machine would be lost with any vault on it.
func (v *View) AwaitsChoiceOfVault() bool {
	return v.Vault == nil && !v.DeclinesVault && strings.HasPrefix(v.Nodes[0].URL, "https://")
}

// ErrNoVault refuses what needs a vault.
var ErrNoVault = refuse(CodeNoVault, `the cluster has no vault: an operator can attach one with "ration vault attach"`)

// SetAllowance replaces the vault's allowance, and returns the version that did.
func (c *Catalog) SetAllowance(ctx context.Context, actor string, allowance Allowance) (version uint64, err error) {
	view := c.View()
	if view.Vault == nil {
		return 0, ErrNoVault
	}
	return c.obey(ctx, actor, view, &catalogpb.Entry{Change: &catalogpb.Entry_SetAllowance{SetAllowance: allowance.encode()}})
}

func (v *draft) attachVault(change *catalogpb.AttachVault, proposedBy Release) error {
	if err := v.CheckAttach(); err != nil {
		return err
	}
	v.Vault = &Vault{URLs: append([]string{change.Url}, change.OtherUrls...), ID: change.Id, Attached: v.Version, Backfilling: v.lastLoad != 0, BackfillStarted: v.Version}
	v.DeclinesVault = false
	err := v.setAllowance(change.Allowance)
	v.Vault.HasOldDefault = !v.Vault.Allowance.Limited && proposedBy < Release050
	return err
}

// DropOldDefault sets NoAllowance once every node is upgraded, unless a steward has chosen an allowance.
func (c *Catalog) DropOldDefault(ctx context.Context, view *View) error {
	if view.Vault == nil || !view.Vault.HasOldDefault || !view.Allows(Release050) {
		return nil
	}
	_, err := c.obey(ctx, ClusterActor, view, &catalogpb.Entry{Change: &catalogpb.Entry_SetAllowance{SetAllowance: NoAllowance.encode()}})
	return err
}

func (v *draft) setAllowance(change *catalogpb.Allowance) error {
	switch {
	case v.Vault == nil:
		return ErrNoVault
	case change.GetPartsPerMillion() > wholeCap:
		return errAllowance
	}
	v.alterVault(func(vault *Vault) {
		vault.Allowance, vault.AllowanceVersion, vault.HasOldDefault = decodeAllowance(change), v.Version, false
	})
	return nil
}

// alterVault replaces the Vault, if there is one, with an altered copy.
func (v *draft) alterVault(alter func(*Vault)) {
	if v.Vault != nil {
		v.Vault = new(*v.Vault)
		alter(v.Vault)
	}
}

// StartBackfill has all stored rows and answers copied to a vault that has lost them.
func (c *Catalog) StartBackfill(ctx context.Context, actor string) error {
	return c.commitBackfill(ctx, actor, 0)
}

// EndBackfill ends Vault.Backfilling, unless another backfill has started since this one.
func (c *Catalog) EndBackfill(ctx context.Context, started uint64) error {
	return c.commitBackfill(ctx, ClusterActor, started)
}

func (c *Catalog) commitBackfill(ctx context.Context, actor string, ended uint64) error {
	_, err := c.obey(ctx, actor, c.View(), &catalogpb.Entry{Change: &catalogpb.Entry_Backfill{Backfill: &catalogpb.Backfill{Ended: ended}}})
	return err
}

func (v *draft) noteBackfill(change *catalogpb.Backfill) {
	v.alterVault(func(vault *Vault) {
		switch change.Ended {
		case 0:
			vault.Backfilling, vault.BackfillStarted = true, v.Version
		case vault.BackfillStarted:
			vault.Backfilling = false
		}
	})
}
