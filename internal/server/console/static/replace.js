// One question is paid for once. Its jobs have IDs that follow from its words and days, numbered in turn, and
// a new one takes the first that the ledger lacks. So does any copy that is still on its way, from whichever
// tab or node, and the ledger lets only one have the ID. A job that is there already is shown, or replaced.

import { get } from "./api.js";
import { askLedger } from "./verdict.js";
import { firstUnseen, seen } from "./work.js";

const tokenPattern = /'(?:[^']|'')*'|"(?:[^"]|"")*"|--.*|\/\*[^]*?\*\/|\w+|\S/g;

// words leaves out of a query what can't change its meaning: spacing, comments and case.
function words(sql) {
  return (sql.match(tokenPattern) ?? [])
    .filter((token) => !/^(--|\/\*|;)/.test(token))
    .map((token) => (/^['"]/.test(token) ? token : token.toLowerCase()))
    .join(" ");
}

// seriesOf names a question by its 64-bit FNV-1a hash.
function seriesOf(sql, { from, to }, views = "") {
  const bytes = new TextEncoder().encode(`${words(sql)} ${from} ${to}${views}`);
  return `console-${bytes.reduce((hash, byte) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n), 0xcbf29ce484222325n).toString(36)}`;
}

export const sameBody = (a, b) => JSON.stringify({ ...a, sql: words(a.sql) }) === JSON.stringify({ ...b, sql: words(b.sql) });

// walk returns a question's next ID, and the job before it unless this tab has shown that one's end.
// Only all shards together can say that an ID is free, so unsure is set while one is away.
async function walk(sql, days, views, signal) {
  const series = seriesOf(sql, days, views);
  let last;
  for (let number = firstUnseen(series); ; number++) {
    const id = `${series}-${number}`;
    const { state, withheld, receipt } = await askLedger("GET", id, { signal }).catch((error) => {
      const code = error.reason?.code;
      if (code === "finishing") return { state: "charged" };
      if (code === "answer_unavailable") return { state: "answered" };
      if (code === "unknown_job") return { state: "free" };
      if (error.status === 503) return { state: "unsure" };
      throw error;
    });
    if (state === "free" || state === "unsure") return { id, last, unsure: state === "unsure" };
    if (last) seen(last.id);
    last = { id, state: withheld ? "withheld" : state, asked: receipt?.request, ...days };
  }
}

// getFromAny asks again after a 503. A balancer that takes the nodes in turn may always begin with ones that are cut off.
const getFromAny = (path, signal, tries = 5) =>
  get(path, signal).catch((error) => (error.status === 503 && tries > 1 ? getFromAny(path, signal, tries - 1) : Promise.reject(error)));

// waiting returns the analyst's jobs that wait with a question, whichever program sent them.
async function waiting(sql, days, signal) {
  const jobs = [];
  let list;
  do {
    const path = `/v1/jobs?${new URLSearchParams({ waiting_from: days.from, waiting_to: days.to, limit: 1000, before: list?.next ?? "" })}`;
    list = await getFromAny(path, signal);
    jobs.push(...list.jobs.filter((job) => words(job.sql) === words(sql)));
  } while (list.next);
  return jobs;
}

// standingOf returns the ID for a new job about some days, and the earlier jobs with its question that wait, are charged, or were
// answered unseen. insteadOf, if given, has the days that these were offered for. onItsWay is the ID of a job that may yet arrive.
// views is the digest of the definitions that the query reads, since others make it another question.
export async function standingOf(sql, days, { views, insteadOf, onItsWay, signal }) {
  const found = await Promise.all([days, insteadOf].filter(Boolean).map(async (days) => {
    const [next, listed] = await Promise.all([walk(sql, days, views, signal), waiting(sql, days, signal)]);
    return { ...next, days, listed };
  }));
  const [{ id, unsure }, replaced] = found;
  const jobs = found.flatMap(({ last, listed }) => [...listed, last]).filter((job) => ["waiting", "charged", "answered"].includes(job?.state));
  if (replaced && replaced.id === onItsWay && replaced.id !== id) jobs.push({ id: onItsWay, ...replaced.days });
  return { id, unsure, earlier: [...new Map(jobs.map((job) => [job.id, job])).values()] };
}

// A charged job has no answer yet, and waits again if its charge is taken back.
export const isCharged = (job) => job.state === "charged";

// withdraw cancels jobs, also any that are still on their way, and tells which was answered first. It keeps those that were charged.
export async function withdraw(jobs, signal) {
  const outcome = { cancelled: [], charged: jobs.findLast(isCharged) };
  for (const job of jobs.filter((job) => !isCharged(job))) {
    const { state, receipt } = await askLedger("DELETE", job.id, { signal }).catch((error) => {
      signal.throwIfAborted();
      throw new Error(`No new job was sent, since the outcome of your earlier job ${job.id} is unknown. ${error.message}`);
    });
    if (state === "answered") outcome.answered = { ...job, asked: receipt?.request };
    if (state === "cancelled") outcome.cancelled.push(job);
    if (state !== "answered") seen(job.id);
  }
  return outcome;
}
