// One job: its answer, or why it has none.

import { get, inConsoleWords, sleep } from "./api.js";
import { badge, button, download, el, fill, notice, select, table } from "./dom.js";
import { count, dayCount, estimate, number, range, rho } from "./format.js";
import { linksToOthers } from "./nodes.js";
import { plot } from "./plot.js";
import { paidPrice } from "./price.js";
import { figuresOf, keyTexts } from "./study.js";
import { askLedger, cancelJob, retryMillis, whyUnreadable } from "./verdict.js";
import { currentMark, ownCopiesOf, recall } from "./work.js";

const mostRows = 1000;
const resendMillis = 20000;
const watchMillis = 10000;
const tones = { answered: "good", waiting: "warn" };

export const stateBadge = (state) => badge(tones[state] ?? "", state);
export const describeCharge = (cost, days) => `ρ = ${rho(cost)} on ${days.from === days.to ? "" : "each of "}${count(dayCount(days), "day")}`;

// follow shows a job in place until it ends, and returns it. With a body it first submits the job, and does so again only
// for a short while, to a node that says that it is busy. A later copy could be charged after the analyst has asked elsewhere.
// It tells heard the job's state after each reply, or undefined if the reply gave none. Without heard, this page did not send the job.
export async function follow(place, id, { body, maxCost, signal, heard }) {
  const sendUntil = Date.now() + resendMillis;
  const cancelling = el("div", { id: "cancelling" });
  let isOnItsWay = Boolean(body) || (id === recall().latest?.id && !recall().latest.delivered && Boolean(recall().mark));
  const cancel = button("Cancel job", () => {
    [cancel.disabled, body] = [true, undefined];
    cancelJob(isOnItsWay ? ownCopiesOf(id) : id, (message) => fill(cancelling, notice("bad", message))).then((job) => {
      if (job?.state !== "waiting") return;
      [cancel.disabled, isOnItsWay] = [false, false];
      fill(cancelling, notice("warn", "The job that you cancelled never arrived. This one asks the same, was sent separately, and still waits."));
    });
    if (elsewhere.hasChildNodes()) fill(elsewhere, linksToOthers());
  }, { id: "cancel" });
  const [heading, reason, elsewhere] = [el("h2"), el("div.stack"), el("div")];
  const unended = el("section.card", el("div.row", heading, cancel), cancelling, reason, elsewhere);
  function show(state, messages, meaning, job) {
    unended.id = state;
    fill(heading, `Job ${id} `, stateBadge(state));
    fill(reason,
      job?.sql && describeQuestion(job.sql, job),
      notice("warn", messages.filter(Boolean).map((message) => el("p", message))),
      el("p.muted.small", meaning));
    // A node without a majority advises asking another, which must then be told of any cancellation.
    if (state !== "unknown") fill(elsewhere);
    else if (!elsewhere.hasChildNodes()) fill(elsewhere, linksToOthers());
    if (!place.contains(unended)) fill(place, unended);
  }

  // A PostgreSQL connection's job runs only while somebody waits for it, and a look at its page must not count.
  const isOfConnection = id.startsWith("pg-");
  let [wait, sendFailure] = [0, ""];
  for (;;) {
    const method = body ? "PUT" : "GET";
    try {
      const job = await askLedger(method, id, { body, maxCost, mark: body && currentMark(), signal, wait });
      isOnItsWay = false;
      if (job.state !== "waiting") {
        fill(place, job.withheld ? withheldCard(job) : job.state === "answered" ? answerCard(job) : endedCard(job));
        return job;
      }
      [body, wait, sendFailure] = [undefined, isOfConnection ? 0 : 10, ""];
      show(job.state, [job.reason.message], "It holds no budget while it waits, and stays queued if you leave this page.", job);
      heard?.(job.state);
      if (isOfConnection) await sleep(retryMillis, signal);
    } catch (error) {
      signal.throwIfAborted();
      if (error.reason?.code === "id_reused") throw error;
      if (whyUnreadable(error)) {
        heard?.("cancelled");
        return fill(place, notice("info", whyUnreadable(error)));
      }
      if (method === "PUT") sendFailure = `When it was sent: ${error.message}`;
      if (![429, 503].includes(error.status)) body = undefined;
      if (error.reason?.code === "finishing") {
        body = undefined;
        show("charged", ["Its answer is on the way."], "It is kept under Jobs if you leave this page.");
        heard?.("charged");
      } else if (error.reason?.code === "unknown_job" && !heard && id !== recall().latest?.id) {
        return fill(place, notice("info", "You have no job with this ID."));
      } else {
        show("unknown",
          [method === "GET" && (error.reason?.code === "unknown_job" ? "It has not reached the cluster so far." : error.message), sendFailure],
          `Its outcome is unknown. It may be charged, once at most. ${body ? "Sending it again." : "This page keeps looking for it, and does not send it again by itself."}`);
        heard?.(undefined);
      }
      wait = 0;
      await sleep(retryMillis, signal);
      if (Date.now() > sendUntil) body = undefined;
    }
  }
}

