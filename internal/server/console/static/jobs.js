// An analyst's past and waiting jobs.

import { follow, stateBadge } from "./answer.js";
import { get, inConsoleWords } from "./api.js";
import { button, el, notice, refill, showFailure, table } from "./dom.js";
import { moment, range, rho } from "./format.js";
import { cancelJob } from "./verdict.js";

export async function jobsPage({ argument: id, signal }) {
  const place = el("div.stack");
  if (id) {
    follow(place, id, { signal }).catch(showFailure(place));
    return [el("div.row", el("h1", `Job ${id}`), el("a", { href: "#/jobs" }, "All jobs")), place];
  }

  let list;
  let loading = new AbortController();
  // cancelling has, by ID, what there is to say of each cancellation that is under way.
  const cancelling = new Map();

  async function load(before = "", newer = []) {
    loading.abort();
    const page = await get(`/v1/jobs?${new URLSearchParams({ before })}`, AbortSignal.any([signal, (loading = new AbortController()).signal]));
    list = { jobs: [...newer, ...page.jobs], next: page.next, incomplete: before ? list.incomplete : page.incomplete };
    draw();
  }
  function draw() {
    const { jobs, next, incomplete } = list;
    refill(place, [...cancelling.values()], incomplete && notice("warn", incomplete), el("section.card.tall",
      table(["Submitted", "State", ["Query", "wide"], "Days", ["Charged (ρ)", "number"], ""], jobs.map(row), incomplete ? "None can be listed now." : "You have run no jobs yet."),
      next && el("div", button("Older jobs", () => load(next, jobs).catch(showFailure(place)), { id: "older" }))));
  }
  const refresh = () => load().catch(showFailure(place));
  async function cancel({ id }) {
    function report(message) {
      cancelling.set(id, message && notice("bad", message));
      draw();
    }
    report();
    const ended = await cancelJob(id, report);
    if (!ended) return;
    cancelling.delete(id);
    list.jobs = list.jobs.map((job) => (job.id === id ? { ...job, state: ended.state, charged: ended.withheld ? undefined : (ended.charged ?? 0), reason: ended.reason } : job));
    draw();
  }
  const row = (job) => [
    el("a", { href: `#/jobs/${encodeURIComponent(job.id)}`, title: job.id }, job.submitted ? moment(job.submitted) : job.id),
    stateBadge(job.state),
    [el("code.clamp", { title: job.sql }, job.sql), job.reason && el("p.muted.small", inConsoleWords(job.reason.message))],
    job.from && range(job),
    job.charged === undefined ? "unknown" : rho(job.charged),
    job.state === "waiting" && button("Cancel", () => cancel(job), { ariaLabel: `Cancel job ${job.id}`, disabled: cancelling.has(job.id) }),
  ];

  await load();
  return [el("div.row", el("h1", "Your jobs"), button("Refresh", refresh)), place];
}
