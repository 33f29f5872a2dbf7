package simulation

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"ration/internal/budget"
	"ration/internal/catalog"
	"ration/internal/catalog/catalogpb"
	"ration/internal/day"
	"ration/internal/ledger/internal/pb"
	"ration/internal/privacy"
	"ration/internal/schema"
)

const (
	datasetID   = 1
	datasetName = "visits"
	blockCap    = 1_000_000
	analysts    = 4
	lastUser    = 1 + analysts // the operator is the first
	stepSeconds = 3            // between steps of unlocking
)

// catalogLog stands in for the catalog's Raft group: a change commits at once, and
// each node learns of it in its own time. The views are the production ones.
type catalogLog struct {
	*simulator
	cluster *cluster

	views          []*catalog.View // views[i] has version i+1
	users          []*analyst
	shippedCatalog *shippedCatalog // makes the views, in a run that restores the catalog
	// twins counts the loads that some nodes have seen in place of the true ones.
	twins int
	days  int32 // how many can ever be loaded, numbered from 0
	// release is that of the nodes. All run this program's code, so the one before it only closes the new gates.
	release catalog.Release
}

type analyst struct {
	id     uint32
	name   string
	tokens []*token // oldest first
}

type token struct {
	text    string
	analyst *analyst
	// revokedAt is the version that revoked it, or 0. It is void once a command
	// that revokes it has been confirmed.
	revokedAt uint64
	void      bool
}

func (c *catalogLog) latest() *catalog.View     { return c.views[len(c.views)-1] }
func (c *catalogLog) dataset() *catalog.Dataset { return c.latest().DatasetByID(datasetID) }
func (c *catalogLog) newestDay() int32          { return int32(c.dataset().Newest) }

// foundCatalog makes the analysts and the dataset, and loads most of its days.
func (w *world) foundCatalog() {
	w.release = cmp.Or(w.release, catalog.ThisRelease)
	w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_Found{Found: &catalogpb.Found{
		Shards: uint32(w.shards), Replicas: uint32(w.replicas), Arrange: w.arrangement(0),
		Admin: &catalogpb.AddUser{Name: "admin", Roles: uint32(catalog.Operator), Token: storedToken("admin")},
	}}})
	for i := range analysts {
		user := &analyst{name: fmt.Sprint("analyst", i)}
		added := &catalogpb.AddUser{Name: user.name, Roles: uint32(catalog.Analyst), Token: user.newToken()}
		w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_AddUser{AddUser: added}})
		user.id = w.latest().UserNamed(user.name).ID
		w.users = append(w.users, user)
	}
	settings := &budget.Settings{
		Policy:    pick(w.random, budget.PolicyFair, budget.PolicyFair, budget.PolicyFair, budget.PolicyDPFT),
		Parameter: 3, Immediate: w.chance(0.4), HorizonDays: pick[uint32](w.random, 3, 30, 200),
		DaySeconds: stepSeconds * budget.StepsPerDay, Sharing: w.sharing,
	}
	schemaJSON, err := json.Marshal(schema.Schema{Name: datasetName, Cap: privacy.Cap{Rho: blockCap}, Unit: w.unit()})
	if err != nil {
		failf("encoding the schema: %v", err)
	}
	created := &catalogpb.CreateDataset{SchemaJson: schemaJSON, Settings: pb.EncodeOrdered(settings)}
	version := w.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CreateDataset{CreateDataset: created}})
	w.model.noteSettings(version, settings)
	// Sometimes the last run is still to be begun, on a shard that has no days yet.
	w.commitLoad(0, max(day.RunDays/2, w.days-1-pick[int32](w.random, 0, 10, day.RunDays+1)), false)
	for _, n := range w.nodes {
		n.view = w.latest()
	}
}

// upgrade opens this release's gates, if the cluster was founded by the one before.
func (c *catalogLog) upgrade() {
	if c.release == catalog.ThisRelease {
		return
	}
	c.count("confirmed: upgrade")
	c.release = catalog.ThisRelease
	change := &catalogpb.RaiseRelease{Release: uint32(c.release), BaseVersion: c.latest().Arranged}
	c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_RaiseRelease{RaiseRelease: change}})
}

func (a *analyst) newToken() *catalogpb.Token {
	issued := &token{text: fmt.Sprint(a.name, "-", len(a.tokens)), analyst: a}
	a.tokens = append(a.tokens, issued)
	return storedToken(issued.text)
}

