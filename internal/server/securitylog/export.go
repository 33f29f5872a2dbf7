package securitylog

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/cluster/transport"
)

const (
	pageTimeout = 5 * time.Second
	// The pages that an export holds have about exportBytes together, and at least leastPageBytes each.
	exportBytes, leastPageBytes = 4 << 20, 16 << 10
)

// Network reaches every node's Log.Serve, this node's too.
type Network interface {
	Call(ctx context.Context, to transport.NodeID, kind transport.Kind, payload []byte) ([]byte, error)
}

// A cursor reads one stream of one node.
type cursor struct {
	network Network
	node    transport.NodeID
	request pageRequest
	page    page
	err     error
}

// fetch gets the next page, which may be empty.
func (c *cursor) fetch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	payload, _ := json.Marshal(c.request) // its times have been parsed
	var reply []byte
	if reply, c.err = c.network.Call(ctx, c.node, transport.SecurityLog, payload); c.err == nil {
		c.page = page{}
		c.err = json.Unmarshal(reply, &c.page)
	}
	c.request.From = c.page.Next
}

// hasLine fetches until there is one, or none is left.
func (c *cursor) hasLine(ctx context.Context) bool {
	for c.err == nil && len(c.page.Lines) == 0 && !c.page.IsLast {
		c.fetch(ctx)
	}
	return c.err == nil && len(c.page.Lines) > 0
}

// Export writes the events of all nodes in order of time, and then an apitypes.SecurityLogEnd. If some node doesn't
// answer it writes nothing and fails, unless partial is set. An error that comes later means that the export is cut short.
func Export(ctx context.Context, network Network, nodes []catalog.Node, filter Filter, partial bool, w io.Writer) error {
	cursors, end := openCursors(ctx, network, nodes, filter)
	var absent []uint32
	for _, node := range end.Nodes {
		if node.State == "absent" {
			absent = append(absent, node.Node)
		}
	}
	if absent != nil && !partial {
		return apitypes.Errorf(http.StatusServiceUnavailable, "nodes_absent",
			"nodes %v did not give their part of the security log, as they are down or not yet upgraded: bring them back, or ask for a partial export", absent)
	}
	out := bufio.NewWriterSize(w, leastPageBytes)
	var waiting []*cursor // in order of their next lines
	enqueue := func(c *cursor) error {
		if c.hasLine(ctx) {
			place, _ := slices.BinarySearchFunc(waiting, c, func(other, c *cursor) int {
				return cmp.Or(bytes.Compare(timeIn(other.page.Lines), timeIn(c.page.Lines)), cmp.Compare(other.request.Stream, c.request.Stream)) // a sign-in has the time of its read
			})
			waiting = slices.Insert(waiting, place, c)
		}
		return c.err
	}
	for _, c := range cursors {
		if err := enqueue(c); err != nil {
			return err
		}
	}
	for ; len(waiting) > 0; end.Events++ {
		c := waiting[0]
		length := bytes.IndexByte(c.page.Lines, '\n') + 1
		if _, err := out.Write(c.page.Lines[:length]); err != nil {
			return err
		}
		c.page.Lines, waiting = c.page.Lines[length:], slices.Delete(waiting, 0, 1)
		if err := enqueue(c); err != nil {
			return err
		}
	}
	if err := json.NewEncoder(out).Encode(end); err != nil {
		return err
	}
	return out.Flush()
}

// openCursors returns those of the nodes that answer, each with its first page.
func openCursors(ctx context.Context, network Network, nodes []catalog.Node, filter Filter) (cursors []*cursor, _ apitypes.SecurityLogEnd) {
	end := apitypes.SecurityLogEnd{Kind: "end", Format: Format}
	all := make([][streamCount]cursor, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		for id := range streamCount {
			c := &all[i][id]
			*c = cursor{network: network, node: node.ID, request: pageRequest{Filter: filter, Stream: id, Bytes: max(leastPageBytes, exportBytes/len(nodes)/int(streamCount))}}
			if node.State != catalog.Removed {
				calls.Go(func() { c.hasLine(ctx) })
			}
		}
	}
	calls.Wait()
	keptSince := func(c *cursor) string {
		if c.page.KeptSince.IsZero() {
			return ""
		}
		return c.page.KeptSince.Format(apitypes.EventTime)
	}
	for i, node := range nodes {
		covered, ofOthers, ofReads := apitypes.SecurityLogNode{Node: uint32(node.ID)}, &all[i][others], &all[i][reads]
		switch {
		case node.State == catalog.Removed:
			covered.State = "removed"
		case ofOthers.err != nil || ofReads.err != nil:
			covered.State = "absent"
		default:
			covered.State, covered.OthersSince, covered.ReadsSince = "exported", keptSince(ofOthers), keptSince(ofReads)
			cursors = append(cursors, ofOthers, ofReads)
		}
		end.Nodes = append(end.Nodes, covered)
	}
	return cursors, end
}