const describeQuestion = (sql, days) => [el("pre.sql.muted", sql), el("p.muted.small", range(days))];

const endedCard = (job) => el("section.card", { id: job.state }, el("h2", `Job ${job.id} `, stateBadge(job.state)), notice("", inConsoleWords(job.reason.message)));

const withheldCard = (job) => el("section.card", { id: "withheld" }, el("h2", `Job ${job.id} `, stateBadge(job.state)),
  notice("warn", el("p", "Answered, and no longer readable."), el("p", inConsoleWords(job.reason.message))));

// reread takes an answer's card away if that has become unreadable, and reports whether it stays.
async function reread(shown, signal) {
  try {
    const job = await askLedger("GET", shown.jobID, { signal });
    if (job.withheld) shown.replaceWith(withheldCard(job));
    return !job.withheld;
  } catch (error) {
    if (!whyUnreadable(error)) throw error;
    shown.replaceWith(notice("info", whyUnreadable(error)));
    return false;
  }
}

// isReadable is reread, but fetches no answer while the catalog, which withdraws them, is as it was at the last time.
async function isReadable(shown) {
  const { version } = await get("/v1/catalog", undefined, 5).catch(() => ({}));
  if (version !== undefined && version === shown.checkedAt) return true;
  const stays = await reread(shown);
  shown.checkedAt = version;
  return stays;
}

// watchAnswers keeps checking any answer that is on show in a place, for as long as the page is open.
export async function watchAnswers(place) {
  for (;;) {
    await sleep(watchMillis);
    const shown = place.querySelector("#answer");
    if (shown && !document.hidden) await isReadable(shown).catch(() => {});
  }
}

// recheckAnswer does reread for the answer that a place shows, once a node can tell.
export async function recheckAnswer(place, signal) {
  const shown = place.querySelector("#answer");
  while (shown?.isConnected) {
    try {
      return await reread(shown, signal);
    } catch (error) {
      if (!error.retryable) return;
      await sleep(retryMillis);
    }
  }
}

// answerCard shows an answer. A dry run has no receipt to name its query, so that is given as dummy.
export function answerCard(job, dummy) {
  const indexes = job.columns.map((_, index) => index);
  const measures = indexes.filter((index) => job.noisy?.includes(index) || job.intervals.some((row) => row[index]));
  const keys = indexes.filter((index) => !measures.includes(index));
  const isNumber = (index) => !job.rows.some((row, r) => typeof (row[index] ?? job.intervals[r][index]?.[0]) === "string");

  const sql = dummy ?? job.receipt.request.sql;
  const picture = el("div");
  const figures = Object.entries(figuresOf(job, keys) ?? {});
  if (figures.length === 0) figures.push(...measures.filter(isNumber).map((index) => [job.columns[index], () => plot(job, sql, keys, index)]));
  const choice = select(figures.map(([name]) => name), () => draw(), { ariaLabel: "Column to chart" });
  const draw = () => fill(picture, figures[choice.selectedIndex][1]());
  if (figures.length > 0 && job.rows.length > 0) draw();

  const problem = el("div.stack");
  // The analyst may have lost the right to read the answer since the page did.
  const save = (extension, content) => reread(shown).then(
    (stays) => stays && fill(problem) && download(`${job.id}.${extension}`, content()),
    (error) => fill(problem, notice("bad", `Nothing was saved, since the answer can't be read again. ${error.message}`)));

  const cost = job.reused ? "An earlier answer, free" : `Charged ${describeCharge(job.charged, job)}`;
  const shown = el("section.card", { id: dummy ? "dummy" : "answer", jobID: job.id },
    el("div.row",
      el("h2", dummy ? ["Dry run ", badge("warn", "dummy data")] : "Answer"),
      figures.length > 1 && job.rows.length > 0 && choice,
      !dummy && button("CSV", () => save("csv", () => toCSV(job, measures)), { id: "csv" }),
      !dummy && button("JSON with receipt", () => save("json", () => job.raw))),
    problem,
    describeQuestion(sql, job),
    (job.notes ?? []).map((note) => notice("info", note)),
    picture,
    answerTable(job, keys, measures),
    job.rows.length > mostRows && el("p.muted.small", `The first ${number(mostRows)} of ${count(job.rows.length, "row")}. The CSV has them all.`),
    !dummy && el("p.muted.small", `${cost}. `, !job.reused && paidPrice(job.id), `Protected unit: ${job.unit}. Job `, el("a", { href: `#/jobs/${encodeURIComponent(job.id)}` }, job.id)));
  // The same holds when they choose another chart, or another page of one.
  async function chooseChart(event) {
    event.stopPropagation();
    picture.hidden = true;
    try {
      if (!(await isReadable(shown))) return;
      fill(problem);
      picture.hidden = false;
      event.target.onchange();
    } catch (error) {
      fill(problem, notice("bad", `Nothing was drawn, since the answer can't be read again. ${error.message}`));
    }
  }
  if (!dummy) shown.addEventListener("change", chooseChart, { capture: true });
  return shown;
}

