// When the node that served this page falls silent, a banner links to the others.

import { get, onSilence } from "./api.js";
import { el, fill, notice } from "./dom.js";

const urlsKey = "ration-nodes";
const mostLinks = 5;

// learnNodes notes the nodes' URLs while this one can still tell them.
export async function learnNodes(signal) {
  const { urls } = await get("/v1/node-urls", signal).catch(() => ({}));
  if (urls) sessionStorage.setItem(urlsKey, JSON.stringify(urls));
}

export function warnOfSilence(banner) {
  onSilence((silent) => {
    if (!silent) return fill(banner);
    if (banner.hasChildNodes()) return;
    const others = (JSON.parse(sessionStorage.getItem(urlsKey)) ?? []).filter((url) => /^https?:/.test(url) && !`${url}/`.startsWith(`${location.origin}/`));
    // Each user starts somewhere else in the list, so that they don't all turn to one node.
    const first = Math.floor(Math.random() * others.length);
    const links = [...others.slice(first), ...others.slice(0, first)].slice(0, mostLinks).map((url) => el("a", { href: `${url}/${location.hash}` }, url));
    fill(banner, notice("bad",
      el("p", "This node does not answer, and the page keeps trying. What it shows may be out of date."),
      links.length > 0 && el("p.row", "Or sign in at another node, which has all your jobs:", links)));
  });
}
