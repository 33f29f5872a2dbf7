// Package oidctest runs an OpenID Connect provider on loopback.
package oidctest

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"
)

// ClientID is the audience of the provider's tokens.
const ClientID = "ration"

// Claims are a token's contents.
type Claims = map[string]any

// Provider has one signing key at a time. Its URL is its issuer.
type Provider struct {
	*httptest.Server
	// KeyFetches counts the requests for its keys.
	KeyFetches atomic.Int64
	// Visitor is whom it takes any browser for.
	Visitor atomic.Pointer[Claims]
	// Ahead is the time.Duration by which the date of its list of keys is ahead.
	Ahead atomic.Int64
	// IsPairwise and TokenURL are what it says of itself.
	IsPairwise atomic.Bool
	TokenURL   atomic.Pointer[string]
	// WantsOrigin, once set, makes it demand or refuse that header with a code, as Entra ID does. Redemptions counts the codes that it is sent.
	WantsOrigin atomic.Pointer[bool]
	Redemptions atomic.Int64

	key    atomic.Pointer[jose.JSONWebKey]
	issued atomic.Int64
	codes  sync.Map // from a code to the url.Values that asked for it
}

// Start returns a provider that serves until the test ends.
func Start(t testing.TB) *Provider {
	p, mux := &Provider{}, http.NewServeMux()
	p.RotateKey()
	p.issued.Store(time.Now().Add(-time.Hour).Unix())
	mux.HandleFunc("GET /.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		document := Claims{"issuer": p.URL, "authorization_endpoint": p.URL + "/authorize", "token_endpoint": p.TokenURL.Load(), "jwks_uri": p.URL + "/keys"}
		if p.IsPairwise.Load() {
			document["subject_types_supported"] = []string{"pairwise"}
		}
		reply(w, http.StatusOK, document)
	})
	mux.HandleFunc("GET /keys", func(w http.ResponseWriter, _ *http.Request) {
		p.KeyFetches.Add(1)
		w.Header().Set("Date", time.Now().Add(time.Duration(p.Ahead.Load())).UTC().Format(http.TimeFormat))
		reply(w, http.StatusOK, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.Key().Public()}})
	})
	mux.HandleFunc("GET /authorize", func(w http.ResponseWriter, r *http.Request) {
		asked, code := r.URL.Query(), rand.Text()
		p.codes.Store(code, asked)
		http.Redirect(w, r, asked.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": asked["state"]}.Encode(), http.StatusFound)
	})
	mux.HandleFunc("POST /token", p.exchange)
	mux.HandleFunc("POST /{tenant}/oauth2/v2.0/token", p.exchange)
	p.Server = httptest.NewServer(mux)
	p.TokenURL.Store(new(p.URL + "/token"))
	t.Cleanup(p.Close)
	return p
}

// Code returns one that the visitor could have been sent back with.
func (p *Provider) Code(redirectURL, verifier string) string {
	code := rand.Text()
	p.codes.Store(code, url.Values{
		"client_id": {ClientID}, "redirect_uri": {redirectURL}, "code_challenge_method": {"S256"}, "code_challenge": {oauth2.S256ChallengeFromVerifier(verifier)},
	})
	return code
}

// exchange takes a code once, and only with its PKCE verifier.
func (p *Provider) exchange(w http.ResponseWriter, r *http.Request) {
	p.Redemptions.Add(1)
	stored, _ := p.codes.LoadAndDelete(r.FormValue("code"))
	asked, _ := stored.(url.Values)
	if asked.Get("code_challenge_method") != "S256" || asked.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) ||
		asked.Get("redirect_uri") != r.FormValue("redirect_uri") || asked.Get("client_id") != ClientID || r.FormValue("client_id") != ClientID {
		reply(w, http.StatusBadRequest, Claims{"error": "invalid_grant"})
		return
	}
	origin := r.Header.Get("Origin")
	if wanted := p.WantsOrigin.Load(); wanted != nil && *wanted && origin+"/" != asked.Get("redirect_uri") {
		reply(w, http.StatusBadRequest, Claims{"error": "invalid_request", "error_description": "AADSTS9002327: only by cross-origin requests"})
		return
	} else if wanted != nil && !*wanted && origin != "" {
		reply(w, http.StatusBadRequest, Claims{"error": "invalid_request", "error_description": "AADSTS9002326: not by cross-origin requests"})
		return
	}
	token := Sign(p.Key(), jose.RS256, nil, *p.Visitor.Load(), Claims{"nonce": asked.Get("nonce")})
	reply(w, http.StatusOK, Claims{"access_token": rand.Text(), "token_type": "Bearer", "id_token": token})
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the caller may have gone
}

// Key returns the private signing key.
func (p *Provider) Key() *jose.JSONWebKey { return p.key.Load() }

// RotateKey retires the signing key for a new one.
func (p *Provider) RotateKey() {
	p.key.Store(&jose.JSONWebKey{Key: must(rsa.GenerateKey(rand.Reader, 2048)), KeyID: rand.Text()})
}

// Claims returns those of a valid token for SUBJECT@example.org. Each is issued a second after the last.
func (p *Provider) Claims(subject string, groups ...string) Claims {
	return Claims{
		"iss": p.URL, "aud": ClientID, "sub": subject, "email": subject + "@example.org", "email_verified": true, "groups": groups,
		"iat": p.issued.Add(1), "exp": time.Now().Add(time.Hour).Unix(),
	}
}

// Token signs claims with the provider's key. Later claims replace earlier ones.
func (p *Provider) Token(claims ...Claims) string { return Sign(p.Key(), jose.RS256, nil, claims...) }

// Sign makes a token with any key and any further headers.
func Sign(key *jose.JSONWebKey, algorithm jose.SignatureAlgorithm, headers map[jose.HeaderKey]any, claims ...Claims) string {
	builder := jwt.Signed(must(jose.NewSigner(jose.SigningKey{Algorithm: algorithm, Key: key}, &jose.SignerOptions{ExtraHeaders: headers})))
	for _, some := range claims {
		builder = builder.Claims(some)
	}
	return must(builder.Serialize())
}

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
