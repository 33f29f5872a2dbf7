package upgrade

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/testing/clustertest"
)

func (c clinic) wantEngine(want apitypes.Engine) {
	c.t.Helper()
	if dataset, err := c.Admin.Dataset(c.t.Context(), "clinic"); err != nil || dataset.Engine != want {
		c.t.Errorf("the engine is %q, and should be %q: %v", dataset.Engine, want, err)
	}
}

// startUpgradedClinic returns once the cluster has this release, and can take a payment.
func startUpgradedClinic(t *testing.T, path string) clinic {
	c, _ := startClinic(t, path)
	c.AwaitHealthy()
	clustertest.Await(t, func() error {
		if status, err := c.Admin.Status(t.Context()); err != nil || status.Release != uint32(catalog.ThisRelease) {
			return cmp.Or(err, errors.New("the upgrade is not recorded yet"))
		}
		_, err := c.Admin.PayForLanes(t.Context(), "clinic", true)
		return err
	})
	return c
}

// forEachClinicBefore060 is for what a dataset keeps only if it was made before release 0.6.0.
func forEachClinicBefore060(t *testing.T, check func(t *testing.T, path string)) {
	forEachRelease(t, clinicArchives, func(t *testing.T, path string) {
		if path >= archiveOf(clinicArchives, "0.6.0") {
			t.Skip("this release's datasets start with the new settings")
		}
		check(t, path)
	})
}

func TestEveryReleasesClinicPaysOnceForLanes(t *testing.T) {
	forEachClinicBefore060(t, func(t *testing.T, path string) {
		c := startUpgradedClinic(t, path)
		old := readRecord(t, c.Cluster)
		analyst := c.Admin.WithToken(old.AnalystToken)
		before := c.blocks(analyst)
		if said := c.Run("dataset", "lanes", "clinic", "--dry-run"); !strings.Contains(said, "2.04% of the spend on each of 2 days") || !reflect.DeepEqual(c.blocks(analyst), before) {
			t.Errorf("the dry run said %q, and left %+v", said, c.blocks(analyst))
		}
		c.wantEngine(apitypes.EngineRows)
		c.Run("dataset", "lanes", "clinic")
		if said := c.Run("dataset", "lanes", "clinic"); !strings.Contains(said, "nothing to pay") {
			t.Errorf("a second payment said %q", said)
		}
		paid := c.blocks(analyst)
		for i, block := range paid {
			fee := before[i].Spent.Float64() * 0.02 / 0.98
			if got := block.WrittenOff.Float64(); got < fee || got > fee*1.001 || block.Spent != before[i].Spent+block.WrittenOff || block.Mine != before[i].Mine {
				t.Errorf("a day had %+v, and has %+v", before[i], block)
			}
		}

		for id := 1; id <= nodes; id++ {
			c.Kill(id)
		}
		for id := 1; id <= nodes; id++ {
			c.Restart(id)
		}
		c.AwaitHealthy()
		for i, block := range c.blocks(analyst) {
			if block.WrittenOff != paid[i].WrittenOff {
				t.Errorf("after a crash, %s has written off %s in place of %s", block.Day, block.WrittenOff, paid[i].WrittenOff)
			}
		}
		c.wantEngine(apitypes.EngineLanes)
		checkJobs(t, analyst, old)
		c.checkContents(analyst)
		verify := exec.CommandContext(t.Context(), "python3", "../../verifier/verify.py", filepath.Join(c.Dir, "clinic"),
			"--answers", filepath.Join(c.Dir, answersFile), "--earlier", filepath.Join(c.Dir, exportFile))
		if output, err := verify.CombinedOutput(); err != nil {
			t.Errorf("verify.py: %v: %s", err, output)
		}
	})
}

func TestNoDayPaysForLanesIfOneIsFull(t *testing.T) {
	t.Parallel()
	c := startUpgradedClinic(t, archiveOf(clinicArchives, "0.5.0"))
	first := c.blocks(c.Admin)[0]
	filling := client.JobRequest{
		SQL: "SELECT COUNT(*) FROM labs", From: first.Day, To: first.Day, Reuse: new(false),
		Rho: json.Number(fmt.Sprint(math.Floor(0.99*first.Cap.Float64() - first.Spent.Float64()))),
	}
	_, err := c.Admin.Query(t.Context(), filling)
	clustertest.Must(t, err)
	if _, err := c.Admin.PayForLanes(t.Context(), "clinic", false); err == nil || !strings.Contains(err.Error(), "too little is left on "+first.Day.String()) {
		t.Errorf("the payment gave %v", err)
	}
	if blocks := c.blocks(c.Admin); blocks[0].WrittenOff+blocks[1].WrittenOff != 0 {
		t.Errorf("some day has paid: %+v", blocks)
	}
	c.wantEngine(apitypes.EngineRows)

	c.Run("dataset", "retire", "clinic", "--through", first.Day.String(), "--yes")
	c.Run("dataset", "lanes", "clinic")
	paid := c.blocks(c.Admin)
	if paid[0].WrittenOff != 0 || paid[1].WrittenOff == 0 {
		t.Errorf("only the day that is not retired should pay: %+v", paid)
	}

	c.Run("vault", "allowance", "none")
	c.Run("status", "--wait", clustertest.Patience.String())
	for id := 1; id <= nodes; id++ {
		c.Kill(id)
		c.Reinstall(id)
	}
	for id := 1; id <= nodes; id++ {
		c.Restart(id)
	}
	c.Run("restore", "--config", c.ConfigDir(1), "--all", "--yes")
	c.AwaitHealthy()
	if restored := c.blocks(c.Admin); restored[1].WrittenOff != paid[1].WrittenOff {
		t.Errorf("a day had %+v, and after a restore has %+v", paid[1], restored[1])
	}
	c.wantEngine(apitypes.EngineLanes)
	job, err := c.Admin.Query(t.Context(), client.JobRequest{SQL: cohortCount, From: paid[1].Day, To: paid[1].Day, Rho: exactRho})
	if clustertest.Must(t, err); fmt.Sprint(job.Rows) != "[[0]]" {
		t.Errorf("the cohort has %v", job.Rows)
	}
}

