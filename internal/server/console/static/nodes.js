// When the node that served this page falls silent, a banner links to the others.

import { get, onSilence, signedIn, signOut } from "./api.js";
import { el, fill, notice } from "./dom.js";
import { recall } from "./work.js";

const urlsKey = "ration-nodes";
const mostLinks = 5;

// learnNodes notes the nodes' URLs while this one can still tell them.
export async function learnNodes(signal) {
  const { urls } = await get("/v1/node-urls", signal).catch(() => ({}));
  if (urls) sessionStorage.setItem(urlsKey, JSON.stringify(urls));
}

// ownWork is empty while the tab's work may be an earlier user's.
const ownWork = () => (signedIn() && !recall().doubted ? recall() : {});

// The links tell the next node of the jobs that are yet to be cancelled.
function handOver() {
  const { unwanted = [] } = ownWork();
  return unwanted.length > 0 ? `#/query/${unwanted.join(",")}` : location.hash;
}

// A link that is followed from the query page also takes the form along, as it is by then. A browser sends no server that part of a URL.
function link(url, hash) {
  function takeForm() {
    const { draft } = ownWork();
    if (draft && document.getElementById("query")) this.hash = `#/query/${hash.split("/")[2] ?? ""}/${encodeURIComponent(JSON.stringify(draft))}`;
  }
  return el("a", { href: `${url}/${hash}`, onpointerdown: takeForm, onclick(event) { takeForm.call(this); leaveNoToken(event); } }, url);
}

// Signing out at the next node can't reach this one's storage, to which Back would return.
function leaveNoToken({ ctrlKey, metaKey, shiftKey }) {
  if (!ctrlKey && !metaKey && !shiftKey) signOut();
}

export function warnOfOpenJobs() {
  const { latest } = ownWork();
  return latest !== undefined && !latest.answered && el("p", `The outcome of job ${latest.id} is unknown. The same query about the same days finds it, in any node's console.`);
}

export function linksToOthers() {
  const hash = handOver();
  const others = (JSON.parse(sessionStorage.getItem(urlsKey)) ?? []).filter((url) => /^https?:/.test(url) && !`${url}/`.startsWith(`${location.origin}/`));
  // Each user starts somewhere else in the list, so that they don't all turn to one node.
  const first = Math.floor(Math.random() * others.length);
  const links = [...others.slice(first), ...others.slice(0, first)].slice(0, mostLinks).map((url) => link(url, hash));
  return links.length > 0 && el("p.row", "You can sign in at another node:", links);
}

export function warnOfSilence(banner) {
  let shown;
  onSilence((silent) => {
    if (!silent) return fill(banner);
    const news = `${handOver()} ${warnOfOpenJobs().textContent}`;
    if (banner.hasChildNodes() && news === shown) return;
    shown = news;
    fill(banner, notice("bad",
      el("p", "This node does not answer. What the page shows may be out of date."),
      warnOfOpenJobs(),
      linksToOthers()));
  });
}
