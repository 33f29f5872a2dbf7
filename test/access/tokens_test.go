package access

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode"

	"ration/client"
	"ration/internal/apitypes"
	"ration/internal/testing/clustertest"
	"ration/internal/testing/oidctest"
)

// submitWaiting sends a job that waits for budget.
func (c *clinic) submitWaiting(token string, wait time.Duration) string {
	request := job(openQuery)
	request.Rho, request.Patience = "900", new(apitypes.MaxPatience.Seconds())
	return outcomeOf(c.Admin.WithToken(token).Submit(c.t.Context(), "waits", request, wait))
}

func TestOnlyAPersonsNewestTokenChangesTheirGroups(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	c.Run("dataset", "access", "clinic", "--table", "visits", "--column", "diagnosis_secret", "--group", "clinicians")
	token := func(groups ...string) string { return provider.Token(provider.Claims("ada", groups...)) }
	first, withMore, withNone, newest := token("research"), token("research", "clinicians"), token(), token("research")
	if got := c.submitWaiting(first, 0); got != "waiting" {
		t.Fatalf("the job is %s", got)
	}
	clustertest.Await(t, func() error { // a request waits only a moment for its token to be on record
		c.expect(newest, secretQuery, "access_denied")
		if _, export := c.send(c.AdminToken, "GET /v1/datasets/clinic/audit", nil); !strings.Contains(export, "set_groups") {
			return fmt.Errorf("the newest token is not on record: %s", export)
		}
		return nil
	})
	c.expect(withMore, secretQuery, "access_denied")
	c.expect(withNone, openQuery, "no_role")
	linked := oidctest.Claims{"_claim_names": oidctest.Claims{"groups": "a"}, "_claim_sources": oidctest.Claims{"a": oidctest.Claims{"endpoint": provider.URL}}}
	for _, link := range []oidctest.Claims{linked, {"hasgroups": true}} {
		c.expect(provider.Token(provider.Claims("ada"), link), openQuery, "no_role")
	}
	if got := c.submitWaiting(newest, 0); got != "waiting" {
		t.Errorf("the job is now %s", got)
	}
}

func TestOnlyAVerifiedAddressNamesAUser(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	for verified, isNamed := range map[any]bool{nil: false, false: false, "false": false, "0": false, 0: false, "10": false, true: true, "true": true, "True": true, "1": true, 1: true} {
		for _, claim := range []string{"email_verified", "xms_edov"} {
			subject := fmt.Sprintf("%s-%T-%[2]v", claim, verified)
			token := provider.Token(provider.Claims(strings.Map(lettersAndDigits, subject), "research"), oidctest.Claims{"email_verified": nil}, oidctest.Claims{claim: verified})
			if user, err := c.Admin.WithToken(token).Me(t.Context()); err != nil || strings.Contains(user.Name, "@") != isNamed {
				t.Errorf("with %s, the user is %+v, %v", subject, user, err)
			}
		}
	}
}

func lettersAndDigits(r rune) rune {
	if unicode.IsLetter(r) || unicode.IsDigit(r) {
		return r
	}
	return -1
}

func TestAnAdmissionAcceptsOnlyLaterTokensThoughTheProvidersClockIsAhead(t *testing.T) {
	t.Parallel()
	c, provider := start(t, clustertest.Options{Nodes: 3, Vault: "file://" + t.TempDir()}), oidctest.Start(t)
	c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research")
	const ada, ahead = "sso:ada@example.org", 2 * time.Minute
	provider.Ahead.Store(int64(ahead))
	issue := func() string {
		return provider.Token(provider.Claims("ada", "research"), oidctest.Claims{"iat": time.Now().Add(ahead).Unix()})
	}
	for range 2 {
		seen := issue()
		for node := 1; node <= 3; node++ {
			_, err := c.Through(node).WithToken(seen).Me(t.Context())
			must(t, err)
		}
		time.Sleep(time.Second)
		unseen := issue()
		c.Run("user", "revoke", ada)
		c.Run("user", "admit", ada)
		c.expect(seen, openQuery, "token_revoked")
		c.expect(unseen, openQuery, "token_revoked")
	}
}

func TestARequestEndsWhenItsTokenExpires(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	c.expect(provider.Token(provider.Claims("ada", "research")), openQuery, "answered")
	began, brief := time.Now(), provider.Token(provider.Claims("ada", "research"), oidctest.Claims{"exp": time.Now().Add(4 * time.Second).Unix()})
	if got := c.submitWaiting(brief, 2*time.Minute); got != "token_expired" || time.Since(began) >= 2*time.Minute {
		t.Errorf("got %s after %v", got, time.Since(began))
	}
}

func TestANewClientIDAtAPairwiseProviderMustBeMeant(t *testing.T) {
	t.Parallel()
	c, provider := startWithProvider(t, 1)
	provider.IsPairwise.Store(true)
	c.expect(provider.Token(provider.Claims("ada", "research")), openQuery, "answered")
	set := func(id string, newUsers bool) error {
		_, err := c.Admin.SetSignOn(t.Context(), client.SignOn{Issuer: provider.URL, ClientID: id, Roles: map[string][]string{"analyst": {"research"}}, NewUsers: newUsers})
		return err
	}
	must(t, set(oidctest.ClientID, false))
	c.Run("user", "sign-on", "--off")
	if err := set("second", false); !apitypes.HasCode(err, "invalid_change") {
		t.Errorf("got %v", err)
	}
	must(t, set("second", true))
}

func TestACodeIsSentOnceAndInTheWayThatItsProviderWants(t *testing.T) {
	t.Parallel()
	c := start(t, clustertest.Options{Nodes: 1})
	for why, each := range map[string]struct {
		path        string
		wantsOrigin bool
		want        string
	}{
		"any provider":                    {"/token", false, "token token"},
		"Entra ID, for a page":            {"/tenant/oauth2/v2.0/token", true, "token token"},
		"Entra ID, for another client":    {"/tenant/oauth2/v2.0/token", false, "origin_refused token"},
		"Entra ID, behind another's path": {"/token", true, "origin_needed token"},
	} {
		provider := oidctest.Start(t)
		provider.Visitor.Store(new(provider.Claims("ada", "research")))
		provider.TokenURL.Store(new(provider.URL + each.path))
		provider.WantsOrigin.Store(&each.wantsOrigin)
		c.Run("user", "sign-on", "--issuer", provider.URL, "--client-id", oidctest.ClientID, "--role", "analyst=research", "--new-users")
		var got []string
		for range 2 {
			code := apitypes.SignOnCode{Verifier: "verifier", RedirectURL: "https://ration.example.org/"}
			code.Code = provider.Code(code.RedirectURL, code.Verifier)
			_, shown := c.send(c.AdminToken, "POST /v1/sign-on/finish", code)
			var reply struct {
				Token  string
				Reason struct{ Code string }
			}
			if must(t, json.Unmarshal([]byte(shown), &reply)); reply.Token != "" {
				reply.Reason.Code = "token"
			}
			got = append(got, reply.Reason.Code)
		}
		if strings.Join(got, " ") != each.want || provider.Redemptions.Load() != 2 {
			t.Errorf("at %s, %d requests for two codes gave %q", why, provider.Redemptions.Load(), got)
		}
	}
}
