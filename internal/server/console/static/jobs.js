// An analyst's past and waiting jobs.

import { follow, stateBadge } from "./answer.js";
import { call, get, jobPath } from "./api.js";
import { button, el, refill, showFailure, table } from "./dom.js";
import { moment, range, rho } from "./format.js";

export async function jobsPage({ argument: id, signal }) {
  const place = el("div.stack");
  if (id) {
    follow(place, id, undefined, signal).catch(showFailure(place));
    return [el("div.row", el("h1", `Job ${id}`), el("a", { href: "#/jobs" }, "All jobs")), place];
  }

  let jobs = [];
  async function load(before) {
    const page = await get(`/v1/jobs?${new URLSearchParams({ before })}`, signal);
    jobs = before ? [...jobs, ...page.jobs] : page.jobs;
    refill(place, el("section.card.tall",
      table(["Submitted", "State", ["Query", "wide"], "Days", ["Charged (ρ)", "number"], ""], jobs.map(row), "You have run no jobs yet."),
      page.next && el("div", button("Older jobs", () => load(page.next).catch(showFailure(place))))));
  }
  const refresh = () => load("").catch(showFailure(place));
  const cancel = (job) => call("DELETE", jobPath(job.id), { signal }).then(refresh, showFailure(place));
  const row = (job) => [
    el("a", { href: `#/jobs/${encodeURIComponent(job.id)}`, title: job.id }, job.submitted ? moment(job.submitted) : job.id),
    stateBadge(job.state),
    [el("code.clamp", { title: job.sql }, job.sql), job.reason && el("p.muted.small", job.reason.message)],
    range(job),
    job.charged === undefined ? "unknown" : rho(job.charged),
    job.state === "waiting" && button("Cancel", () => cancel(job)),
  ];

  await load("");
  return [el("div.row", el("h1", "Your jobs"), button("Refresh", refresh)), place];
}
