package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"ration/internal/apitypes"
)

// The lines of the security log.
type (
	SecurityEvent  = apitypes.SecurityEvent
	SecurityLogEnd = apitypes.SecurityLogEnd
)

// SecurityLogOptions choose what to export. The zero value takes every event, and needs every node.
type SecurityLogOptions struct {
	Since, Until string // a date, or a time as in RFC 3339; Until is left out
	User         string
	Kinds        []string
	Partial      bool // leaves out the nodes that do not answer
}

// ExportSecurityLog streams the nodes' events to w as JSON lines, and returns the last line, which says what they cover.
// It needs the role auditor. After ErrCutShort, discard what w has and call again.
func (c *Client) ExportSecurityLog(ctx context.Context, options SecurityLogOptions, w io.Writer) (end SecurityLogEnd, _ error) {
	const silence = 2 * time.Minute // in which the nodes look for rare events
	query := url.Values{
		"since": {options.Since}, "until": {options.Until}, "user": {options.User},
		"kind": {strings.Join(options.Kinds, ",")}, "partial": {fmt.Sprint(options.Partial)},
	}
	var last lastLine
	if err := c.sender.download(ctx, request{method: http.MethodGet, path: "/v1/security-log", query: query, timeout: silence}, io.MultiWriter(w, &last)); err != nil {
		return end, err
	}
	if json.Unmarshal(last, &end) != nil || end.Kind != "end" {
		return end, fmt.Errorf("%w: the export has no end line", ErrCutShort)
	}
	return end, nil
}

// lastLine keeps only that of what is written to it.
type lastLine []byte

func (l *lastLine) Write(data []byte) (int, error) {
	all := append(*l, data...)
	start := bytes.LastIndexByte(bytes.TrimSuffix(all, []byte("\n")), '\n') + 1
	*l = append(all[:0], all[start:]...)
	return len(data), nil
}
