package access

import (
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

func startWithProvider(t *testing.T, nodes int) (*clinic, *oidctest.Provider) {
	c, provider := start(t, clustertest.Options{Nodes: nodes}), oidctest.Start(t)
	c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research", "--role", "operator=it")
	return c, provider
}

func TestBadTokensAreRefusedAndMakeNoNodeCallAnotherAddress(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	bait := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("a node asked the bait for %s", r.URL) }))
	defer bait.Close()
	good, stranger := provider.Claims("ada", "research"), oidctest.Start(t).Key()
	parts := strings.Split(provider.Token(good), ".")
	publicKey, err := x509.MarshalPKIXPublicKey(provider.Key().Public().Key)
	must(t, err)
	with := func(name string, value any) string { return provider.Token(good, oidctest.Claims{name: value}) }
	for name, token := range map[string]string{
		"expired":               with("exp", time.Now().Add(-time.Second).Unix()),
		"without an expiry":     with("exp", nil),
		"not yet valid":         with("nbf", time.Now().Add(time.Hour).Unix()),
		"from the future":       with("iat", time.Now().Add(time.Hour).Unix()),
		"for another client":    with("aud", "payroll"),
		"issued to another":     provider.Token(good, oidctest.Claims{"aud": []string{"payroll", oidctest.ClientID}, "azp": "payroll"}),
		"shared with another":   with("aud", []string{"payroll", oidctest.ClientID}),
		"held by a client_id":   with("client_id", "payroll"),
		"held by an appid":      with("appid", "payroll"),
		"held by a cid":         with("cid", "payroll"),
		"an access token":       oidctest.Sign(provider.Key(), jose.RS256, map[jose.HeaderKey]any{jose.HeaderType: "at+JWT"}, good),
		"for nobody":            with("aud", []string{}),
		"of another issuer":     with("iss", bait.URL),
		"without a subject":     with("sub", ""),
		"unsigned":              base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + parts[1] + ".",
		"without a signature":   parts[0] + "." + parts[1] + ".",
		"altered":               parts[0] + "." + strings.Split(with("groups", []string{"it"}), ".")[1] + "." + parts[2],
		"forged":                oidctest.Sign(&jose.JSONWebKey{Key: stranger.Key, KeyID: provider.Key().KeyID}, jose.RS256, nil, good),
		"keyed with the public": oidctest.Sign(&jose.JSONWebKey{Key: publicKey, KeyID: provider.Key().KeyID}, jose.HS256, nil, good),
		"with its own key":      oidctest.Sign(stranger, jose.RS256, map[jose.HeaderKey]any{"jku": bait.URL, "x5u": bait.URL, "jwk": stranger.Public()}, good),
	} {
		status, shown := c.send(token, "GET /v1/me", nil)
		if state, _ := c.psql("ada@example.org", token, openQuery); status != http.StatusUnauthorized || state != "28P01" {
			t.Errorf("a token that is %s got %d %s, and the SQLSTATE %q", name, status, shown, state)
		}
	}
	elsewhere := oidctest.Claims{"groups": nil, "_claim_names": oidctest.Claims{"groups": "a"}, "_claim_sources": oidctest.Claims{"a": oidctest.Claims{"endpoint": bait.URL}}}
	c.expect(provider.Token(good, elsewhere), openQuery, "no_role")
	if users, err := c.Admin.Users(t.Context()); err != nil || len(users) != 1 {
		t.Errorf("the users are %+v, %v", users, err)
	}

	var flood sync.WaitGroup
	before, began := provider.KeyFetches.Load(), time.Now()
	for i := range 50 {
		flood.Go(func() {
			c.expect(oidctest.Sign(&jose.JSONWebKey{Key: stranger.Key, KeyID: fmt.Sprint(i)}, jose.RS256, nil, good), openQuery, "unknown_token")
		})
	}
	flood.Wait()
	if fetches := provider.KeyFetches.Load() - before; float64(fetches) > 1+time.Since(began).Seconds() {
		t.Errorf("unknown keys caused %d fetches in %v", fetches, time.Since(began))
	}

	// A token that was accepted is remembered, and must expire all the same.
	brief := with("exp", time.Now().Add(3*time.Second).Unix())
	clustertest.Await(t, func() error {
		if _, shown := c.send(brief, "GET /v1/me", nil); !strings.Contains(shown, "token_expired") {
			return fmt.Errorf("got %s", shown)
		}
		return nil
	})
	c.expect(provider.Token(good), openQuery, "answered")
}

