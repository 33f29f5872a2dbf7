// One question is paid for once: a job takes the place of the analyst's earlier jobs
// that ask the same, and whose end they have not seen.

import { get } from "./api.js";
import { askLedger } from "./verdict.js";
import { closed, learned, recall } from "./work.js";

const tokenPattern = /'(?:[^']|'')*'|"(?:[^"]|"")*"|--.*|\/\*[^]*?\*\/|\w+|\S/g;

// words leaves out of a query what can't change its meaning: spacing, comments and case.
function words(sql) {
  return (sql.match(tokenPattern) ?? [])
    .filter((token) => !/^(--|\/\*|;)/.test(token))
    .map((token) => (/^['"]/.test(token) ? token : token.toLowerCase()))
    .join(" ");
}

// digest stands for a question in a link, whose text stays in the browser's history.
const digest = (sql, days) => [...`${words(sql)} ${days?.from} ${days?.to}`].reduce((sum, letter) => (sum * 65599 + letter.codePointAt(0)) % 68719476731, 0).toString(36);
export const digestOf = (job) => (job.sql ? digest(job.sql, job) : job.digest);

export const sameBody = (a, b) => JSON.stringify({ ...a, sql: words(a.sql) }) === JSON.stringify({ ...b, sql: words(b.sql) });

// unendedJobs returns the jobs that may yet be charged, or were answered unseen. The cluster knows those that wait,
// from any tab or program, and only this tab knows the rest. complete is false if the cluster didn't say.
export async function unendedJobs(signal, seconds) {
  const inTime = AbortSignal.any([signal, AbortSignal.timeout(seconds * 1000)]);
  const listed = [];
  let list;
  do {
    list = await get(`/v1/jobs?${new URLSearchParams({ limit: 1000, before: list?.next ?? "" })}`, inTime).catch(() => signal.throwIfAborted());
    listed.push(...(list?.jobs ?? []));
  } while (list?.next);
  for (const { id, state, sql, from, to } of listed) {
    if (["cancelled", "expired", "abandoned", "refused"].includes(state)) closed(id);
    else if (state !== "unavailable") learned(id, { state, sql, from, to });
  }
  const { open } = recall();
  const others = listed.filter(({ id, state }) => state === "waiting" && !open.some((job) => job.id === id));
  return { jobs: [...open, ...others], complete: list !== undefined };
}

// asking returns the jobs that ask a query, or may, about one of the ranges.
export const asking = (jobs, sql, ranges) =>
  jobs.filter((job) => (job.sql
    ? words(job.sql) === words(sql) && ranges.some((days) => days?.from === job.from && days?.to === job.to)
    : !job.digest || ranges.some((days) => digest(sql, days) === job.digest)));

// withdraw cancels jobs, also any that are still on their way, and tells which was answered first.
export async function withdraw(jobs, signal) {
  const outcome = { cancelled: [] };
  for (const job of jobs) {
    const { state } = await askLedger("DELETE", job.id, { signal }).catch((error) => {
      signal.throwIfAborted();
      throw new Error(`No new job was sent, since the outcome of your earlier job ${job.id} is unknown. ${error.message}`);
    });
    if (state === "answered") outcome.answered = job;
    if (state === "cancelled") outcome.cancelled.push(job);
    if (outcome.answered !== job) closed(job.id);
  }
  return outcome;
}
