package httpapi

import (
	"net/http"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
	"ration/internal/server/door/signon"
)

func (s *Server) addSignOnRoutes() {
	handleJSON(s, route{
		name: "getSignOn", method: http.MethodGet, path: "/v1/sign-on", roles: catalog.Operator | catalog.Steward | catalog.Auditor,
		summary: "Get the sign-on provider, and the roles of its groups",
	}, s.getSignOn)
	handleChange(s, route{
		name: "setSignOn", method: http.MethodPut, path: "/v1/sign-on", roles: catalog.Operator, changesTokens: true, largestBody: 1 << 20,
		summary: "Name the sign-on provider, or turn single sign-on off",
	}, s.setSignOn)
	handleJSON(s, route{
		name: "startSignOn", method: http.MethodGet, path: "/v1/sign-on/start", roles: public,
		summary: "Get what a browser needs to sign on",
	}, s.startSignOn)
	s.handle(route{
		name: "finishSignOn", method: http.MethodPost, path: "/v1/sign-on/finish", roles: public,
		summary: "Trade an authorization code for a token", request: apitypes.SignOnCode{}, response: apitypes.SignOnToken{},
	}, s.finishSignOn)
}

func (s *Server) getSignOn(*call, none) (settings apitypes.SignOn, _ error) {
	if provider := s.Catalog.View().Provider; provider != nil {
		settings = provider.SignOn
	}
	return settings, nil
}

func (s *Server) setSignOn(c *call, settings apitypes.SignOn) (_ apitypes.SignOn, err error) {
	var found catalog.Discovered
	if (settings.Issuer == "") != (settings.ClientID == "") || (settings.Issuer == "") != (len(settings.Roles) == 0) {
		return settings, badRequest("bad_sign_on", "give an issuer, a client ID and the groups of at least one role, or none of these to turn single sign-on off")
	}
	if settings.Issuer != "" {
		if found, err = signon.Discover(c.context(), settings.Issuer); err != nil {
			return settings, badRequest("bad_sign_on", "this node finds no OpenID Connect provider there: %.300s", err)
		}
	}
	if err := s.awaitAccess(c, s.Catalog.SetProvider(c.context(), c.user.Name, settings, found)); err != nil {
		return settings, err
	}
	return s.getSignOn(c, none{})
}

func (s *Server) startSignOn(*call, none) (start apitypes.SignOnStart, _ error) {
	if provider := s.Catalog.View().Provider; provider != nil {
		start = apitypes.SignOnStart{AuthorizationURL: provider.AuthorizationURL, ClientID: provider.ClientID, Scopes: provider.Scopes}
	}
	return start, nil
}

func (s *Server) finishSignOn(c *call) error {
	provider := s.Catalog.View().Provider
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
	token, err := s.SignOn.Exchange(c.context(), provider, code)
	if err != nil {
		return err
	}
	return c.reply(apitypes.NewReply(http.StatusOK, token))
}
