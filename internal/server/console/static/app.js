// Signing in, and the choice of page. A page is an async function of
// { user, argument, handed, signal } that returns its content; signal aborts when the user leaves it.

import { recheckAnswer, watchAnswers } from "./answer.js";
import { currentToken, get, onRefusedToken, retryPauseMillis, signedIn, signIn, signOut } from "./api.js";
import { budgetPage } from "./budget.js";
import { clusterPage } from "./cluster.js";
import { button, el, fill, notice } from "./dom.js";
import { jobsPage } from "./jobs.js";
import { learnNodes, linksToOthers, warnOfOpenJobs, warnOfSilence } from "./nodes.js";
import { queryPage } from "./query.js";
import { findProvider, finishSignOn, goToProvider, isBackFromProvider } from "./signon.js";
import { resumeCancelling } from "./verdict.js";
import { forget, keepOnlyFor, remember, unwanted } from "./work.js";

const pages = [
  { name: "query", title: "Query", roles: ["analyst"], render: queryPage },
  { name: "jobs", title: "Jobs", roles: ["analyst"], render: jobsPage },
  { name: "budget", title: "Budget", roles: ["analyst", "steward", "auditor"], render: budgetPage },
  { name: "cluster", title: "Cluster", roles: ["operator", "monitor"], render: clusterPage },
];

const [nav, account, main, banner] = ["pages", "account", "page", "banner"].map((id) => document.getElementById(id));
let visit = new AbortController();

// clear stops the page's requests, and leaves nothing of its user on it.
function clear() {
  visit.abort();
  for (const part of [nav, account, main, banner]) fill(part);
}

async function show() {
  if (isBackFromProvider()) return finishSignOn().then(enter, (error) => showSignIn(error.message));
  visit.abort();
  const { signal } = (visit = new AbortController());
  if (!signedIn()) return showSignIn();
  const signOutButton = button("Sign out", leave, { id: "sign-out" });
  if (!account.hasChildNodes()) fill(account, signOutButton); // the node may be unable to say whose token it is
  try {
    const user = await get("/v1/me", signal);
    keepOnlyFor(user.name);
    resumeCancelling();
    learnNodes(signal);
    user.is = (...roles) => roles.some((role) => user.roles.includes(role));
    const allowed = pages.filter((page) => user.is(...page.roles));
    const [, name, argument, handed] = location.hash.split("/").map(decodeURIComponent);
    const page = allowed.find((page) => page.name === name) ?? allowed[0];

    document.title = page ? `${page.title} · Ration` : "Ration";
    fill(nav, allowed.map((other) => el("a", { href: `#/${other.name}`, ariaCurrent: other === page ? "page" : null }, other.title)));
    fill(account, el("span.muted", { title: user.roles.join(", ") }, user.name), user.issuer && copyTokenButton(), signOutButton);
    if (!page) return fill(main, notice("info", `The console has no page for ${user.name}, whose role is ${user.roles.join(" and ") || "none"}. Use this token with the ration command.`));
    fill(main, el("p.muted", "Loading…"));
    fill(main, el("div.stack", { id: page.name }, await page.render({ user, argument, handed, signal })));
  } catch (error) {
    if (signal.aborted) return;
    // The banner says all this of a node that is silent.
    fill(main, notice("bad", error.message, error.status === 503 && [warnOfOpenJobs(), linksToOthers()]));
    if (error.retryable) setTimeout(() => signal.aborted || show(), retryPauseMillis);
  }
}

// A user of the provider has no other way to get a token for psql or Python.
const copyTokenButton = () => button("Copy token", () => navigator.clipboard.writeText(currentToken()), { id: "copy-token" });

function enter() {
  remember({ doubted: true });
  show();
}

function leave() {
  signOut();
  history.replaceState(null, "", "/");
  showSignIn();
  forget();
}

// warnOfCancelling names no job, since the next user may read it.
function warnOfCancelling() {
  const jobs = unwanted().length;
  return jobs > 0 && notice("bad", `${jobs === 1 ? "A job is" : `${jobs} jobs are`} not cancelled, as far as this tab has heard, and may still be charged. `
    + "Nothing is tried while you are signed out. Sign in, here or at another node, and look under Jobs.");
}

function showSignIn(problem) {
  const token = el("input", { id: "token", type: "password", required: true, pattern: "\\s*[!-~]+\\s*", autocomplete: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    signIn(token.value.trim());
    enter();
  };
  clear();
  fill(main, el("form.card.sign-in", { onsubmit },
    el("h1", "Sign in"),
    el("p.muted", "Paste the token that an operator gave you. It is kept in this tab only."),
    problem && notice("bad", problem),
    warnOfCancelling(),
    el("label", "Token", token),
    el("button.primary", { id: "sign-in" }, "Sign in")));
  token.focus();
  findProvider().then((provider) => provider && token.form.append(button("Use single sign-on", () => goToProvider(provider), { id: "sign-on" })));
}

warnOfSilence(banner);
onRefusedToken((failure) => {
  signOut();
  showSignIn(failure.message);
});
addEventListener("hashchange", show);
addEventListener("focus", () => recheckAnswer(main, visit.signal));
watchAnswers(main);
// The browser may keep a page that was left, and bring it back when somebody else has signed in.
addEventListener("pagehide", clear);
addEventListener("pageshow", show);