func TestAJobThatLeftNoRoomForShapesIsNotChargedAfterThePayment(t *testing.T) {
	t.Parallel()
	c, next := startUpgradedClinic(t, archiveOf(clinicArchives, "0.5.0")), clinicDays.Last+1
	onNext := []string{"--from", next.String(), "--to", next.String()}
	c.Run("dataset", "policy", "clinic", "--unlock", "paced")
	c.Run(append([]string{"load", "clinic", c.file("id,day,code\nP01," + next.String() + ",A\n"), "--table", "visits", "--source", "north"}, onNext...)...)
	large := client.JobRequest{SQL: countByCode, From: next, To: next, Rho: "40000"}
	if job, err := c.Admin.Submit(t.Context(), "waits", large, 0); err != nil || job.State != apitypes.Waiting {
		t.Fatalf("the job is %+v, with %v", job, err)
	}
	c.Run("dataset", "lanes", "clinic")
	c.Run(append([]string{"dataset", "unlock", "clinic", "--fraction", "1"}, onNext...)...)
	if job, err := c.Admin.Run(t.Context(), "waits", large, nil); !apitypes.HasCode(err, "cancelled") {
		t.Errorf("the job is %+v, with %v", job, err)
	}
	_, err := c.Admin.Run(t.Context(), "again", large, nil) // which fits only if the first paid nothing
	clustertest.Must(t, err)
}

func TestJobsRunAgainIfTheNodeThatWasPayingForLanesDies(t *testing.T) {
	t.Parallel()
	c := startUpgradedClinic(t, archiveOf(clinicArchives, "0.5.0"))
	job := clinicJob(countByCode, exactRho, false)
	watcher, err := client.New(client.Config{URLs: []string{c.Node(2).URL}, Token: c.AdminToken, RootCAs: c.Roots(), RetryFor: -1})
	clustertest.Must(t, err)
	defer watcher.Close()
	ctx, stop := context.WithCancel(t.Context())
	var payment sync.WaitGroup
	defer payment.Wait()
	defer stop()
	payment.Go(func() {
		defer stop()
		_, _ = c.Through(1).PayForLanes(ctx, "clinic", false)
	})
	for ctx.Err() == nil { // until the dataset is closed
		if _, err := watcher.Quote(ctx, job); apitypes.HasCode(err, apitypes.CodeNotInForce) {
			break
		}
	}
	c.Kill(1)
	stop()
	clustertest.Await(t, func() error {
		_, err := watcher.Quote(t.Context(), job)
		return err
	})
	dataset, err := c.Through(2).Dataset(t.Context(), "clinic")
	clustertest.Must(t, err)
	t.Logf("the payment was cut off: %v", !dataset.HasShapes)
	_, err = c.Through(2).Query(t.Context(), job)
	clustertest.Must(t, err)

	c.Restart(1)
	c.AwaitHealthy()
	c.Run("dataset", "lanes", "clinic")
	c.wantEngine(apitypes.EngineLanes)
}

func TestADayThatPaidForLanesOnItsWideChargesAloneCanBeReclaimed(t *testing.T) {
	t.Parallel()
	c := startUpgradedClinic(t, archiveOf(clinicArchives, "0.5.0"))
	c.Run("dataset", "update", c.file(strings.Replace(clinicSchema, "days_per_year: 24", "days_per_year: 24, patient_share: 0.5", 1)), "--yes")
	c.Run("dataset", "shared-tables", "clinic", "--drop", "count by code") // which would read a new day within seconds
	decade := client.Range{First: clinicDays.First - 3650, Last: clinicDays.First - 1}
	load := func(days client.Range) (onDays []string) {
		onDays = []string{"--from", days.First.String(), "--to", days.Last.String()}
		c.Run(append([]string{"load", "clinic", c.file("id,day,code\nP01," + days.First.String() + ",A\n"), "--table", "visits", "--source", "north"}, onDays...)...)
		return onDays
	}
	read := load(decade)
	_, err := c.Admin.Query(t.Context(), client.JobRequest{SQL: "SELECT COUNT(DISTINCT id) FROM visits", From: decade.First, To: decade.Last, Rho: exactRho})
	clustertest.Must(t, err)
	c.Run("dataset", "lanes", "clinic")

	next := client.Range{First: clinicDays.Last + 1, Last: clinicDays.Last + 1}
	unread := load(next)
	if balance, err := c.Admin.Budget(t.Context(), "clinic", next); err != nil || balance.Blocks[0].WrittenOff == 0 {
		t.Fatalf("the day has %+v, with %v", balance, err)
	}
	c.Run(append([]string{"dataset", "reclaim", "clinic", "--retry-for", clustertest.Patience.String()}, unread...)...)
	if said, _ := c.Command(append([]string{"dataset", "reclaim", "clinic"}, read...)...).CombinedOutput(); !strings.Contains(string(said), "may have read "+decade.First.String()) {
		t.Errorf("a reclaim of days that were read said %s", said)
	}
}
