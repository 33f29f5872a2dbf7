// Package node wires the parts of one node together, and starts them.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ration/internal/admission"
	"ration/internal/catalog"
	"ration/internal/cluster/replica"
	"ration/internal/cluster/transport"
	"ration/internal/kv"
	"ration/internal/ledger/client"
	"ration/internal/server/account"
	"ration/internal/server/console"
	"ration/internal/server/door/signon"
	"ration/internal/server/health"
	"ration/internal/server/httpapi"
	"ration/internal/server/pgwire"
	"ration/internal/server/pipeline"
	"ration/internal/server/repair"
	"ration/internal/server/restore"
	"ration/internal/server/securitylog"
	"ration/internal/server/upload"
	"ration/internal/shipping"
	"ration/internal/store/answerstore"
	"ration/internal/store/blockstore"
	"ration/internal/store/migration"
	"ration/internal/store/scanning"
	"ration/internal/store/segmentstore"
	"ration/internal/store/vocabularystore"
)

// ErrRemoved is why a node stops when it learns that it has left the cluster.
var ErrRemoved = errors.New("this node was removed from the cluster: unless that took --lose, the others have all of its data")

// errTwin is why a node stops when it finds another process with its identity at its address.
var errTwin = errors.New("another machine has taken this node's place, and its address leads there: keep this machine off")

// node is the running parts.
type node struct {
	configDir    string
	config       Config
	clusterID    string
	logger       *slog.Logger
	started      time.Time
	stopping     atomic.Bool
	metrics      *metrics
	admission    *admission.Controller
	transport    *transport.Transport
	catalog      *catalog.Catalog
	blocks       *blockstore.Store
	segments     *segmentstore.Store
	leaders      segmentstore.Leaders
	vocabularies *vocabularystore.Store
	migrator     *migration.Migrator
	closings     *catalog.Closings
	answers      *answerstore.Store
	ledger       *client.Client
	accounts     *account.Service
	jobs         *pipeline.Service
	waiters      *pgwire.Waiters
	securityLog  *securitylog.Log
	signOn       *signon.Service
	host         *replica.Host
	restores     restore.Restorer
	vault        *vaultLink

	survey      *health.Survey
	answerCheck *health.AnswerCheck
	examiner    *health.Examiner
	frozen      *repair.FrozenWatch
	migration   *repair.Migration

	urls                 sync.Map                        // by node ID, as each last said
	hiddenFolder         atomic.Bool                     // the node works in another folder than data_dir now names
	installedCertificate atomic.Pointer[tls.Certificate] // from the files
	chosenCertificate    atomic.Pointer[certificateChoice]
}

// cluster implements httpapi.Cluster.
type cluster struct {
	*node
	*health.Examiner
	*repair.Members
}

// Run runs the node of a configuration folder, and logs to standard error. When
// ctx ends it finishes its requests, hands over its leaderships and returns nil.
// It makes data_dir the working directory.
// scanCores bounds the threads that scan at once; 0 is all but one.
func Run(ctx context.Context, dir string, scanCores int) error {
	if !filepath.IsAbs(dir) {
		working, err := syscall.Getwd() // not the shell's, whose links would give ".." another meaning
		if err != nil {
			return err
		}
		dir = filepath.Join(working, dir)
	}
	var fault error // of the disk, if that ended the last run
	for {
		err := run(ctx, dir, scanCores, fault)
		switch {
		case errors.Is(err, catalog.ErrForked) || errors.Is(err, errStartAgain):
			fault = nil // every part has acted on the forked catalog or the other disk, so they all start again
		case replica.MayPass(err) && ctx.Err() == nil && ExitStatus(err) == ExitFailed:
			fault = err
		default:
			return err
		}
	}
}

