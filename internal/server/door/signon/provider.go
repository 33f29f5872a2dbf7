package signon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"ration/internal/admission"
	"ration/internal/apitypes"
	"ration/internal/catalog"
)

// This file has every call that a node makes to a provider.

const mostKeySetBytes = 256 << 10

// caller follows no redirect, so it reaches only the address that it is given.
var caller = &http.Client{Timeout: 5 * time.Second, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// Discover asks a provider for its addresses and its keys.
func Discover(ctx context.Context, issuer string) (found catalog.Discovered, err error) {
	if err := checkAddress(issuer, issuer); err != nil {
		return found, err
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, caller), issuer)
	if err != nil {
		return found, err
	}
	var document struct {
		KeysURL  string   `json:"jwks_uri"`
		Scopes   []string `json:"scopes_supported"`
		Subjects []string `json:"subject_types_supported"`
	}
	if err := provider.Claims(&document); err != nil {
		return found, err
	}
	found = catalog.Discovered{
		AuthorizationURL: provider.Endpoint().AuthURL, TokenURL: provider.Endpoint().TokenURL, KeysURL: document.KeysURL,
		Scopes: []string{oidc.ScopeOpenID, "profile", "email"}, IsPairwise: slices.Contains(document.Subjects, "pairwise"),
	}
	if slices.Contains(document.Scopes, "groups") { // some providers need it, and others refuse it
		found.Scopes = append(found.Scopes, "groups")
	}
	for _, address := range []string{found.AuthorizationURL, found.TokenURL, found.KeysURL} {
		if err := checkAddress(address, issuer); err != nil {
			return found, err
		}
	}
	keys, err := fetchKeys(ctx, found.KeysURL)
	found.Keys = keys.encode()
	return found, err
}

// checkAddress requires TLS, unless both the address and the issuer are on this machine.
func checkAddress(address, issuer string) error {
	isLoopback := func(address string) bool {
		parsed, err := url.Parse(address)
		return err == nil && (parsed.Hostname() == "localhost" || net.ParseIP(parsed.Hostname()).IsLoopback())
	}
	if parsed, err := url.Parse(address); err == nil && (parsed.Scheme == "https" || parsed.Scheme == "http" && isLoopback(address) && isLoopback(issuer)) {
		return nil
	}
	return fmt.Errorf("%.200q is not an https:// address", address)
}

func get(ctx context.Context, address string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	return caller.Do(request)
}

func fetchKeys(ctx context.Context, address string) (keySet, error) {
	reply, err := get(ctx, address)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	text, err := io.ReadAll(io.LimitReader(reply.Body, mostKeySetBytes))
	keys := readKeys(text)
	if err == nil && (reply.StatusCode != http.StatusOK || keys == nil) {
		err = fmt.Errorf("%s replied %s, and lists no public signing key", address, reply.Status)
	}
	return keys, err
}

// AwaitNextSecond returns a time that divides the provider's tokens: those from before the call have an earlier iat.
// That takes the provider's own clock, which may be ahead. If it is not to be had, the node's stands in.
func AwaitNextSecond(ctx context.Context, provider *catalog.Provider) time.Time {
	var stated time.Time
	if provider != nil {
		if reply, err := get(ctx, provider.KeysURL); err == nil {
			stated, _ = http.ParseTime(reply.Header.Get("Date")) // it stays zero if there is none
			reply.Body.Close()
		}
	}
	now := time.Now()
	if stated.After(now) && stated.Sub(now) <= mostClockSkew {
		now = stated
	}
	_ = admission.Sleep(ctx, time.Second) // the caller notices that ctx has ended
	return now.Truncate(time.Second).Add(time.Second)
}

// Exchange trades the console's authorization code for an ID token. The node does that, so that the page calls no other host.
// The token is checked when it is used, like any other. A code is sent only once, as even a refusal may use it up.
func (s *Service) Exchange(ctx context.Context, provider *catalog.Provider, code apitypes.SignOnCode) (apitypes.SignOnToken, error) {
	config := oauth2.Config{
		ClientID: provider.ClientID, RedirectURL: code.RedirectURL, Endpoint: oauth2.Endpoint{TokenURL: provider.TokenURL, AuthStyle: oauth2.AuthStyleInParams},
	}
	client, asPage := *caller, s.callsAsPage(provider, code)
	if asPage {
		client.Transport = fromPage(code.RedirectURL)
	}
	tokens, err := config.Exchange(oidc.ClientContext(ctx, &client), code.Code, oauth2.VerifierOption(code.Verifier))
	failure, reason := "sign_on_failed", "it sent no ID token"
	if refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err); isRefused && refusal.ErrorCode != "" {
		reason = strings.TrimSpace(refusal.ErrorCode + " " + refusal.ErrorDescription)
		if wrong := wrongWays[asPage]; strings.Contains(reason, wrong.sign) {
			failure = wrong.code
			s.learnt.Store(&way{provider.TokenURL, provider.ClientID, !asPage})
		}
	} else if err != nil {
		return apitypes.SignOnToken{}, errUnreachable
	} else if token, _ := tokens.Extra("id_token").(string); token != "" {
		return apitypes.SignOnToken{Token: token}, nil
	}
	return apitypes.SignOnToken{}, apitypes.Errorf(http.StatusBadRequest, failure, "the provider did not sign you on (%.400s): try again, or show this to an operator", reason)
}

// Entra ID serves a single-page application only if it names its origin, and other clients only if they don't.
// wrongWays has how it refuses each guess, and the code at which the console starts again.
var wrongWays = map[bool]struct{ sign, code string }{false: {"AADSTS9002327", "origin_needed"}, true: {"AADSTS9002326", "origin_refused"}}

// A way is how a provider has asked to be sent a client's codes.
type way struct {
	tokenURL, client string
	asPage           bool
}

// callsAsPage guesses from Entra ID's address, unless the caller or this node knows better. Its usual kind of client for a web page is a single-page application.
func (s *Service) callsAsPage(provider *catalog.Provider, code apitypes.SignOnCode) bool {
	if code.AsPage != nil {
		return *code.AsPage
	}
	if learnt := s.learnt.Load(); learnt != nil && learnt.tokenURL == provider.TokenURL && learnt.client == provider.ClientID {
		return learnt.asPage
	}
	return strings.Contains(provider.TokenURL, "/oauth2/v2.0/token")
}

// fromPage sends requests with the origin of the page at a URL.
type fromPage string

func (page fromPage) RoundTrip(request *http.Request) (*http.Response, error) {
	address, err := url.Parse(string(page))
	if err != nil {
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Origin", address.Scheme+"://"+address.Host)
	return http.DefaultTransport.RoundTrip(request)
}
