// When the node that served this page falls silent, a banner links to the others.

import { get, onSilence, signOut } from "./api.js";
import { el, fill, notice } from "./dom.js";
import { digestOf } from "./replace.js";
import { recall, unwanted } from "./work.js";

const urlsKey = "ration-nodes";
const mostLinks = 5;

// learnNodes notes the nodes' URLs while this one can still tell them.
export async function learnNodes(signal) {
  const { urls } = await get("/v1/node-urls", signal).catch(() => ({}));
  if (urls) sessionStorage.setItem(urlsKey, JSON.stringify(urls));
}

// Only this tab knows the jobs whose end it has not shown, so the links tell the next node of them.
// A job that is to be cancelled is marked with "!". After a ";" comes the digest of its question, if that is known.
function handOver() {
  const jobs = new Map([...unwanted().map((id) => [id]), ...recall().open.map((job) => [job.id, digestOf(job)])]);
  const marked = [...jobs].map(([id, digest = ""]) => `${unwanted().includes(id) ? "!" : ""}${id};${digest}`);
  return marked.length > 0 ? `#/query/${marked.join(",")}` : location.hash;
}

// Signing out at the next node can't reach this one's storage, to which Back would return.
function leaveNoToken({ ctrlKey, metaKey, shiftKey }) {
  if (!ctrlKey && !metaKey && !shiftKey) signOut();
}

export function warnOfOpenJobs() {
  const ids = recall().open.map((job) => job.id);
  return ids.length > 0 && el("p", `The outcome of job ${ids.join(" and ")} is unknown. Ask again only here or through these links, so as to pay once.`);
}

export function linksToOthers() {
  const hash = handOver();
  const others = (JSON.parse(sessionStorage.getItem(urlsKey)) ?? []).filter((url) => /^https?:/.test(url) && !`${url}/`.startsWith(`${location.origin}/`));
  // Each user starts somewhere else in the list, so that they don't all turn to one node.
  const first = Math.floor(Math.random() * others.length);
  const links = [...others.slice(first), ...others.slice(0, first)].slice(0, mostLinks).map((url) => el("a", { href: `${url}/${hash}`, onclick: leaveNoToken }, url));
  return links.length > 0 && el("p.row", "You can sign in at another node:", links);
}

export function warnOfSilence(banner) {
  let shown;
  onSilence((silent) => {
    if (!silent) return fill(banner);
    const hash = handOver();
    if (banner.hasChildNodes() && hash === shown) return;
    shown = hash;
    fill(banner, notice("bad",
      el("p", "This node does not answer. What the page shows may be out of date."),
      warnOfOpenJobs(),
      linksToOthers()));
  });
}