func TestAPersonIsOneUserWhoseGroupsFollowTheirNewestToken(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 3)
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--group", "clinicians", "--user", "admin")
	const ada = "sso:ada@example.org"
	nameOf := func(node int, token string) string {
		user, err := c.Through(node).WithToken(token).Me(t.Context())
		if err != nil {
			return err.Error()
		}
		return user.Name
	}
	groups := []string{"research", "clinicians"}
	for i := range 200 {
		groups = append(groups, fmt.Sprintf("%036d", i))
	}
	first := provider.Token(provider.Claims("ada", groups...))
	var together sync.WaitGroup
	for node := 1; node <= 3; node++ {
		together.Go(func() {
			if name := nameOf(node, first); name != ada {
				t.Errorf("node %d says %s", node, name)
			}
		})
	}
	together.Wait()
	if state, shown := c.psql("ada@example.org", first, secretQuery); state != "" {
		t.Errorf("got %s %s", state, shown)
	}
	for subject, email := range map[string]string{"eve": "ada@example.org", "admin": "admin", "odd|one": "../"} {
		token := provider.Token(provider.Claims(subject, "research"), oidctest.Claims{"email": email})
		for node := 1; node <= 3; node++ {
			together.Go(func() {
				if name := nameOf(node, token); name == ada || !strings.HasPrefix(name, "sso:") {
					t.Errorf("%s became %s", subject, name)
				}
			})
		}
		together.Wait()
		c.expect(token, secretQuery, "access_denied")
	}

	moved := provider.Token(provider.Claims("ada", "research", "it"), oidctest.Claims{"email": "lovelace@example.org"})
	if name := nameOf(2, moved); name != ada {
		t.Errorf("with a new address she is %s", name)
	}
	clustertest.Await(t, func() error { // until the new groups are on record
		_, err := c.Admin.WithToken(moved).Users(t.Context())
		return err
	})
	c.expect(first, secretQuery, "access_denied")
	c.expect(first, openQuery, "answered")
	if _, err := c.Admin.WithToken(moved).RevokeTokens(t.Context(), "admin"); !apitypes.HasCode(err, "last_operator") {
		t.Errorf("revoking the last local operator gave %v", err)
	}
	if _, err := c.Admin.AddToken(t.Context(), ada, client.NewToken{}); !apitypes.HasCode(err, "invalid_change") {
		t.Errorf("a local token for her gave %v", err)
	}

	c.Run("user", "revoke", ada)
	later := provider.Token(provider.Claims("ada", "research"))
	c.expect(later, openQuery, "token_revoked")
	c.Run("user", "admit", ada)
	c.expect(first, openQuery, "token_revoked")
	later = provider.Token(provider.Claims("ada", "research"), oidctest.Claims{"iat": time.Now().Unix()})
	c.expect(later, openQuery, "answered")
	c.Run("dataset", "policy", "clinic", "--limit", ada+"=0")
	c.expect(later, openQuery, "over_limit")
	c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=others")
	c.expect(later, openQuery, "no_role")
	c.Run("user", "sign-on", "--off")
	c.expect(later, openQuery, "unknown_token")
	c.expectInExport(`"subject":"ada"`, `"kind":"admit_user"`, `"roles":{"analyst":["others"]}`, `"kind":"set_groups","user":"`+ada+`","groups":["it","research"]`)
}

func TestKeysRotateAndJobsNeedNoProvider(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	old := provider.Token(provider.Claims("ada", "research"))
	c.expect(old, openQuery, "answered")
	provider.RotateKey()
	c.expect(provider.Token(provider.Claims("ada", "research")), openQuery, "answered")
	c.expect(old, openQuery, "unknown_token")
	clustertest.Await(t, func() error {
		if _, export := c.send(c.AdminToken, "GET /v1/datasets/clinic/audit", nil); !strings.Contains(export, "sign_on_keys") {
			return fmt.Errorf("the new key is not on record: %s", export)
		}
		return nil
	})

	provider.Close()
	c.Kill(1)
	c.Restart(1)
	c.AwaitServing(1)
	c.expect(provider.Token(provider.Claims("bob", "research")), openQuery, "answered")
}

func TestAKeyThatChangedWhileTheCatalogHadNoMajorityIsRecordedLater(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 3)
	c.expect(provider.Token(provider.Claims("ada", "it")), openQuery, "wrong_role")
	c.Kill(2)
	c.Kill(3)
	provider.RotateKey()
	if status, shown := c.send(provider.Token(provider.Claims("ada", "it")), "GET /v1/me", nil); status != http.StatusOK {
		t.Fatalf("got %d %s", status, shown)
	}
	provider.Close()
	time.Sleep(8 * time.Second) // the first try to record the key has ended
	c.Restart(2)
	c.Restart(3)
	clustertest.Await(t, func() error {
		if _, export := c.send(c.AdminToken, "GET /v1/datasets/clinic/audit", nil); !strings.Contains(export, "sign_on_keys") {
			return fmt.Errorf("the new key is not on record: %s", export)
		}
		return nil
	})
}

func TestARevokedPersonStaysOutUnderANewIssuer(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	for _, person := range []string{"ada", "bob"} {
		c.expect(provider.Token(provider.Claims(person, "research")), openQuery, "answered")
	}
	c.Run("user", "revoke", "sso:ada@example.org")
	for range 2 {
		provider = oidctest.Start(t)
		c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research")
		c.expect(provider.Token(provider.Claims("bob", "research")), openQuery, "answered")
		c.expect(provider.Token(provider.Claims("ada", "research")), openQuery, "token_revoked")
	}
	users, err := c.Admin.Users(t.Context())
	must(t, err)
	c.Run("user", "admit", users[len(users)-1].Name)
	c.expect(provider.Token(provider.Claims("ada", "research"), oidctest.Claims{"iat": time.Now().Unix() + 1}), openQuery, "answered")
}

func TestARevokedPersonWhoseNameNoUserCanHaveStaysOutUnderANewIssuer(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	token := func(subject, email string) string {
		return provider.Token(provider.Claims(subject, "research"), oidctest.Claims{"email": email})
	}
	c.expect(token("1", "pat.o'brien@example.org"), openQuery, "answered")
	users, err := c.Admin.Users(t.Context())
	must(t, err)
	c.Run("user", "revoke", users[len(users)-1].Name)
	provider = oidctest.Start(t)
	c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research")
	c.expect(token("2", "pat.o'brien@example.org"), openQuery, "token_revoked")
	c.expect(token("1", "pat.o'neill@example.org"), openQuery, "token_revoked")
	c.expect(token("3", "sam.o'brien@example.org"), openQuery, "answered")
}
