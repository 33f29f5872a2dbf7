package access

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"ration/client"
	"ration/internal/catalog"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

// notReplayed has the routes, besides those for GET, that need no replay here.
var notReplayed = map[string]string{
	"quoteJob": "it changes nothing", "dryRunJob": "it changes nothing", "finishSignOn": "it changes nothing", "compileAtlas": "it changes nothing",
	"raiseReplicas":         "it takes more nodes: see TestALateRequestRaisesNoReplicasOnceTheNodesHaveChanged",
	"reclaimDays":           "it removes no row, and checks on arrival that no job has read the days",
	"payForLanes":           "a dataset pays once, and one that is created later has nothing to pay",
	"uploadVocabularyPiece": "a piece is named by its hash, and no schema names it yet",
	"spreadVocabulary":      "it only makes copies of such pieces",
	"restartShard":          "it takes lost disks: see TestALateRequestGivesUpNoSecondLoss",
	"abandonStrandedJobs":   "it takes lost rows: see TestALateRequestGivesUpNoSecondLoss",
	"acknowledgeRollbacks":  "it takes a loss: see TestALateAcknowledgementHidesNoSecondLoss",
}

// A delayer is a proxy that keeps a copy of each request that may change something.
type delayer struct {
	*clinic
	url    string
	node   http.Handler
	routes []string

	mutex  sync.Mutex
	held   string // a route whose requests do not reach the node for now
	copies []lateCopy
}

type lateCopy struct {
	route   string
	request *http.Request
}

func newDelayer(c *clinic) *delayer {
	node, err := url.Parse(c.Node(1).URL)
	must(c.t, err)
	d, mux := &delayer{clinic: c, node: httputil.NewSingleHostReverseProxy(node)}, http.NewServeMux()
	var table struct {
		Paths map[string]map[string]struct{ OperationID string }
	}
	_, document := c.send(c.AdminToken, "GET /v1/openapi.json", nil)
	must(c.t, json.Unmarshal([]byte(document), &table))
	for path, methods := range table.Paths {
		for method, route := range methods {
			if method != "get" {
				d.routes = append(d.routes, route.OperationID)
				mux.HandleFunc(strings.ToUpper(method)+" "+path, func(w http.ResponseWriter, r *http.Request) { d.pass(route.OperationID, w, r) })
			}
		}
	}
	mux.Handle("/", d.node)
	server := httptest.NewServer(mux)
	c.t.Cleanup(server.Close)
	d.url = server.URL
	return d
}

func (d *delayer) pass(route string, w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
	late := r.Clone(d.t.Context())
	r.Body, late.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	d.mutex.Lock()
	isHeld := route == d.held
	d.copies = append(d.copies, lateCopy{route, late})
	d.mutex.Unlock()
	if isHeld {
		http.Error(w, `{"state": "refused", "reason": {"code": "held", "message": "the proxy holds this request"}}`, http.StatusBadRequest)
		return
	}
	d.node.ServeHTTP(w, r)
}

func (d *delayer) hold(route string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.held = route
}

func (d *delayer) run(held string, args []string) ([]byte, error) {
	d.hold(held)
	command := d.Command(slices.Concat(args, []string{"--url", d.url, "--retry-for", clustertest.Patience.String()})...)
	return command.CombinedOutput()
}

// repeated runs a command whose requests will arrive again.
func (d *delayer) repeated(args ...string) {
	d.t.Helper()
	if output, err := d.run("", args); err != nil {
		d.t.Fatalf("%s: %s", args, output)
	}
}

// overtaken first runs it with a route's request held back, as for somebody who gives up and tries again.
func (d *delayer) overtaken(route string, args ...string) {
	d.t.Helper()
	if output, err := d.run(route, args); err == nil {
		d.t.Fatalf("%s needs no %s: %s", args, route, output)
	}
	d.repeated(args...)
}

// renewTwice gives the node a certificate that it will not use, with a first request that is held back.
func (d *delayer) renewTwice() {
	issuer := httptest.NewTLSServer(nil)
	defer issuer.Close()
	through, err := client.New(client.Config{URLs: []string{d.url}, Token: d.AdminToken, RetryFor: clustertest.Patience})
	must(d.t, err)
	defer through.Close()
	for _, held := range []string{"renewCertificate", ""} {
		d.hold(held)
		err = through.RenewCertificate(d.t.Context(), 1, client.Renewal{Certificate: issuer.Certificate().Raw, Authority: issuer.Certificate().Raw})
	}
	must(d.t, err)
}

