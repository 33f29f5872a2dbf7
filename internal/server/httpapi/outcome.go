package httpapi

import (
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/canonical"
	"ration/internal/server/pipeline"
)

// replyOutcome sends where a job stands, or returns the error.
func (c *call) replyOutcome(outcome pipeline.Outcome, err error) error {
	if err != nil {
		return err
	}
	if outcome.State == apitypes.Answered {
		return c.replyAnswer(outcome)
	}
	return c.reply(apitypes.NewReply(outcome.State.Status(), outcome.Job))
}

// replyAnswer sends an answered apitypes.Job around the answer's own bytes. A
// retry must get the same bytes from every release, so the layout never changes.
func (c *call) replyAnswer(outcome pipeline.Outcome) error {
	const otherFieldsBytes = 160
	fields := outcome.Answer[1 : len(outcome.Answer)-1]
	size := len(outcome.ID) + len(outcome.Receipt) + otherFieldsBytes
	if len(fields) > admission.ProgressBytes { // it takes several writes anyway, so it is not copied
		opening := appendOpening(nil, outcome)
		return c.reply(apitypes.Reply{Status: http.StatusOK, Body: opening}, fields, appendClosing(nil, outcome))
	}
	body := append(appendOpening(make([]byte, 0, size+len(fields)), outcome), fields...)
	return c.reply(apitypes.Reply{Status: http.StatusOK, Body: appendClosing(body, outcome)})
}

func appendOpening(body []byte, outcome pipeline.Outcome) []byte {
	body = canonical.AppendString(append(body, `{"id":`...), outcome.ID)
	if body = append(body, `,"state":"answered",`...); outcome.From == nil { // see door.Checks.Browse
		return body
	}
	body = outcome.From.Append(append(body, `"from":"`...))
	body = outcome.To.Append(append(body, `","to":"`...))
	return append(body, `",`...)
}

func appendClosing(body []byte, outcome pipeline.Outcome) []byte {
	body = outcome.Charged.Append(append(body, `,"charged":`...))
	if outcome.Reused {
		body = append(body, `,"reused":true`...)
	}
	if outcome.Receipt != nil {
		body = append(append(body, `,"receipt":`...), outcome.Receipt...)
	}
	return append(body, '}')
}
