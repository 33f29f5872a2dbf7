// One job: its answer, or why it has none.

import { call, jobPath, replySeconds, sleep } from "./api.js";
import { badge, button, download, el, fill, notice, refill, select, showFailure, table } from "./dom.js";
import { count, dayCount, estimate, number, range, rho } from "./format.js";
import { plot } from "./plot.js";

const mostRows = 1000;
const tones = { answered: "good", waiting: "warn" };

export const stateBadge = (state) => badge(tones[state] ?? "", state);
export const describeCharge = (cost, days) => `ρ = ${rho(cost)} on ${days.from === days.to ? "" : "each of "}${count(dayCount(days), "day")}`;

// follow shows a job in place until it ends, and returns it. With a body it submits the
// job, and keeps submitting it under the same ID, which can't charge twice.
export async function follow(place, id, body, signal) {
  for (let wait = 0; ; wait = 10) {
    try {
      const job = await call(body ? "PUT" : "GET", `${jobPath(id)}?wait=${wait}`, { body, signal, seconds: wait + replySeconds });
      refill(place, job.state === "answered" ? answerCard(job) : unansweredCard(job));
      if (job.state !== "waiting") return job;
    } catch (error) {
      if (!error.retryable) throw error;
      fill(place, notice("warn", `${error.message} Trying again. Job ${id} is charged once at most, and its answer is kept under Jobs.`));
      await sleep(1000, signal);
    }
  }
}

function unansweredCard(job) {
  const waiting = job.state === "waiting";
  const reason = el("div", notice(waiting ? "warn" : "", job.reason.message));
  const cancel = () => call("DELETE", jobPath(job.id)).catch(showFailure(reason));
  return el("section.card", { id: job.state },
    el("div.row", el("h2", `Job ${job.id} `, stateBadge(job.state)), waiting && button("Cancel job", cancel, { id: "cancel" })),
    reason,
    waiting && el("p.muted.small", "It holds no budget while it waits, and stays queued if you leave this page."));
}

// answerCard shows an answer. A dry run has no receipt to name its query, so that is given as dummy.
export function answerCard(job, dummy) {
  const indexes = job.columns.map((_, index) => index);
  const measures = indexes.filter((index) => job.intervals.some((row) => row[index]));
  const keys = indexes.filter((index) => !measures.includes(index));

  const picture = el("div");
  const choice = select(measures.map((index) => job.columns[index]), () => draw(), { ariaLabel: "Column to chart" });
  const draw = () => fill(picture, plot(job, keys, measures[choice.selectedIndex]));
  if (measures.length > 0) draw();

  const cost = job.reused ? "An earlier release, free" : `Charged ${describeCharge(job.charged, job)}`;
  return el("section.card", { id: dummy ? "dummy" : "answer" },
    el("div.row",
      el("h2", dummy ? ["Dry run ", badge("warn", "dummy data")] : "Answer"),
      measures.length > 1 && choice,
      !dummy && button("CSV", () => download(`${job.id}.csv`, toCSV(job, measures)), { id: "csv" }),
      !dummy && button("JSON with receipt", () => download(`${job.id}.json`, job.raw))),
    el("pre.sql.muted", dummy ?? job.receipt.request.sql),
    el("p.muted.small", range(job)),
    (job.notes ?? []).map((note) => notice("info", note)),
    picture,
    answerTable(job, measures),
    job.rows.length > mostRows && el("p.muted.small", `The first ${number(mostRows)} of ${count(job.rows.length, "row")}. The CSV has them all.`),
    !dummy && el("p.muted.small", `${cost}. Protected unit: ${job.unit}. Job `, el("a", { href: `#/jobs/${encodeURIComponent(job.id)}` }, job.id)));
}

function answerTable(job, measures) {
  const headers = job.columns.flatMap((name, index) => (measures.includes(index) ? [[name, "number"], ["95% interval", "muted"]] : [name]));
  const rows = job.rows.slice(0, mostRows).map((row, r) => {
    const cells = row.flatMap((cell, index) => (measures.includes(index) ? estimate(cell, job.intervals[r][index]) : String(cell ?? "NULL")));
    if (job.partial?.includes(r)) cells[0] = [cells[0], " ", badge("warn", "part period")];
    return cells;
  });
  return table(headers, rows, "No row is left after HAVING and LIMIT.");
}

// toCSV writes what `ration query --csv` does: text that a spreadsheet would run gets an apostrophe.
function toCSV(job, measures) {
  const field = (cell) => (typeof cell === "string" ? `"${cell.replace(/^(?= *[=+\-@\t\r\n＝＋－＠])/, "'").replaceAll('"', '""')}"` : (cell ?? ""));
  const line = (cells, ends, partial) => [
    ...cells.flatMap((cell, index) => (measures.includes(index) ? [cell, ...(ends(index) ?? [null, null])] : [cell])),
    ...(job.partial ? [partial] : []),
  ].map(field).join(",") + "\n";
  return new Blob([
    line(job.columns, (index) => [`${job.columns[index]}_low`, `${job.columns[index]}_high`], "partial_period"),
    ...job.rows.map((row, r) => line(row, (index) => job.intervals[r][index], job.partial?.includes(r))),
  ], { type: "text/csv" });
}
