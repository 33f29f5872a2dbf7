package httpapi

import (
	"context"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/schema"
)

// asItGoes encodes as apitypes.NewReply does, but holds no whole schema's text. The values belong to the catalog, so a slow reader costs nothing.
var asItGoes = json.JoinOptions(jsonv1.DefaultOptionsV1(), jsontext.EscapeForHTML(false), json.WithMarshalers(
	json.MarshalToFunc(func(encoder *jsontext.Encoder, d *schema.Dataset) error {
		return json.MarshalEncode(encoder, d.InFull())
	})))

// replyWithSchemas replies 200. A short reply is sent like any other.
func (c *call) replyWithSchemas(value any) error {
	c.ctx = context.WithoutCancel(c.ctx) // the work is done, so only the slowest pace of a transfer bounds the rest
	body := &pieces{to: &streamedBody{call: c, contentType: jsonType}}
	err := json.MarshalWrite(body, value, asItGoes)
	if err == nil && !body.to.started {
		return c.reply(apitypes.Reply{Status: http.StatusOK, Body: body.unsent})
	} else if err == nil {
		_, err = body.to.Write(body.unsent)
	}
	return body.to.finish(err)
}

// pieces gathers short writes. It passes nothing on until it has admission.ProgressBytes.
type pieces struct {
	to     *streamedBody
	unsent []byte
}

func (p *pieces) Write(data []byte) (_ int, err error) {
	if p.unsent = append(p.unsent, data...); len(p.unsent) >= admission.ProgressBytes {
		_, err = p.to.Write(p.unsent)
		p.unsent = p.unsent[:0]
	}
	return len(data), err
}
