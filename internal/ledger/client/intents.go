package client

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/ledger"
	"ration/internal/ledger/internal/pb"
	"ration/internal/shipping"
)

// An intent is a file in the vault which says that a job ID may be used at some home. Two homes that can't reach each other
// find out through it that they have the same ID. journal/intents.md has the rules and the argument.
//
// Its name is ids/ANALYST/HASH/HOME_TICKET, and it holds the ID.

const intentsFolder = "ids/"

var intentName = regexp.MustCompile(`^ids/\d+/[0-9a-f]{32}/(\d+)_[0-9a-f]+$`)

const (
	// A job waits briefPatience for the vault if it can do without it, and otherwise longPatience.
	briefPatience, longPatience = 2 * time.Second, 20 * time.Second
	// mostTickets bounds the intents of one submission. A ticket lapses only with a sweep or a change of leader.
	mostTickets = 4
	// mostIntentsRead bounds what one list of jobs reads of the vault.
	mostIntentsRead = 256
	parallelCalls   = 16
)

var settling = patience{outage: time.Second, total: 10 * time.Second}

// A Vault returns the vault's files. A call that fails is tried through the nodes of a shard. If their failures last, and there is an allowance, it fails with ErrVaultIsOut.
// A slow one ends after a limit other than zero. The caller must call done.
type Vault func(ctx context.Context, shard int, limit time.Duration) (files shipping.Files, done func())

// ErrVaultIsOut tells an outage of the vault from a call that was slow or failed briefly.
var ErrVaultIsOut = errors.New("the vault is out of reach")

// Intents writes, reads and sweeps intents.
type Intents struct {
	// Vault must be set before any call, or no intent is written.
	Vault Vault

	client *Client
}

func (in *Intents) areInUse() bool {
	view := in.client.host.View()
	return in.Vault != nil && view.Vault != nil && view.Shards > 1 && view.Allows(catalog.Release070)
}

func intentsOf(analyst uint32) string { return fmt.Sprintf("%s%d/", intentsFolder, analyst) }

// intentsFor keys its hash with the vault's ID, which the store has only encrypted.
func (in *Intents) intentsFor(analyst uint32, id string) string {
	hash := hmac.New(sha256.New, []byte(in.client.host.View().Vault.ID))
	hash.Write([]byte(id))
	return fmt.Sprintf("%s%x/", intentsOf(analyst), hash.Sum(nil)[:16])
}

// homeIn returns -1 for a name that is no intent's.
func (in *Intents) homeIn(name string) int {
	if parts := intentName.FindStringSubmatch(name); parts != nil {
		if home, err := strconv.Atoi(parts[1]); err == nil && home < in.client.Shards() {
			return home
		}
	}
	return -1
}

// submit sends a home a submission, and again with an intent if the home asks for one.
func (in *Intents) submit(ctx context.Context, home int, job *pb.Job, submission *pb.Request) (*pb.Reply, error) {
	if in.areInUse() && job.Claim.Analyst != pb.Buyer {
		submission.Intent = &pb.Intent{IsOwnId: !apitypes.IsBound(job.Id)}
	}
	for range mostTickets {
		reply, err := in.client.caller.ask(ctx, home, required, submission)
		switch reply.GetStatus() {
		case pb.Status_STATUS_NEEDS_INTENT:
			submission.Intent.Ticket, submission.Intent.Homes = reply.Ticket, in.declare(ctx, home, reply.Ticket, job)
		case pb.Status_STATUS_RIVAL_SILENT:
			return nil, errRivalSilent
		default:
			return reply, err
		}
	}
	return nil, in.client.errSilent(home)
}

var errRivalSilent = apitypes.Errorf(http.StatusServiceUnavailable, "no_majority",
	"This job ID may name another request on a ledger shard that does not answer, and the vault can't rule that out. "+
		"Retry with the same ID. If this lasts, tell an operator.")

// declare writes an intent, and returns the homes that must log the ID's claim before its job is logged.
func (in *Intents) declare(ctx context.Context, home int, ticket uint64, job *pb.Job) (homes []uint32) {
	host, shards, isOwnID := in.client.host, in.client.everyShard(), !apitypes.IsBound(job.Id)
	limit := briefPatience
	if isOwnID && !in.reachesAll() {
		limit = longPatience
	}
	files, done := in.Vault(ctx, home, limit)
	defer done()
	prefix := in.intentsFor(job.Claim.Analyst, job.Id)
	err := files.Put(fmt.Sprintf("%s%d_%x", prefix, home, ticket), []byte(job.Id))
	var names []string
	if err == nil && isOwnID {
		names, err = files.List(prefix)
	}
	isAllowed := errors.Is(err, ErrVaultIsOut) && host.View().Vault.Allowance != catalog.NoAllowance
	asksAll := err != nil && isOwnID && !isAllowed
	for _, shard := range shards {
		if shard != home && (asksAll || slices.ContainsFunc(names, func(name string) bool { return in.homeIn(name) == shard })) {
			homes = append(homes, uint32(shard))
		}
	}
	return homes
}

