package httpapi

import (
	"net/http"

	"ration/internal/apitypes"
	"ration/internal/catalog"
)

func (s *Server) addRetentionRoutes() {
	handleJSON(s, route{
		name: "getRetention", method: http.MethodGet, path: "/v1/retention", roles: catalog.AllRoles,
		summary: "Get the time for which stored answers are kept",
	}, func(*call, none) (apitypes.Retention, error) {
		return apitypes.Retention{AnswerSeconds: new(uint32(s.Catalog.View().Retention.Period.Seconds()))}, nil
	})
	handleJSON(s, route{
		name: "setRetention", method: http.MethodPut, path: "/v1/retention", roles: catalog.Steward,
		summary: "Set the time for which stored answers are kept. Older ones are dropped for good.",
	}, func(c *call, retention apitypes.Retention) (apitypes.Retention, error) {
		if retention.AnswerSeconds == nil {
			return retention, badRequest("bad_retention", "give answer_seconds, with 0 to keep answers for good")
		}
		return retention, s.Catalog.SetRetention(c.context(), c.user.Name, *retention.AnswerSeconds)
	})
}