// changes lists the charges, and what people have changed in the catalog.
func (d *delayer) changes() (lines []string) {
	var export strings.Builder
	must(d.t, d.Admin.ExportAudit(d.t.Context(), "clinic", &export))
	for line := range strings.Lines(export.String()) {
		if strings.Contains(line, `"actor":`) && !strings.Contains(line, `"actor":"`+catalog.ClusterActor) || strings.Contains(line, `"type":"charge"`) {
			lines = append(lines, line)
		}
	}
	return lines
}

// holdAndSettle has a source's token send two loads that are held. One is accepted, and the other dismissed.
func (d *delayer) holdAndSettle(load func(dataset, rows string) []string) {
	d.Run("source", "declare", "trial", "east", "--ids", "shared")
	feed, err := d.Admin.AddUser(d.t.Context(), client.NewUser{Name: "east", Roles: []string{"source"}, Dataset: "trial", Source: "east"})
	must(d.t, err)
	for _, rows := range []string{"5,2024-01-01,F,secret1\n", "", ""} {
		command := d.Command(slices.DeleteFunc(load("trial", rows), func(word string) bool { return word == "--allow-fewer" })...)
		command.Env = append(command.Env, "RATION_TOKEN="+feed.Token)
		must(d.t, command.Run())
	}
	held, err := d.Admin.HeldLoads(d.t.Context(), "trial")
	must(d.t, err)
	d.overtaken("dismissHeldLoad", "source", "dismiss", "trial", fmt.Sprint(held[0].Number))
	d.overtaken("acceptHeldLoad", "source", "accept", "trial", fmt.Sprint(held[1].Number), "--allow-fewer")
}

