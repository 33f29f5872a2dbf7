package httpapi

import (
	"net/http"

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
		return c.reply(apitypes.Reply{Status: http.StatusOK, Body: answeredJSON(outcome)})
	}
	return c.reply(apitypes.NewReply(outcome.State.Status(), outcome.Job))
}

// answeredJSON writes an answered apitypes.Job around the answer's own bytes. A
// retry must get the same bytes from every release, so the layout never changes.
func answeredJSON(outcome pipeline.Outcome) []byte {
	const otherFieldsBytes = 160
	body := make([]byte, 0, len(outcome.ID)+len(outcome.Answer)+len(outcome.Receipt)+otherFieldsBytes)
	body = canonical.AppendString(append(body, `{"id":`...), outcome.ID)
	body = outcome.From.Append(append(body, `,"state":"answered","from":"`...))
	body = outcome.To.Append(append(body, `","to":"`...))
	body = append(append(body, `",`...), outcome.Answer[1:len(outcome.Answer)-1]...)
	body = outcome.Charged.Append(append(body, `,"charged":`...))
	if outcome.Reused {
		body = append(body, `,"reused":true`...)
	}
	if outcome.Receipt != nil {
		body = append(append(body, `,"receipt":`...), outcome.Receipt...)
	}
	return append(body, '}')
}