// Unlisted returns up to most of a user's jobs that have an intent for one of some homes, and that their index lacks.
func (in *Intents) Unlisted(ctx context.Context, user *catalog.User, homes []int, most int) ([]Listed, error) {
	if !in.areInUse() {
		return nil, nil
	}
	files, done := in.Vault(ctx, ledger.IndexShard(user.ID, in.client.Shards()), briefPatience)
	defer done()
	names, err := files.List(intentsOf(user.ID))
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !slices.Contains(homes, in.homeIn(name)) })
	names = slices.CompactFunc(names, func(a, b string) bool { return a[:strings.LastIndex(a, "_")] == b[:strings.LastIndex(b, "_")] })
	found := make([]*pb.Listing, min(len(names), mostIntentsRead))
	_ = in.inParallel(ctx, len(found), func(i int) error { // the list says that it may be incomplete
		id, _, err := files.Get(names[i])
		if len(id) == 0 {
			return err
		}
		lookUp := func(home int) (*Job, error) { return in.client.lookUp(ctx, user, home, string(id)) }
		// A refused try leaves a claim with no job. Any other is listed by the index, if only as unavailable.
		if job, err := standingAmong(in.client.claimsOf(ctx, user, string(id)), lookUp); job == nil && err == nil {
			found[i] = &pb.Listing{Id: string(id), Home: uint32(in.homeIn(names[i]))}
		}
		return nil
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	found = slices.DeleteFunc(found, func(listing *pb.Listing) bool { return listing == nil })
	return in.client.lookUpEach(ctx, user, found[:min(len(found), most)])
}

// Sweep deletes the intents whose IDs every shard has kept. Several nodes may sweep at once.
func (in *Intents) Sweep(ctx context.Context) error {
	if !in.areInUse() || !in.reachesAll() {
		return nil
	}
	files, done := in.Vault(ctx, 0, 0)
	defer done()
	names, err := files.List(intentsFolder)
	if names = slices.DeleteFunc(names, func(name string) bool { return in.homeIn(name) < 0 }); len(names) == 0 {
		return err
	}
	if err := in.Settle(ctx, 0); err != nil {
		return err
	}
	return in.inParallel(ctx, len(names), func(i int) error { return files.Delete(names[i]) })
}

func (in *Intents) reachesAll() bool {
	return !slices.ContainsFunc(in.client.everyShard(), func(shard int) bool { return !in.client.host.Reachable(shard) })
}

var errShardAway = errors.New("a ledger shard is out of reach")

// Settle returns nil once every shard has kept the ID of each job whose intent is in the vault now, or that was planned before a version of the catalog.
func (in *Intents) Settle(ctx context.Context, catalogVersion uint64) error {
	if !in.reachesAll() { // and each try makes the jobs that are writing an intent write another
		return errShardAway
	}
	if vault := in.client.host.View().Vault; vault != nil {
		catalogVersion = max(catalogVersion, vault.Attached)
	}
	_, err := in.client.caller.askEach(ctx, in.client.everyShard(), settling, &pb.Request{Kind: &pb.Request_SettleIds{SettleIds: catalogVersion}})
	return err
}

// inParallel calls do for each number below count. A worker stops at its first error. If ctx ends first, some calls may still be running.
func (in *Intents) inParallel(ctx context.Context, count int, do func(int) error) (err error) {
	var taken atomic.Int64
	failures, ended := make([]error, min(count, parallelCalls)), make([]Signal, min(count, parallelCalls))
	for worker := range ended {
		ended[worker] = in.client.host.NewSignal()
		in.client.host.Go(func() {
			defer ended[worker].Raise()
			for i := taken.Add(1); int(i) <= count && failures[worker] == nil; i = taken.Add(1) {
				failures[worker] = do(int(i) - 1)
			}
		})
	}
	for worker := range ended {
		if !ended[worker].Wait(ctx, 0) {
			return cmp.Or(ctx.Err(), error(errStopping))
		}
		err = cmp.Or(err, failures[worker])
	}
	return err
}