// mayBeEmpty returns the indexes of the rows that a note lists, as in "Rows that may be empty, counted from 1: 3, 7-25."
function mayBeEmpty(job) {
  const list = job.notes?.find((note) => note.startsWith("Rows that may be empty, counted from 1: "))?.split(":")[1] ?? "";
  return [...list.matchAll(/(\d+)(?:-(\d+))?/g)].flatMap(([, first, last = first]) => Array.from({ length: last - first + 1 }, (_, i) => first - 1 + i));
}

// marksOf returns the marks that any row has. The table shows each as a badge, and the CSV as a column.
const marksOf = (job) => [
  { rows: new Set(job.partial), label: "part period", column: "partial_period" },
  { rows: new Set(mayBeEmpty(job)), label: "may be empty", column: "may_be_empty" },
].filter((mark) => mark.rows.size > 0);

function answerTable(job, keys, measures) {
  const [marks, textOf] = [marksOf(job), keyTexts(job, keys)];
  const headers = job.columns.flatMap((name, index) => (measures.includes(index) ? [[name, "number"], ["95% interval", "muted"]] : [name]));
  const rows = job.rows.slice(0, mostRows).map((row, r) => {
    const cells = row.flatMap((cell, index) => (measures.includes(index) ? estimate(cell, job.intervals[r][index]) : textOf(r, index)));
    const badges = marks.filter((mark) => mark.rows.has(r)).flatMap((mark) => [" ", badge("warn", mark.label)]);
    if (badges.length > 0) cells[0] = [cells[0], ...badges];
    return cells;
  });
  return table(headers, rows, "No row is left after HAVING and LIMIT.");
}

// defuse puts an apostrophe before text that a spreadsheet would run, also one that splits lines at semicolons or tabs.
const defuse = (text) => text.replace(/(?<=[;\t\r\n])(?= *"*[-=+@＝＋－＠])/g, "'").replace(/^(?= *[=+\-@\t\r\n＝＋－＠])/, "'");

// toCSV writes what `ration query --csv` does. A lone NULL is quoted, since readers skip a blank line.
function toCSV(job, measures) {
  const field = (cell) => (typeof cell === "string" ? `"${defuse(cell).replaceAll('"', '""')}"` : (cell ?? ""));
  const marks = marksOf(job);
  const line = (cells, ends, marked) => [
    ...cells.flatMap((cell, index) => (measures.includes(index) ? [cell, ...(ends(index) ?? [null, null])] : [cell])),
    ...marks.map(marked),
  ].map(field).join(",").replace(/^$/, '""') + "\n";
  return new Blob([
    line(job.columns, (index) => [`${job.columns[index]}_low`, `${job.columns[index]}_high`], (mark) => mark.column),
    ...job.rows.map((row, r) => line(row, (index) => job.intervals[r][index], (mark) => mark.rows.has(r))),
  ], { type: "text/csv" });
}
