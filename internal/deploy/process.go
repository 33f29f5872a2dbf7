package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"ration/internal/apitypes"
	"ration/internal/cluster/transport"
)

// Process is a node of a local cluster.
type Process struct {
	ID       transport.NodeID `json:"id"`
	URL      string           `json:"url"`
	PID      int              `json:"pid"`
	Dir      string           `json:"dir"` // the node's data, and nothing else
	Log      string           `json:"log"`
	Command  []string         `json:"command"`
	Postgres string           `json:"postgres,omitempty"` // a URL for PostgreSQL's clients

	configDir       string
	addresses       []string // that it must listen on
	postgresAddress string
}

// Start runs p.Command with its output in p.Log, and sets p.PID. The node is
// asked to stop when ctx ends. The caller must wait for the command.
func (p *Process) Start(ctx context.Context) (*exec.Cmd, error) {
	if err := os.MkdirAll(filepath.Dir(p.Log), 0o700); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, p.Command[0], p.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, endWithParent()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = stopTimeout
	if err := command.Start(); err != nil {
		return nil, err
	}
	p.PID = command.Process.Pid
	return command, nil
}

// ErrNeedsRestore means that waiting will not make a cluster serve.
var ErrNeedsRestore = errors.New(`the nodes' disks are older than the vault, or lost: "ration up --restore" mends that, and "ration restore" first shows what it writes off`)

// ErrUnverified means that nobody can tell whether the nodes' disks are a backup.
var ErrUnverified = errors.New(`the nodes cannot read their records in the vault, so they cannot tell whether their disks are a backup, and new jobs wait: see "ration status"`)

// CheckServing returns why the node is not yet ready, or lacks a leader.
func (p *Process) CheckServing(ctx context.Context) error {
	_, err := p.readiness(ctx)
	return err
}

// readiness returns the node's reply, if it gave one, and the error of CheckServing.
func (p *Process) readiness(ctx context.Context) (none apitypes.Readiness, _ error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+"/readyz", nil)
	if err != nil {
		return none, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return none, err
	}
	defer response.Body.Close()
	var reply struct {
		apitypes.Readiness
		Reason apitypes.Reason
	}
	switch err := json.NewDecoder(response.Body).Decode(&reply); {
	case err != nil || response.StatusCode != http.StatusOK:
		return none, fmt.Errorf("node %d is not ready: %s", p.ID, reply.Reason.Message)
	case reply.NeedsRestore:
		return reply.Readiness, ErrNeedsRestore
	case reply.Leaderless > 0:
		return reply.Readiness, fmt.Errorf("node %d knows no leader for %d of its groups", p.ID, reply.Leaderless)
	}
	return reply.Readiness, nil
}