func run(ctx context.Context, dir string, scanCores int, fault error) (err error) {
	disks, err := readDisks(dir)
	if err != nil {
		return err
	}
	defer disks.release()
	config, identity := disks.config, disks.identity
	self, _, err := identity.Credentials.TLS()
	if err != nil {
		return err
	}
	n := &node{config: config, configDir: dir, clusterID: ClusterID(identity.ReceiptKey), started: time.Now()}
	n.logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel})).With("node", self)
	slog.SetDefault(n.logger) // for libraries that use package log
	n.metrics = newMetrics(n)
	if n.vault, err = newVaultLink(dir, identity); err != nil {
		return err
	}
	if n.restores, err = newRestorer(dir, n.vault, identity); err != nil {
		return err
	}
	size, err := sizeOf(n.config, scanCores)
	if err != nil {
		return err
	}
	n.admission = admission.New(size)

	// The ports are taken before any file is touched, so a second process for
	// the same node stops here.
	clients, err := n.listenForClients()
	if err != nil {
		return err
	}
	defer clients.Close()
	peers, err := net.Listen("tcp", n.config.PeerListen)
	if err != nil {
		return err
	}
	process := ctx
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	n.transport, err = transport.New(transport.Config{Credentials: identity.Credentials, Listener: peers, Replaced: func() { stop(errTwin) }, Logger: n.logger})
	if err != nil {
		return err
	}
	defer n.transport.Close()
	n.transport.SetWarming(true)
	defer func() {
		if context.Cause(ctx) == errTwin {
			err = errTwin
		}
	}()
	if fault == nil {
		fault = disks.claim()
	}
	if mayPass(fault) {
		return n.standBy(ctx, clients, fault, disks)
	}
	if fault != nil {
		return fault
	}
	n.config.MarkFile = disks.config.MarkFile

	boot := &bootCheck{node: n}
	n.catalog, err = catalog.Open(catalog.Config{
		Dir: catalogFolder, MarkFile: n.config.MarkFile + catalogMarkSuffix,
		Release: catalog.ThisRelease, Stop: stop, Self: n.transport.Self(), Founding: n.restores.Founding,
		Seeds: slices.Collect(maps.Keys(n.config.Peers)), Network: removalWatch{n.transport, n, stop},
		FirstReceiptKey: identity.ReceiptKey, MostSchemaBytes: size.MostSchemaBytes(),
		StaleAfter: n.config.CatalogStaleAfter, CheckNotRestored: boot.checkNotRestored, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, n.catalog.Close()) }()
	n.vault.catalog.Store(n.catalog)
	n.catalog.Watch(n.vault.compareIfOwed)
	n.vault.resume()
	defer n.vault.settle()
	n.transport.SetPeers(n.peers(n.catalog.View()))
	n.catalog.CatchUp(ctx)
	if outdated, ok := errors.AsType[catalog.OutdatedError](context.Cause(ctx)); ok {
		return outdated
	}
	n.transport.SetPeers(n.peers(n.catalog.View()))
	n.catalog.Watch(n.admission.Follow)

	first := n.catalog.FirstView()
	n.host = replica.New(replica.Config{
		Dir: replicaFolder, MarkFile: n.config.MarkFile,
		FirstNodes: len(first.Nodes), Founding: first.Placement,
		Nodes:    func() []replica.NodeID { return slices.Collect(maps.Keys(n.catalog.View().Peers())) },
		MayFound: n.mayFound, ConfirmWait: n.config.confirmWait(), Stalled: n.catalog.IsStalled,
		Zone:     func(id replica.NodeID) string { return n.catalog.View().ZoneOf(id) },
		Epoch:    func(group replica.GroupID) shipping.Epoch { return n.catalog.View().EpochOf(group) },
		Vault:    n.groupFiles,
		HasVault: n.vault.Named, LacksVault: n.vault.cannotShip,
		IsUpgraded: func() bool { return n.catalog.View().Allows(catalog.Release070) },
		Transport:  n.transport, Machine: n.machine, Salvage: n.salvage, Report: n.reportExposure, Logger: n.logger,
	})
	n.survey = &health.Survey{Transport: n.transport, Catalog: n.catalog, Host: n.host, Addresses: n.peers}
	n.frozen = &repair.FrozenWatch{Survey: n.survey}
	if n.catalog.View().Version == 1 && !n.mayFound() {
		n.logger.Warn("this node has no order to found the cluster, so it waits for a peer that has the ledger. " + catalog.AdviceOnFounding)
	}
	joined := sync.OnceFunc(func() { n.noteJoined(disks) })
	n.host.OnLeader(func(replica.GroupID) { joined() })
	var stopCalls func()
	n.ledger, stopCalls = client.Connect(n.transport, n.catalog, n.host, n.leaders.Placement)
	defer stopCalls()
	n.ledger.Frozen, n.ledger.Fenced, n.ledger.MemoryBytes = n.survey.FrozenShards, n.shardIsFenced, size.MemoryBytes
	n.ledger.IsLed, n.ledger.Intents.Vault = n.survey.HearsLeaderOf, n.intentFiles
	n.accounts, n.closings = account.New(n.catalog, n.ledger), &catalog.Closings{Catalog: n.catalog}
	memory := scanning.NewMemory(blockMemory(n.config, size))
	n.blocks = blockstore.New(blocksFolder, n.transport, n.catalog.View, n.logger)
	started := make(chan struct{})
	if n.segments, err = n.openSegments(memory, started); err != nil {
		return err
	}
	defer n.segments.Close()
	n.catalog.RegainLoads(n.segments)
	n.migrator, n.vocabularies = n.newMigrator(), n.startVocabularies(ctx)
	n.migration = &repair.Migration{Survey: n.survey, Migrator: n.migrator, Blocks: n.blocks, Logger: n.logger}
	defer n.holdAnswers(disks)()
	n.answers, err = answerstore.Open(answerstore.Config{
		Cores: n.admission.Cores, Dir: answersFolder, Transport: n.transport, Catalog: n.catalog, Vault: n.vault,
		Linger: answerstore.DefaultLinger, Logger: n.logger,
	})
	if err != nil {
		return err
	}
	defer n.answers.Close()
	n.answerCheck = &health.AnswerCheck{Survey: n.survey, Ledger: n.ledger, Checker: n.answers.NewChecker()}
	n.waiters = pgwire.NewWaiters(n.catalog, n.transport)
	n.jobs = pipeline.New(pipeline.Config{
		Admission: n.admission, Cluster: admission.NewClusterWindow(n.transport, n.catalog.View, n.admission.Cores),
		Catalog: n.catalog, Rows: rows{n.segments}, Answers: n.answers, Ledger: n.ledger, Accounts: n.accounts,
		Registry: n.metrics.registry, Logger: n.logger, MostCellsOfAny: n.survey.MostCellsOfAny,
	})
	defer n.jobs.Close()
	n.examiner = &health.Examiner{Survey: n.survey, ClusterID: n.clusterID, Accounts: n.accounts, Jobs: n.jobs, Answers: n.answerCheck}
	n.securityLog = openSecurityLog(n.config, n.transport, n.logger)
	defer n.securityLog.Close()
	n.signOn = &signon.Service{Catalog: n.catalog, Logger: n.logger}
	n.host.SetPlacement(n.leaders.Placement(n.catalog.View()))
	n.catalog.Start(func(proposal []byte) { n.host.Send(catalog.Group, proposal) })
	if err := n.host.Start(); err != nil {
		return err
	}
	defer n.host.Close()
	close(started)
	boot.host.Store(n.host)
	n.transport.Serve(transport.Status, n.serveStatus)
	n.transport.Serve(transport.Vouch, repair.Voucher{Survey: n.survey}.Serve)
	n.transport.Serve(transport.Vault, n.serveVaultOffer)
	n.transport.Serve(transport.VaultKey, n.serveVaultKey)
	n.transport.Serve(transport.VaultDetour, n.serveDetour)
	n.transport.OnChange(n.forgetURL)

	var loops sync.WaitGroup
	defer loops.Wait()
	defer stop(nil) // ends the loops
	n.followArrangement(stop)
	healer := &repair.Healer{Survey: n.survey, ReplaceAfter: n.config.ReplaceAfter, Logger: n.logger}
	loops.Go(func() { healer.Run(ctx) })
	loops.Go(func() { boot.run(ctx) })
	loops.Go(func() { n.frozen.Run(ctx) })
	loops.Go(func() { n.tendKeys(ctx) })
	loops.Go(func() { n.tendVault(ctx) })
	loops.Go(func() { n.warmUp(ctx) })
	loops.Go(func() { n.migration.Run(ctx) })
	loops.Go(func() { repair.EndAbandonedClosings(ctx, n.survey, n.closings, n.logger) })
	loops.Go(func() { n.jobs.ChooseSharedTables(ctx, n.survey.LeadsCatalog) })
	loops.Go(func() { n.jobs.BuySharedTables(ctx, n.survey.LeadsCatalog) })
	loops.Go(func() { n.accounts.Projects().Tend(ctx, n.survey, n.logger) })
	loops.Go(func() { n.accounts.SettleUpdates(ctx, n.survey.LeadsCatalog) })
	loops.Go(func() { n.signOn.FollowKeys(ctx) })
	loops.Go(func() { n.followRestores(ctx, stop) })
	loops.Go(func() { n.followRecoveryFile(ctx, dir) })
	loops.Go(func() { n.followCatalogRestarts(ctx) })
	loops.Go(func() { n.followCertificateFiles(ctx) })
	loops.Go(func() { n.answerCheck.Watch(ctx) })
	loops.Go(func() { n.watchDisks(ctx, disks, stop) })
	loops.Go(func() { n.followFreeDisk(ctx) })
	loops.Go(func() { returnMemoryWhenIdle(ctx) })
	loops.Go(func() { limitHeap(ctx, size.MemoryBytes, memory) })
	loops.Go(n.listenForPostgres(ctx))

	n.logger.Info("started", "url", n.config.URL, "version", Version())
	members := &repair.Members{Survey: n.survey, Answers: n.answerCheck, Blocks: n.blocks, Segments: n.segments, Moved: n.config.Peers, RetireKeys: n.finishRemoval}
	api := httpapi.New(httpapi.Config{
		Admission: n.admission, Segments: n.segments, Vocabularies: n.vocabularies, Migrator: n.migrator, LoadQueue: upload.NewQueue(n.transport.Self(), n.transport, n.catalog),
		Catalog: n.catalog, SignOn: n.signOn, Jobs: n.jobs, Accounts: n.accounts, Projects: n.accounts.Projects(), Closings: n.closings, Cluster: cluster{n, n.examiner, members},
		Console: console.Handler(), Forwarder: forwarder{n}, SecurityLog: n.securityLog, Nodes: n.transport, Logger: n.logger,
	})
	n.transport.Serve(transport.Job, func(ctx context.Context, _ transport.NodeID, request []byte) ([]byte, error) {
		if n.stopping.Load() {
			return nil, errStopping
		}
		return api.ServeForwarded(ctx, request)
	})
	if err = n.serve(ctx, clients, api); process.Err() != nil {
		n.segments.FinishScans()
	}
	if outdated, ok := errors.AsType[catalog.OutdatedError](context.Cause(ctx)); ok {
		return outdated
	}
	if cause := context.Cause(ctx); errors.Is(cause, catalog.ErrForked) || errors.Is(cause, replica.ErrReplaced) || errors.Is(cause, errStartAgain) {
		return cause
	}
	if errors.Is(context.Cause(ctx), ErrRemoved) {
		return errors.Join(ErrRemoved, os.WriteFile(filepath.Join(dir, removedFile), nil, 0o600))
	}
	return err
}

func (n *node) machine(group replica.GroupID, store kv.Store) replica.Machine {
	if group == catalog.Group {
		return n.catalog.Machine(store)
	}
	return n.ledger.Machine(group, store)
}
