package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"ration/client"
	"ration/client/load"
	"ration/internal/audit"
	"ration/test/faults/record"
)

const (
	// dashboardDays has a report span two shards.
	dashboardDays = record.RunDays + 2
	nightInterval = 2 * time.Second
	reportPause   = 100 * time.Millisecond
)

// dashboard is the dataset that record.DashboardRows describes.
type dashboard struct {
	*Session
	dataset *Dataset
	nights  int
	reports atomic.Int64
}

func (s *Session) openDashboard(ctx context.Context) error {
	d := &dashboard{Session: s, dataset: &Dataset{Name: s.prefix + "_dashboard"}}
	if err := s.declare(ctx, d.dataset.Name, fmt.Appendf(nil, schemaText, d.dataset.Name, LargestCap, "paced", record.MaxAmount)); err != nil {
		return err
	}
	// No job fits this limit, and with so short a day, one that is loaded again soon buys again.
	_, err := s.Admin.ChangePolicy(ctx, d.dataset.Name, client.PolicyChange{DefaultLimit: new(client.Rho(1)), DaySeconds: new(uint32(24)), Reuse: new("own")})
	if err == nil {
		_, err = s.Admin.ChangeSharing(ctx, d.dataset.Name, client.SharingChange{Declare: []client.Declaration{{Name: "count by kind", Rho: record.SharedCost}}})
	}
	if err != nil {
		return err
	}
	s.dashboard, d.dataset.days.First = d, firstDay
	return d.night(ctx, client.Range{First: firstDay, Last: firstDay + dashboardDays - 1})
}

// night appends a new patient's row to each of some days. Trying again adds nothing.
func (d *dashboard) night(ctx context.Context, days client.Range) error {
	d.nights++
	path, text := filepath.Join(d.dir, d.dataset.Name+".csv"), []byte("patient,day,kind,amount\n")
	for day := days.First; day <= days.Last; day++ {
		text = fmt.Appendf(text, "%d,%s,a,1\n", d.nights, day)
	}
	defer os.Remove(path)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	event := record.Event{Kind: record.Night, Start: d.log.Now(), Dataset: d.dataset.Name, Days: days}
	err := Persist(ctx, func() error {
		event.Tries++
		report, err := load.File(ctx, d.Admin, d.dataset.Name, path, load.Options{From: days.First, To: days.Last, Append: true})
		event.Ready = err == nil && report.Ready
		return err
	})
	d.log.Add(event)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err == nil {
		d.dataset.days.Last = days.Last
	}
	return err
}

// run loads and reports until ctx ends. A night that has begun is seen through.
func (d *dashboard) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() {
		for Sleep(ctx, reportPause) {
			running.Go(func() { d.report() })
		}
	})
	for Sleep(ctx, rand.N(nightInterval)) {
		newest := d.Days(d.dataset).Last + 1
		if err := d.night(context.WithoutCancel(ctx), client.Range{First: newest - record.LateDays, Last: newest}); err != nil {
			d.log.Fail(err)
			return
		}
	}
}

// report asks for each recent day's count through two nodes in turn, and returns the last status.
func (d *dashboard) report() (status int) {
	days, analyst := Last(dashboardDays, d.Days(d.dataset)), d.analysts[rand.N(Analysts)]
	body, _ := json.Marshal(client.JobRequest{ // these fields always encode
		SQL: "SELECT day, COUNT(*) FROM " + d.dataset.Name + " GROUP BY day", From: days.First, To: days.Last, Rho: "0.01",
	})
	event := record.Event{Kind: record.Report, Method: http.MethodPut, Dataset: d.dataset.Name, Days: days, Analyst: analyst.name, ID: fmt.Sprint("r", d.reports.Add(1))}
	for range 2 {
		event.Node = d.anyNode()
		status = d.exchange(event, analyst.token(0), "/v1/jobs/"+event.ID, body, replyTimeout).Status
	}
	return status
}

// readPurchases records the receipt of every purchase. It fails while some day has yet to buy.
func (d *dashboard) readPurchases(ctx context.Context) error {
	list, err := d.Admin.SharedTables(ctx, d.dataset.Name)
	if err == nil && list.SharedTables[0].Days != d.Days(d.dataset).Len() {
		return fmt.Errorf("only %d of the dashboard's days have its shared table", list.SharedTables[0].Days)
	}
	var export bytes.Buffer
	if err := errors.Join(err, d.Admin.ExportAudit(ctx, d.dataset.Name, &export)); err != nil {
		return err
	}
	_, err = audit.ChargedJobs(&export, func(job audit.JobName, _ int) error {
		receipt, err := d.Admin.AuditReceipt(ctx, job.Analyst, job.ID)
		if err == nil {
			d.log.Add(record.Event{
				Kind: record.Purchase, Start: d.log.Now(), Dataset: d.dataset.Name, Analyst: job.Analyst, ID: job.ID,
				Status: http.StatusOK, Body: fmt.Appendf(nil, `{"receipt":%s}`, receipt),
			})
		}
		return err
	})
	return err
}

// settle waits until the shared table answers for the newest rows, and takes the purchases, the closing balance and the export.
func (d *dashboard) settle(ctx context.Context) error {
	return Persist(ctx, func() error {
		if status := d.report(); status != http.StatusOK {
			return fmt.Errorf("the dashboard's shared table does not answer: the status is %d", status)
		}
		if err := d.readPurchases(ctx); err != nil {
			return err
		}
		if _, err := d.readBudget(record.SharedSpend, d.dataset.Name, d.Days(d.dataset)); err != nil {
			return err
		}
		return d.export(ctx, d.dataset, record.Export(d.dir, d.dataset.Name))
	})
}