func TestNoRouteUndoesAnythingIfItsRequestsArriveLate(t *testing.T) {
	t.Parallel()
	d, provider := newDelayer(start(t, clustertest.Options{Nodes: 1})), oidctest.Start(t)
	words := strings.Fields
	onToday := words("--from 2024-01-01 --to 2024-01-01")

	d.overtaken("addUser", words("user add ada --role analyst")...)
	d.overtaken("revokeTokens", words("user revoke ada")...)
	d.overtaken("addToken", words("user token ada")...)
	d.overtaken("changeUser", words("user set ada --role analyst,steward")...)
	d.overtaken("setSignOn", "user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "operator=it")
	d.overtaken("setAccess", words("dataset access clinic --user admin --user ada")...)
	d.overtaken("changePolicy", words("dataset policy clinic --limit ada=5")...)
	d.overtaken("changeSharing", words("dataset shared-tables clinic --percent 50")...)
	d.overtaken("expectSources", words("source expect clinic north --table labs_secret")...)
	d.overtaken("declareIDs", words("source declare clinic west --ids own")...)
	project := func(name string) []string {
		return slices.Concat(words("project create "+name+" --dataset clinic --part 0.1 --members admin --approval IRB --ends 1d"), onToday)
	}
	d.Run(project("lasting")...)
	d.overtaken("changeMembers", words("project members lasting --add ada")...)
	d.overtaken("createProject", project("brief")...)
	d.overtaken("endProject", words("project end brief")...)
	for _, opposite := range []string{
		"user token ada --replace", "user set ada --role analyst", "user sign-on --off", "dataset access clinic --user admin",
		"dataset policy clinic --limit ada=0", "dataset shared-tables clinic --percent 0", "source expect clinic north --table labs_secret --never",
		"source declare clinic west --ids shared", "project members lasting --remove ada",
	} {
		d.Run(words(opposite)...)
	}

	// All of these come to mean another dataset of the same name.
	trial := strings.Replace(clinicSchema, "clinic", "trial", 1)
	first, second := d.write("first.yaml", trial), d.write("second.yaml", strings.Replace(trial, "[F, M]", "[F, M, X]", 1))
	load := func(dataset, rows string) []string {
		file := d.write("rows.csv", "patient,day,sex,diagnosis_secret\n"+rows)
		return slices.Concat([]string{"load", dataset, file, "--table", "visits", "--allow-fewer"}, onToday)
	}
	const third, fourth = "3,2024-01-01,F,secret1\n", "4,2024-01-01,M,secret1\n"
	d.overtaken("createDataset", "dataset", "create", first)
	d.overtaken("updateDataset", "dataset", "update", second)
	d.overtaken("commitLoad", load("trial", third)...)
	d.overtaken("unlockEarly", slices.Concat(words("dataset unlock trial --fraction 1"), onToday)...)
	d.overtaken("erasePatients", "erase", "trial", "--patients", d.write("erased.csv", "patient\n4\n"))
	d.overtaken("retireDays", words("dataset retire trial --through 2024-01-01 --yes")...)
	d.overtaken("deleteDataset", words("dataset delete trial --yes")...)
	d.Run("dataset", "create", first)
	d.Run(load("trial", fourth)...)

	d.repeated(append(load("clinic", third), "--dry-run")...)
	d.overtaken("commitLoad", load("clinic", third)...)
	d.Run(load("clinic", fourth)...)
	d.holdAndSettle(load)
	query := func(id, rho string) []string {
		return slices.Concat([]string{"query", "SELECT COUNT(*) FROM clinic.visits", "--rho", rho, "--id", id}, onToday)
	}
	d.overtaken("submitJob", query("paid", "1")...)
	_, _ = d.run("submitJob", query("cancelled", "2")) // it fails
	d.overtaken("cancelJob", words("jobs cancel cancelled")...)

	d.repeated(words("cluster rotate-key")...)
	d.Run(words("cluster rotate-key")...)
	d.overtaken("declineVault", words("vault decline")...)
	store := "file://" + t.TempDir()
	d.overtaken("attachVault", "vault", "attach", store, "--dir", d.Dir, "--allowance", "unlocked")
	d.overtaken("setAllowance", words("vault allowance 0.5")...)
	d.Run(words("vault allowance none")...)
	d.overtaken("rebuildVault", words("vault rebuild --lost --on-own-disk")...)
	d.overtaken("setVaultStores", "vault", "stores", store, "file://"+t.TempDir(), "file://"+t.TempDir(), "--dir", d.Dir)
	d.renewTwice()
	d.overtaken("addNode", "cluster", "add", "--dir", d.Dir)
	d.Run("cluster", "add", "--dir", d.Dir)
	d.overtaken("setNodeState", words("cluster drain 3")...)
	d.Run(words("cluster resume 3")...)

	d.mutex.Lock()
	defer d.mutex.Unlock()
	before := d.changes()
	for _, late := range d.copies {
		untilAvailable(t, http.StatusServiceUnavailable, func() (int, string) { return d.deliver(late.request) })
		if after := d.changes(); len(after) != len(before) {
			t.Errorf("a late %s has added %s", late.route, slices.DeleteFunc(slices.Clone(after), func(line string) bool { return slices.Contains(before, line) }))
			before = after
		}
	}
	for _, route := range d.routes {
		if notReplayed[route] == "" && !slices.ContainsFunc(d.copies, func(late lateCopy) bool { return late.route == route }) {
			t.Errorf("no late %s was sent", route)
		}
	}
}

func TestALateRequestRaisesNoReplicasOnceTheNodesHaveChanged(t *testing.T) {
	t.Parallel()
	d := newDelayer(start(t, clustertest.Options{Nodes: 3, Replicas: 1}))
	if said, err := d.run("raiseReplicas", strings.Fields("cluster replicas 3")); err == nil || len(d.copies) != 1 {
		t.Fatalf("the command sent %d changes, and said %s", len(d.copies), said)
	}
	d.Run("cluster", "drain", "3")
	d.Run("cluster", "resume", "3")
	d.AwaitHealthy()
	untilAvailable(t, http.StatusServiceUnavailable, func() (int, string) { return d.deliver(d.copies[0].request) })
	if replicas := d.AwaitHealthy().Replicas; replicas != 1 {
		t.Errorf("there are %d replicas", replicas)
	}
}

func (d *delayer) deliver(late *http.Request) (status int, shown string) {
	body, _ := io.ReadAll(late.Body) // it is in memory
	request, reply := late.Clone(late.Context()), httptest.NewRecorder()
	request.Body, late.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
	d.node.ServeHTTP(reply, request)
	return reply.Code, reply.Body.String()
}
