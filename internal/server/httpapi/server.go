// Package httpapi serves Ration's HTTP API.
//
// Every endpoint is a route, added with Server.handle or handleJSON. The route
// names the roles that may call it, and is the one source for dispatch, for the
// OpenAPI document, and for the test that tries each endpoint with each role.
package httpapi

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/day"
	"ration/internal/schema"
	"ration/internal/server/account"
	"ration/internal/server/door/signon"
	"ration/internal/server/pipeline"
	"ration/internal/server/securitylog"
	"ration/internal/server/upload"
	"ration/internal/store/vocabularystore"
)

// Jobs is the job service. Its errors are *apitypes.Error or *catalog.Error.
type Jobs interface {
	SharedTablesFor(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, hidden schema.Hidden) (apitypes.SharedTables, error)
	Submit(ctx context.Context, user *catalog.User, id string, request apitypes.JobRequest, wait time.Duration) (pipeline.Outcome, error)
	Get(ctx context.Context, user *catalog.User, id string, wait time.Duration) (pipeline.Outcome, error)
	CancelMarked(ctx context.Context, user *catalog.User, id string, mark uint32) (pipeline.Outcome, error)
	Receipt(ctx context.Context, user *catalog.User, id string, home *int) ([]byte, error)
	DryRun(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (pipeline.Outcome, error)
	List(ctx context.Context, user *catalog.User, waitingOn *day.Range, before string, limit int) (apitypes.JobList, error)
	Quote(ctx context.Context, user *catalog.User, request apitypes.JobRequest) (apitypes.Quote, error)
	Price(ctx context.Context, user *catalog.User, id string) (apitypes.Price, error)
	Stranded(ctx context.Context) (apitypes.StrandedJobs, error)
	Abandon(ctx context.Context, steward *catalog.User) (apitypes.StrandedJobs, error)
}

// Accounts reads the ledger, and tells when a change binds. Its errors are as those of Jobs.
type Accounts interface {
	Budget(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (apitypes.Budget, error)
	Usage(ctx context.Context, dataset *catalog.Dataset, days day.Range) (apitypes.Usage, error)
	Slices(ctx context.Context, dataset *catalog.Dataset, days day.Range) (apitypes.SliceBudget, error)
	Holds(ctx context.Context) (apitypes.Holds, error)
	Export(ctx context.Context, dataset *catalog.Dataset, partial bool, w io.Writer) error
	AnsweredJobPage(ctx context.Context, dataset *catalog.Dataset, shard int, after string) (apitypes.AnsweredJobs, error)
	ConfirmDays(ctx context.Context, user *catalog.User, days day.Range) error
	ConfirmToken(ctx context.Context, user *catalog.User) error
	AwaitRevocation(ctx context.Context, user *catalog.User) error
	AwaitAccess(ctx context.Context, version uint64) error
	AwaitMeanings(ctx context.Context, version uint64) error
	AwaitViews(ctx context.Context, version uint64) error
	AwaitRotation(ctx context.Context, version uint64) error
	AwaitSettings(ctx context.Context, dataset *catalog.Dataset) error
	AwaitUnlock(ctx context.Context, days day.Range, version uint64) error
	AwaitLoad(ctx context.Context, dataset *catalog.Dataset, days day.Range, version uint64) error
	PriceOfLanes(ctx context.Context, user *catalog.User, view *catalog.View, dataset *catalog.Dataset) (apitypes.LanesPrice, error)
	FirstRead(ctx context.Context, user *catalog.User, dataset *catalog.Dataset, days day.Range) (*day.Day, error)
	ShippedPin(ctx context.Context, dataset *catalog.Dataset, days day.Range) (uint64, error)
}

// Config holds the parts of a node that the API calls.
type Config struct {
	Admission    *admission.Controller
	Catalog      *catalog.Catalog
	SignOn       *signon.Service // nil gives the server one of its own
	Segments     upload.Store
	Vocabularies *vocabularystore.Store
	LoadQueue    *upload.Queue
	Migrator     Migrator
	Closings     *catalog.Closings
	Jobs         Jobs
	Accounts     Accounts
	Projects     account.Projects
	Cluster      Cluster
	Forwarder    Forwarder        // nil keeps every job on this node
	SecurityLog  *securitylog.Log // nil records nothing
	Nodes        securitylog.Network
	// Console serves the web console's static files, at / and under /console/.
	Console http.Handler
	Logger  *slog.Logger
}

// Server is the API as an http.Handler. It routes, admits and authorizes each request, and is not changed once New has
// returned. The handlers belong to types such as jobRoutes, each of which has only the parts of the node that it uses.
type Server struct {
	Config
	mux     *http.ServeMux
	routes  []route
	openAPI *huma.OpenAPI
}

// New returns a server with every route.
func New(config Config) *Server {
	if config.SignOn == nil {
		config.SignOn = &signon.Service{Catalog: config.Catalog, Logger: config.Logger}
	}
	s := &Server{Config: config, mux: http.NewServeMux(), openAPI: newOpenAPI()}
	jobs := &jobRoutes{jobs: s.Jobs}
	views := &viewRoutes{catalog: s.Catalog, admission: s.Admission}
	datasets := &datasetRoutes{catalog: s.Catalog, segments: s.Segments, vocabularies: s.Vocabularies, jobs: s.Jobs, accounts: s.Accounts}
	policies := &policyRoutes{catalog: s.Catalog, jobs: s.Jobs, accounts: s.Accounts}
	users := &userRoutes{catalog: s.Catalog, signOn: s.SignOn, accounts: s.Accounts}
	audit := &auditRoutes{admission: s.Admission, catalog: s.Catalog, jobs: s.Jobs, accounts: s.Accounts}
	cluster := &clusterRoutes{admission: s.Admission, catalog: s.Catalog, accounts: s.Accounts, cluster: s.Cluster}
	loads := &loadRoutes{
		admission: s.Admission, catalog: s.Catalog, segments: s.Segments, vocabularies: s.Vocabularies,
		loadQueue: s.LoadQueue, migrator: s.Migrator, closings: s.Closings, accounts: s.Accounts,
		steps: loadSteps{counts: map[string]int{}},
	}
	projects := &projectRoutes{catalog: s.Catalog, projects: s.Projects}

	jobs.addJobRoutes(s)
	views.addViewRoutes(s)
	datasets.addDatasetRoutes(s)
	policies.addSharingRoutes(s)
	datasets.addPriceRoutes(s)
	policies.addPolicyRoutes(s)
	projects.addProjectRoutes(s)
	cluster.addCatalogRoute(s)
	users.addUserRoutes(s)
	users.addAccessRoutes(s)
	users.addSignOnRoutes(s)
	cluster.addURLRoutes(s)
	loads.addLoadRoutes(s)
	loads.addVocabularyRoutes(s)
	datasets.addSourceRoutes(s)
	loads.addWithdrawalRoutes(s)
	audit.addAuditRoutes(s)
	addSecurityLogRoute(s)
	cluster.addClusterRoutes(s)
	cluster.addKeyRoutes(s)
	cluster.addVaultRoutes(s)
	cluster.addRestartRoute(s)
	s.addOpenAPIRoute()
	if s.Console != nil {
		console := s.guard(route{roles: public}, func(c *call) error {
			s.Console.ServeHTTP(c.writer, c.request)
			return nil
		})
		s.mux.Handle("GET /{$}", console)
		s.mux.Handle("GET /console/", console)
	}
	s.mux.HandleFunc("/", s.guard(route{roles: catalog.AllRoles}, s.refuseUnknownRoute))
	return s
}

// ServeHTTP answers the paths that ServeMux would tidy by a redirect with no body.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasPrefix(r.URL.EscapedPath(), "//") { // the client's base address ends in a slash
		r = r.Clone(r.Context())
		r.URL.Path, r.URL.RawPath = r.URL.Path[1:], strings.TrimPrefix(r.URL.RawPath, "/")
	}
	if written := r.URL.EscapedPath(); written != "/" && strings.TrimSuffix(written, "/") != path.Clean(written) {
		s.guard(route{roles: catalog.AllRoles}, func(*call) error { return errUnknownPath })(w, r)
		return
	}
	s.mux.ServeHTTP(w, r)
}
