// Package faults tests the promises on real processes, from outside. Package
// traffic uses a cluster, inject harms it, and check judges the record they leave.
package faults

import (
	"context"
	"errors"
	"path/filepath"
	"sync"
	"time"

	"ration/test/faults/inject"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

// Load says how much traffic to send.
type Load struct {
	Duration      time.Duration
	JobsPerSecond float64
}

// Local starts a cluster in options.Dir, and records there how it fares under
// traffic and random faults.
func Local(ctx context.Context, options inject.Options, load Load) error {
	dir := options.Dir
	log, err := record.Create(dir)
	if err != nil {
		return err
	}
	options.Dir = filepath.Join(dir, "cluster")
	cluster, err := inject.Start(options, log)
	if err == nil {
		target := traffic.Target{URLs: cluster.URLs, Spares: options.Spares, Token: cluster.Token}
		err = drive(ctx, target, dir, log, load, cluster.Storm)
		cluster.Close()
	}
	return errors.Join(err, log.Close())
}

// Outside records in dir how a running cluster fares under traffic. Any faults
// come from elsewhere: they may begin once started is called, and must be over
// when the load is.
func Outside(ctx context.Context, target traffic.Target, dir string, load Load, started func()) error {
	log, err := record.Create(dir)
	if err != nil {
		return err
	}
	return errors.Join(drive(ctx, target, dir, log, load, func(context.Context, *traffic.Crowd) { started() }), log.Close())
}

func drive(ctx context.Context, target traffic.Target, dir string, log *record.Writer, load Load, harm func(context.Context, *traffic.Crowd)) error {
	session, err := traffic.Open(ctx, target, dir, log)
	if err != nil {
		return err
	}
	defer session.Close()
	crowd, err := traffic.NewCrowd(ctx, session)
	if err != nil {
		return err
	}
	running, stop := context.WithTimeout(ctx, load.Duration)
	defer stop()
	var both sync.WaitGroup
	both.Go(func() { crowd.Run(running, load.JobsPerSecond) })
	both.Go(func() { harm(running, crowd) })
	both.Wait()
	log.Fail(session.Settle(ctx))
	log.Fail(crowd.Tally(ctx))
	return ctx.Err()
}
