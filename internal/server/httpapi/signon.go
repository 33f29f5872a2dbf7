package httpapi

import (
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/door/signon"
)

func (h *userRoutes) addSignOnRoutes(s *Server) {
	handleJSON(s, route{
		name: "getSignOn", method: http.MethodGet, path: "/v1/sign-on", roles: catalog.Operator | catalog.Steward | catalog.Auditor,
		summary: "Get the sign-on provider, and the roles of its groups",
	}, h.getSignOn)
	handleChange(s, route{
		name: "setSignOn", method: http.MethodPut, path: "/v1/sign-on", roles: catalog.Operator, changesTokens: true, largestBody: 1 << 20,
		summary: "Name the sign-on provider, or turn single sign-on off",
	}, h.setSignOn)
	handleJSON(s, route{
		name: "startSignOn", method: http.MethodGet, path: "/v1/sign-on/start", roles: public,
		summary: "Get what a browser needs to sign on",
	}, h.startSignOn)
	s.handle(route{
		name: "finishSignOn", method: http.MethodPost, path: "/v1/sign-on/finish", roles: public,
		summary: "Trade an authorization code for a token", request: apitypes.SignOnCode{}, response: apitypes.SignOnToken{},
	}, h.finishSignOn)
}

func (h *userRoutes) getSignOn(*call, none) (settings apitypes.SignOn, _ error) {
	if provider := h.catalog.View().Provider; provider != nil {
		settings = provider.SignOn
	}
	return settings, nil
}

func (h *userRoutes) setSignOn(c *call, settings apitypes.SignOn) (_ apitypes.SignOn, err error) {
	var found catalog.Discovered
	if (settings.Issuer == "") != (settings.ClientID == "") || (settings.Issuer == "") != (len(settings.Roles) == 0) {
		return settings, badRequest("bad_sign_on", "give an issuer, a client ID and the groups of at least one role, or none of these to turn single sign-on off")
	}
	if settings.Issuer != "" {
		if found, err = signon.Discover(c.context(), settings.Issuer); err != nil {
			return settings, badRequest("bad_sign_on", "this node finds no OpenID Connect provider there: %.300s", err)
		}
	}
	if err := h.awaitAccess(c, h.catalog.SetProvider(c.context(), c.user.Name, settings, found)); err != nil {
		return settings, err
	}
	return h.getSignOn(c, none{})
}

func (h *userRoutes) startSignOn(*call, none) (start apitypes.SignOnStart, _ error) {
	if provider := h.catalog.View().Provider; provider != nil {
		start = apitypes.SignOnStart{AuthorizationURL: provider.AuthorizationURL, ClientID: provider.ClientID, Scopes: provider.Scopes}
	}
	return start, nil
}

func (h *userRoutes) finishSignOn(c *call) error {
	provider := h.catalog.View().Provider
	if provider == nil {
		return badRequest("bad_sign_on", "single sign-on is off: sign in with a token")
	}
	if c.admitted == nil { // other public routes are served all the same, but they call nobody
		return admission.ErrTooManyOpen
	}
	var code apitypes.SignOnCode
	if err := c.decode(&code, maxHeaderBytes); err != nil {
		return err
	}
	token, err := h.signOn.Exchange(c.context(), provider, code)
	if err != nil {
		return err
	}
	return c.reply(apitypes.NewReply(http.StatusOK, token))
}
