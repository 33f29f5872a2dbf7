package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ration/client"
	"ration/internal/cluster/transport"
	"ration/internal/deploy"
)

// A replacement is one argument of "ration cluster replace".
type replacement struct {
	old  uint32
	site []string // the new machine, unless the cluster is local
}

func newReplaceCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	command := &cobra.Command{
		Use:   "replace --dir DIR ID=HOST[:PORT][@ZONE]...",
		Short: "Replace any number of nodes, dead or alive, with new machines",
		Long: `Adds each new machine in its old node's zone, unless you give another, and writes its
configuration folder under DIR. Install and start those while the command waits. It removes
the old nodes once the others have all their data. If it is interrupted, repeat it.
For a cluster of "ration up", give only the IDs.`,
		Example: "  ration cluster replace --dir cluster 2=d.example.org 5=e.example.org@west",
		Args:    cobra.MinimumNArgs(1),
	}
	command.Flags().StringVar(&dir, "dir", "", "the cluster's `folder`")
	command.Flags().DurationVar(&wait, "wait", time.Hour, "how long to wait for the new nodes to start and get their data")
	command.MarkFlagRequired("dir")
	return withClient(command, func(command *cobra.Command, cluster *client.Client, args []string) error {
		deadline := time.Now().Add(wait)
		joining, err := openForJoining(command.Context(), cluster, dir)
		if err != nil {
			return err
		}
		wanted, err := joining.parseReplacements(args)
		if err != nil {
			return err
		}
		added, old := []plannedNode{}, []uint32{}
		for _, r := range wanted {
			node, isMember := nodeIn(joining.status, r.old)
			if !isMember {
				continue
			}
			if old = append(old, r.old); joining.folder.Local() && node.State == "draining" {
				continue // by an earlier try, and each try would choose another port
			}
			site, err := joining.siteOf(r)
			if err != nil {
				return err
			}
			planned, err := joining.add(command.Context(), site, r.old, command.ErrOrStderr())
			if err != nil {
				return err
			}
			added = append(added, planned)
		}
		if cluster, err = joining.outlasting(command, old, added); err != nil {
			return err
		}
		defer cluster.Close()
		if err := removeNodes(command, cluster, old, deadline); err != nil {
			return fmt.Errorf("%w\nThe new nodes stay added. Repeat this command to go on", err)
		}
		status, err := awaitStatus(command.Context(), cluster, deadline, func(status client.Status) bool { return haveStarted(status, added) })
		if err == nil && !haveStarted(status, added) {
			err = errors.New(`the old nodes are removed, but some new ones have yet to start: see "ration status"`)
		}
		if err != nil {
			return err
		}
		return printResult(command, map[string]any{"added": added, "removed": old}, func(w io.Writer) {
			printRemoved(w, old, nil)
			for _, planned := range added {
				fmt.Fprintf(w, "Node %d serves at %s. Give that to clients, proxies and Prometheus.\n", planned.ID, planned.URL)
			}
		})
	})
}

// outlasting returns a client that also knows the new nodes, if the command was pointed at any of the old ones.
func (j *joining) outlasting(command *cobra.Command, old []uint32, added []plannedNode) (*client.Client, error) {
	config, err := clientConfig(command)
	if err != nil {
		return nil, err
	}
	isGiven := func(id uint32) bool {
		node, _ := nodeIn(j.status, id)
		return slices.ContainsFunc(config.URLs, func(url string) bool { return strings.Trim(url, " /") == node.URL })
	}
	if slices.ContainsFunc(old, isGiven) {
		for _, planned := range added {
			config.URLs = append(config.URLs, planned.URL)
		}
	}
	return client.New(config)
}

func haveStarted(status client.Status, added []plannedNode) bool {
	return !slices.ContainsFunc(added, func(planned plannedNode) bool {
		node, _ := nodeIn(status, uint32(planned.ID))
		return !node.Up || node.NotReady != ""
	})
}

func nodeIn(status client.Status, id uint32) (node client.NodeStatus, isMember bool) {
	if i := slices.IndexFunc(status.Nodes, func(node client.NodeStatus) bool { return node.ID == id }); i >= 0 {
		return status.Nodes[i], true
	}
	return node, false
}

// parseReplacements checks all arguments before anything is changed. A node may be gone only if an earlier try has removed it.
func (j *joining) parseReplacements(args []string) (wanted []replacement, _ error) {
	owners := map[string]uint32{}
	for _, node := range j.status.Nodes {
		owners[node.PeerAddress] = node.ID
	}
	taken := map[string]bool{}
	for _, arg := range args {
		words := strings.SplitN(arg, "=", 2)
		id, err := parseNodeID(words[0])
		if err != nil {
			return nil, err
		}
		r := replacement{id, words[1:]}
		site, err := j.siteOf(r)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", arg, err)
		}
		node, isMember := nodeIn(j.status, id)
		isLocal, owner := j.folder.Local(), owners[site.PeerAddress()]
		isRepeat := isLocal && j.folder.HasNode(transport.NodeID(id)) || !isLocal && owner > id && (!isMember || node.State == "draining")
		switch {
		case slices.ContainsFunc(wanted, func(other replacement) bool { return other.old == id }) || !isLocal && taken[site.PeerAddress()]:
			return nil, fmt.Errorf("%s: its node or its machine is named twice", arg)
		case !isMember && !isRepeat:
			return nil, fmt.Errorf(`there is no node %d; "ration status" lists the nodes`, id)
		case !isLocal && owner != 0 && !isRepeat:
			return nil, fmt.Errorf(`node %d has the address of %s. A new machine at a node's own address needs only that node's folder, and "ration disk new"`, owner, arg)
		}
		wanted, taken[site.PeerAddress()] = append(wanted, r), true
	}
	return wanted, nil
}

// siteOf gives the new node the old one's zone by default. It is a spare if that one is.
func (j *joining) siteOf(r replacement) (deploy.Site, error) {
	site, err := siteOfNewNode(j.folder, r.site)
	old, _ := nodeIn(j.status, r.old)
	site.Zone, site.Spare = cmp.Or(site.Zone, old.Zone), old.State == "spare" || old.StandsIn
	for _, added := range j.status.Nodes {
		if added.PeerAddress == site.PeerAddress() { // by an earlier try, which has drained the old one
			site.Spare = added.State == "spare" || added.StandsIn
		}
	}
	return site, err
}
