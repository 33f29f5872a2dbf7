package signon

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"ration/internal/catalog"
)

const (
	// mostClockSkew is how far ahead of the node's clock a token may have been issued.
	mostClockSkew = 5 * time.Minute
	// mostSubjectBytes is OpenID Connect's own limit.
	mostSubjectBytes = 255
)

// algorithms are those with a public key. So a token cannot choose "none", or a secret that is shared.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

var errUnknownKey = badToken("it is signed with a key that the provider does not list")

var errGroupsElsewhere = &catalog.Error{Code: catalog.CodeNoRole, Message: "the token does not list your groups, most likely because you have too many: " +
	"ask an operator to have the sign-on provider list only those that Ration uses"}

func badToken(reason string) error {
	return &catalog.Error{Code: catalog.CodeUnknownToken, Message: fmt.Sprintf("the token is not a valid one from the sign-on provider (%.300s): sign on again", reason)}
}

// verify checks a token's signature, issuer, audience and times. It calls nobody.
func verify(ctx context.Context, provider *catalog.Provider, keys keySet, text string) (*catalog.Claims, error) {
	signed, err := jose.ParseSignedCompact(text, algorithms)
	if err != nil {
		return nil, badToken("it is malformed, or is not signed with a public key")
	}
	header := signed.Signatures[0].Header
	candidates := &oidc.StaticKeySet{PublicKeys: keys.named(header.KeyID)}
	if candidates.PublicKeys == nil {
		return nil, errUnknownKey
	}
	config := &oidc.Config{ClientID: provider.ClientID, SupportedSigningAlgs: []string{header.Algorithm}}
	token, err := oidc.NewVerifier(provider.Issuer, candidates, config).Verify(ctx, text)
	var claims map[string]any
	if err == nil {
		err = token.Claims(&claims)
	}
	switch _, expired := errors.AsType[*oidc.TokenExpiredError](err); {
	case expired:
		return nil, catalog.ErrSignOnExpired
	case err != nil:
		return nil, badToken(err.Error())
	case !isOfClient(token, claims, provider.ClientID): // that client could otherwise act as the person here
		return nil, badToken("it was issued to another client")
	case !isIDToken(header):
		return nil, badToken("it is no ID token")
	case token.Subject == "" || len(token.Subject) > mostSubjectBytes:
		return nil, badToken("it has no usable sub")
	case token.IssuedAt.Unix() <= 0 || time.Until(token.IssuedAt) > mostClockSkew:
		return nil, badToken("its iat is missing, or in the future")
	case withholdsGroups(claims, provider.GroupsClaim):
		return nil, errGroupsElsewhere
	}
	name, _ := claims[provider.NameClaim].(string)
	if provider.NameClaim == "email" && !isTrue(claims["email_verified"]) && !isTrue(claims["xms_edov"]) { // the second is Entra ID's
		name = "" // a steward might take the person for the owner of the address
	}
	identity := catalog.Identity{Issuer: provider.Issuer, Subject: token.Subject}
	return catalog.NewClaims(identity, name, textsIn(claims[provider.GroupsClaim]), token.IssuedAt, token.Expiry), nil
}

// isOfClient reports whether a token names no other client as its holder. Providers have several claims for that.
func isOfClient(token *oidc.IDToken, claims map[string]any, client string) bool {
	isNamed := false
	for _, name := range []string{"azp", "client_id", "appid", "cid"} {
		if claims[name] != nil && claims[name] != client {
			return false
		}
		isNamed = isNamed || claims[name] != nil
	}
	return isNamed || len(token.Audience) == 1
}

// isIDToken reports whether a token has no type of its own, as at+jwt is an access token's.
func isIDToken(header jose.Header) bool {
	kind, _ := header.ExtraHeaders[jose.HeaderType].(string)
	kind, isTyped := strings.CutSuffix(strings.TrimPrefix(strings.ToLower(kind), "application/"), "+jwt")
	return !isTyped || kind == "id_token"
}

// withholdsGroups reports whether a token says that the person has groups which it does not list. It shows no loss of any.
func withholdsGroups(claims map[string]any, groupsClaim string) bool {
	linked, _ := claims["_claim_names"].(map[string]any)
	return claims[groupsClaim] == nil && (linked[groupsClaim] != nil || groupsClaim == "groups" && isTrue(claims["hasgroups"]))
}

// isTrue allows for the providers that send a boolean as text, or as 1.
func isTrue(claim any) bool {
	text := fmt.Sprint(claim)
	return strings.EqualFold(text, "true") || text == "1"
}

// textsIn reads a claim that is a list of texts, or just one.
func textsIn(claim any) (texts []string) {
	list, isList := claim.([]any)
	if !isList {
		list = []any{claim}
	}
	for _, item := range list {
		if text, isText := item.(string); isText {
			texts = append(texts, text)
		}
	}
	return texts
}
