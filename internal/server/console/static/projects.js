// The choice of the budget that pays for a job.

import { get } from "./api.js";
import { el } from "./dom.js";

// projectChoice returns a list and its label, which is hidden from an analyst who has no project.
// One that was chosen stays listed even after its end, so that no job moves to the common budget unasked.
export function projectChoice(chosen, signal) {
  const option = (name) => el("option", { value: name }, name || "The common budget");
  const select = el("select", { id: "project" }, option(""), chosen && option(chosen));
  const label = el("label", { hidden: !chosen }, "Pay from", select);
  Promise.all([get("/v1/projects", signal), get("/v1/me", signal)]).then(([{ projects }, me]) => {
    const own = projects.filter(({ name, state, members }) => state === "open" && members.includes(me.name) && name !== chosen);
    select.append(...own.map(({ name }) => option(name)));
    label.hidden = select.length === 1;
  }, () => {});
  return { select, label };
}