func storedToken(text string) *catalogpb.Token {
	hash := sha256.Sum256([]byte(text))
	return &catalogpb.Token{Hash: hash[:]}
}

func (c *catalogLog) commitLoad(first, last int32, appends bool) (version uint64) {
	load := &catalogpb.CommitLoad{Dataset: datasetName, LoadId: c.drawID(), FirstDay: first, LastDay: last, Appends: appends}
	version = c.commit(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: load}})
	c.cluster.model.noteLoad(version, first, last, appends)
	return version
}

// arrangement describes the nodes and the placement as they now are.
func (c *cluster) arrangement(baseVersion uint64) *catalogpb.Arrange {
	arranged := &catalogpb.Arrange{BaseVersion: baseVersion, Placement: []*catalogpb.Members{catalog.Group: {}}}
	for _, n := range c.nodes {
		state := catalog.Active
		if n.spare || n.drained {
			state = catalog.Draining
		}
		arranged.Nodes = append(arranged.Nodes, &catalogpb.Node{Id: uint32(n.id), State: uint32(state)})
	}
	for shard := range c.shards {
		members := &catalogpb.Members{}
		for _, id := range c.placement[groupOf(shard)] {
			members.Nodes = append(members.Nodes, uint32(id))
		}
		arranged.Placement = append(arranged.Placement, members)
	}
	return arranged
}

// commit makes a change, and lets it spread.
func (c *catalogLog) commit(entry *catalogpb.Entry) (version uint64) {
	previous := &catalog.View{}
	if len(c.views) > 0 {
		previous = c.latest()
	}
	entry.Release = uint32(c.release)
	apply := previous.Apply
	if c.shippedCatalog != nil {
		apply = c.shippedCatalog.apply
	}
	view, err := apply(entry)
	if err != nil {
		failf("the catalog refuses %v: %v", entry, err)
	}
	c.logf("catalog version %d: %v", view.Version, entry)
	c.views = append(c.views, view)
	slowest := pick(c.random, 10*time.Millisecond, 2*time.Second)
	for _, n := range c.cluster.nodes {
		c.after(c.between(0, slowest), func() { n.learn(view) })
	}
	return view.Version
}

// learn gives the node a view, unless it is cut off from the catalog or has a later one.
func (n *node) learn(view *catalog.View) {
	if n.catalogCuts > 0 || view.Version <= n.view.Version {
		return
	}
	n.view = view
	n.learnPlacement(n.placement) // a restore gives it to another group
	if n.process != nil {
		n.process.client.ArrangeRelays(view, view.Placement)
	}
}

// forgetCatalog leaves a harmed node with any earlier view, until it has caught up.
func (n *node) forgetCatalog() {
	n.view = pick(n.random, n.views[:n.view.Version]...)
	n.after(n.between(0, 2*time.Second), func() { n.learn(n.latest()) })
}

// cutCatalog keeps changes from a node and from some others, though they reach their shards.
func (m *nemesis) cutCatalog(victim *node) {
	for _, n := range m.cluster.nodes {
		if n != victim && m.chance(0.5) {
			continue
		}
		n.catalogCuts++
		m.undoLater(func() {
			n.catalogCuts--
			n.learn(m.catalogLog.latest())
		})
	}
}

// plotTwinLoad gives one version to two loads, as a catalog does that has been rolled back. For
// a while some nodes believe in the one that is lost, and analysts ask about its days.
func (w *world) plotTwinLoad(victim *node) {
	before, last := w.latest(), w.newestDay()
	lost := &catalogpb.CommitLoad{Dataset: datasetName, LoadId: w.drawID(), FirstDay: last, LastDay: last}
	twin, err := before.Apply(&catalogpb.Entry{Change: &catalogpb.Entry_CommitLoad{CommitLoad: lost}})
	if err != nil {
		failf("the catalog refuses %v: %v", lost, err)
	}
	// A view shares its lists with the next, so each twin needs its own.
	twin.DatasetByID(datasetID).Unshare()
	w.twins++
	w.load(last, last)
	for _, n := range w.nodes {
		if n != victim && w.chance(0.5) {
			continue
		}
		n.view = twin
		n.catalogCuts++
		w.undoLater(func() {
			n.catalogCuts--
			n.view = w.latest()
		})
	}
	for range 4 {
		w.undoAfter(w.between(0, time.Second), func() { w.submit(w.newJob(w.newID(), last, last)) })
	}
}
