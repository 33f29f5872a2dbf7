package faults

import (
	"context"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"ration/internal/testing/clustertest"
	"ration/test/faults/inject"
	"ration/test/faults/record"
	"ration/test/faults/traffic"
)

func TestThreeNodesGrowToSevenWithFiveReplicasAndLoseTwoDisks(t *testing.T) {
	const nodes, spares = 3, 4
	dir := t.TempDir()
	log, err := record.Create(dir)
	clustertest.Must(t, err)
	options := inject.Options{
		Binary: clustertest.Binary(t), Dir: filepath.Join(dir, "cluster"), Nodes: nodes, Shards: 2, Replicas: 3,
		Spares: spares, Port: clustertest.FreePort(t, nodes+spares),
	}
	cluster, err := inject.Start(options, log)
	clustertest.Must(t, err)
	defer showLogs(t, options.Dir)
	defer cluster.Close()
	session, err := traffic.Open(t.Context(), traffic.Target{URLs: cluster.URLs, Spares: spares, Token: cluster.Token}, dir, log)
	clustertest.Must(t, err)
	defer session.Close()
	crowd, err := traffic.NewCrowd(t.Context(), session)
	clustertest.Must(t, err)
	running, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		crowd.Run(running, 50)
	}()
	endTraffic := func() {
		stop()
		<-stopped
	}
	defer endTraffic()
	// during records a fault that lasts until the cluster is healthy again.
	during := func(name string, struck []int, harm func()) {
		start := log.Now()
		harm()
		status, err := crowd.AwaitHealthy(t.Context())
		clustertest.Must(t, err)
		crowd.UseNodes(cluster.Others())
		crowd.RecordLayout(start, status)
		log.Add(record.Event{Kind: record.Fault, Start: start, Name: name, Nodes: struck})
	}

	during("kill while nodes are added", []int{1}, func() {
		for range spares {
			cluster.Kill(1)
			_, err := cluster.Add(0)
			clustertest.Must(t, err)
			cluster.Restart(1)
		}
	})
	for _, refused := range []int{2, 8} {
		if crowd.Admin.RaiseReplicas(t.Context(), refused) == nil {
			t.Fatalf("seven nodes with three replicas took %d", refused)
		}
	}
	during("kill and pause while replicas are added", []int{2, 7}, func() {
		clustertest.Must(t, cluster.RaiseReplicas(5))
		cluster.Kill(2)
		cluster.Signal(syscall.SIGSTOP, 7)
		time.Sleep(time.Second)
		cluster.Restart(2)
		cluster.Signal(syscall.SIGCONT, 7)
	})

	status, err := crowd.AwaitHealthy(t.Context())
	clustertest.Must(t, err)
	newest := status.Shards[crowd.NewestShard()]
	if status.Survives.Nodes != 2 || len(newest.Members) != 5 || len(status.Catalog.Members) != 5 {
		t.Fatalf("the status is %+v", status)
	}
	lost := traffic.Members(newest)[:2]
	during("two disks emptied", lost, func() {
		cluster.Kill(lost...)
		for _, node := range lost {
			cluster.Empty(node)
		}
		cluster.Restart(lost...)
	})

	endTraffic()
	clustertest.Must(t, session.Settle(t.Context()))
	clustertest.Must(t, crowd.Tally(t.Context()))
	clustertest.Must(t, log.Close())
	requireKept(t, dir)
}
