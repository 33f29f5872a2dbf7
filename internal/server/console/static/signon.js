// Single sign-on: OpenID Connect's authorization code flow, with PKCE. The tab goes to the provider,
// and comes back with a code, which the node trades for a token.

import { call, get, signIn } from "./api.js";

const attemptKey = "ration-sign-on";
const redirectURL = `${location.origin}/`;

const base64url = (bytes) => btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const newSecret = () => base64url(crypto.getRandomValues(new Uint8Array(32)));

// findProvider returns undefined if single sign-on is off, or if the node does not say.
export async function findProvider() {
  const briefSeconds = 5;
  const provider = await get("/v1/sign-on/start", undefined, briefSeconds).catch(() => undefined);
  return provider?.authorization_url && provider;
}

// asPage is given only for a second attempt, after the provider has said how it wants a code to be sent.
export async function goToProvider(provider, asPage) {
  const attempt = { state: newSecret(), nonce: newSecret(), verifier: newSecret(), page: location.hash, asPage };
  sessionStorage.setItem(attemptKey, JSON.stringify(attempt));
  const challenge = base64url(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(attempt.verifier)));
  const parameters = {
    response_type: "code", client_id: provider.client_id, redirect_uri: redirectURL, scope: provider.scopes.join(" "),
    state: attempt.state, nonce: attempt.nonce, code_challenge: challenge, code_challenge_method: "S256",
  };
  const url = new URL(provider.authorization_url);
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.assign(url);
}

export const isBackFromProvider = () => new URLSearchParams(location.search).has("state");

// finishSignOn takes only the reply to this tab's own attempt. Otherwise a link could sign its reader in as somebody else.
export async function finishSignOn() {
  const reply = new URLSearchParams(location.search);
  const attempt = JSON.parse(sessionStorage.getItem(attemptKey));
  sessionStorage.removeItem(attemptKey);
  history.replaceState(null, "", `/${attempt?.page ?? ""}`);
  const notOurs = new Error("This sign-on was not started in this tab. Try again.");
  if (reply.get("state") !== attempt?.state) throw notOurs;
  if (!reply.has("code")) throw new Error(`The provider did not sign you on: ${reply.get("error_description") ?? reply.get("error")}`);
  const body = { code: reply.get("code"), verifier: attempt.verifier, redirect_url: redirectURL, as_page: attempt.asPage };
  const { token } = await call("POST", "/v1/sign-on/finish", { body }).catch((failure) => startAgain(failure, attempt));
  const claims = JSON.parse(atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
  if (claims.nonce !== attempt.nonce) throw notOurs;
  signIn(token);
}

// startAgain fetches another code, once, since a refusal may have used this one up. The tab then leaves this page.
async function startAgain(failure, attempt) {
  const asPage = { origin_needed: true, origin_refused: false }[failure.reason?.code];
  const provider = asPage !== undefined && attempt.asPage === undefined && (await findProvider());
  if (!provider) throw failure;
  await goToProvider(provider, asPage);
  return new Promise(() => {});
}
