// Write a query, see its price, and run it.

import { answerCard, describeCharge, follow } from "./answer.js";
import { call, listDatasets, newID, retryPauseMillis, sleep } from "./api.js";
import { badge, button, card, el, facts, fill, notice, showFailure, table } from "./dom.js";
import { count, dateOf, daySeconds, exact, number, range, rho, secondsOf } from "./format.js";
import { blame, mistakeIn } from "./mistakes.js";
import { numberField, readNumber } from "./numbers.js";
import { asking, sameBody, unendedJobs, withdraw } from "./replace.js";
import { cancelJob } from "./verdict.js";
import { closed, learned, opened, recall, remember } from "./work.js";

const costKinds = { error: "Error (±, 95%)", rho: "Cost as ρ", epsilon: "Cost as ε" };
const patiences = { 600: "10 minutes", 86400: "1 day", 2592000: "30 days" };
const typingPauseMillis = 250;
// How long to wait for the list of jobs, before going on without it.
const listSeconds = { price: 3, run: 8 };

// Only a click on Run ever submits a job. A page that is opened again reads how its job stands.
// The argument lists the jobs that another node's page sent, and heard no more of.
export async function queryPage({ argument, signal }) {
  if (argument) {
    for (const [, cancelled, id, digest] of argument.matchAll(/(!?)([\w.:@+=~-]{1,128})(?:;(\w*))?/g)) {
      opened({ id, digest });
      if (cancelled) cancelJob(id, () => {});
    }
    history.replaceState(null, "", "#/query");
  }
  const { datasets } = await listDatasets(signal);
  const draft = recall().draft ?? firstDraft(datasets.find((dataset) => dataset.loaded.length > 0));
  const inputs = {
    sql: el("textarea", { id: "sql", rows: 4, spellcheck: false, ariaLabel: "SQL" }),
    from: el("input", { id: "from", type: "date" }),
    to: el("input", { id: "to", type: "date" }),
    kind: choice("kind", costKinds),
    patience: choice("patience", patiences),
    amount: numberField({ id: "amount" }),
    size: numberField({ id: "size", placeholder: "rows", title: "The error is then that of the means and rates, in groups of at least so many rows" }),
  };
  const problems = Object.fromEntries(Object.keys(inputs).map((name) => [name, el("div.problem", { id: `${name}-problem` })]));
  const price = el("div.stack", { id: "price", ariaLive: "polite" });
  const [replaced, dummy, result] = ["replaced", "dry-result", "result"].map((id) => el("div.stack", { id }));
  const runButton = button("Run", run, { id: "run", className: "primary", title: "Ctrl+Enter" });
  const replace = el("input", { id: "replace", type: "checkbox" });
  let pricing = new AbortController();
  let running = new AbortController();
  // priced is what the price on show is for, and so what Run sends: { body, days, free, again, earlier }.
  let priced;
  // undelivered is set while the cluster is not known to have the latest job. Run then sends it again, under its ID.
  let undelivered = false;

  function edit(changes) {
    remember({ draft: Object.assign(draft, changes) });
    for (const name in changes) {
      if (name in inputs && inputs[name].value !== draft[name]) inputs[name].value = draft[name];
    }
    inputs.size.disabled = draft.kind !== "error";
    requote();
  }

  // Run works only while the price on show is that of the form as it stands, and the
  // form has not been sent as it stands. So a second click buys nothing.
  async function requote(pauseMillis = typingPauseMillis) {
    pricing.abort();
    const current = AbortSignal.any([signal, (pricing = new AbortController()).signal]);
    runButton.disabled = true;
    try {
      await sleep(pauseMillis, current);
      const mistake = mistakeIn(draft, inputs);
      if (mistake) return showMistake(mistake);
      const body = request(draft);
      const [quote, unended] = await Promise.all([call("POST", "/v1/quote", { body, signal: current }), unendedJobs(current, listSeconds.price)]);
      const { latest } = recall();
      const sent = latest !== undefined && sameBody(latest.body, body) && !undelivered;
      const days = { from: quote.from, to: quote.to };
      const same = sent ? [] : asking(unended.jobs, body.sql, [days, body, draft.insteadOf]);
      const again = same.find((job) => job.body && sameBody(job.body, body) && !isAnswered(job));
      priced = { body, days, free: quote.reused, again, earlier: same.filter((job) => job !== again) };
      replace.checked = true;
      showMistake();
      fill(price,
        describeQuote(quote, (changes) => edit({ insteadOf: draft.insteadOf ?? days, ...changes })),
        again && notice("info", `Run takes up ${describeJobs([again])}, which asks the same and is charged once at most.`),
        priced.earlier.length > 0 && notice("warn", el("label.check", replace, describeReplacing(priced.earlier))),
        !unended.complete && notice("warn", "Your jobs can't be listed now, so one from another tab may be waiting with the same question."),
        sent && latest.answered && el("div", button("Ask again", askAgain, { id: "again" })));
      runButton.disabled = sent;
    } catch (error) {
      if (current.aborted) return;
      const mistake = blame(error.reason, datasets);
      showMistake(mistake, showPlace(inputs.sql, error.reason?.position));
      if (!mistake) fill(price, notice("bad", error.message, offerButtons(error.offer, edit)));
      if (error.retryable) requote(retryPauseMillis);
    }
  }

  // showMistake puts a message at its field, and clears the others.
  function showMistake(mistake, ...buttons) {
    for (const [name, input] of Object.entries(inputs)) {
      const wrong = name === mistake?.field;
      input.ariaInvalid = wrong;
      input.setAttribute("aria-describedby", problems[name].id);
      fill(problems[name], wrong && notice("bad", mistake.message, buttons));
    }
    if (mistake) fill(price, el("p.muted", "Correct the form to see its price."));
  }

  // takeResult stops following the last job, which stays queued if it waits.
  function takeResult() {
    running.abort();
    fill(replaced);
    fill(dummy);
    fill(result, el("p.muted", "Running…"));
    return AbortSignal.any([signal, (running = new AbortController()).signal]);
  }

  function askAgain() {
    remember({ latest: undefined });
    requote();
  }

  async function run() {
    pricing.abort();
    runButton.disabled = true;
    const [current, { body, days, free, again, earlier }] = [takeResult(), priced];
    const [replacing, ranges] = [replace.checked, [days, body, draft.insteadOf]];
    try {
      // The price may be hours old, and another tab may have asked since.
      const unseen = asking((await unendedJobs(current, listSeconds.run)).jobs, body.sql, ranges).filter(({ id }) => ![again, ...earlier].some((job) => job?.id === id));
      unseen.forEach(opened);
      if (unseen.length > 0) throw new Error(`Nothing was sent, since ${describeJobs(unseen)} asks the same. See the price, and choose Run again.`);
      if (free && !(await call("POST", "/v1/quote", { body, signal: current }).catch(() => current.throwIfAborted()))?.reused) {
        throw new Error("Nothing was sent, since the answer may no longer be free. See the price, and choose Run again.");
      }
      if (!replacing) earlier.filter(isAnswered).forEach((job) => closed(job.id));
      const { answered, cancelled } = await withdraw(replacing ? earlier : [], current);
      fill(replaced,
        cancelled.length > 0 && notice("info", `Cancelled ${describeJobs(cancelled)}, at no charge.`),
        answered && notice("info", "Your earlier job had been answered already, so nothing more was bought. Here is its answer."),
        !answered && again && notice("info", `This is ${describeJobs([again])}, and no new one.`));
      const job = answered ?? again ?? { id: newID(), body, sql: body.sql, ...days };
      if (!answered) opened(job);
      remember({ latest: { id: job.id, body }, draft: Object.assign(draft, { insteadOf: undefined }) });
      showLatest(current, answered ? undefined : job.body);
    } catch (error) {
      showFailure(result)(error);
      if (!current.aborted) requote();
    }
  }

  // showLatest follows the latest job to its end. With a body, it submits the job.
  async function showLatest(current, body) {
    const { latest } = recall();
    undelivered = false;
    let delivered = recall().open.every((job) => job.id !== latest.id || job.state);
    function heard(state) {
      if (state) learned(latest.id, { state });
      delivered ||= state !== undefined;
      if (undelivered !== delivered) return;
      undelivered = !delivered;
      requote();
    }
    try {
      latest.answered = isAnswered(await follow(result, latest.id, { body, signal: current, heard }));
    } catch (error) {
      return showFailure(result)(error);
    }
    if (body) result.scrollIntoView({ block: "nearest" });
    undelivered = false;
    closed(latest.id);
    remember({ latest: latest.answered ? latest : undefined });
    requote();
  }

  function dryRun() {
    const mistake = mistakeIn(draft, inputs);
    if (mistake) return showMistake(mistake);
    const body = request(draft);
    call("POST", "/v1/dry-run", { body, signal })
      .then((job) => fill(dummy, answerCard(job, body.sql)), showFailure(dummy))
      .then(() => dummy.scrollIntoView({ block: "nearest" }));
  }

  for (const [name, input] of Object.entries(inputs)) {
    // Days that the analyst chose are a new question. Days that were offered stand for the old one.
    input.oninput = () => edit({ [name]: input.value, ...(input.type === "date" && { insteadOf: undefined }) });
  }
  // A date that goes from half written to empty has the same value, so it gives no input event.
  for (const name of ["from", "to"]) inputs[name].onkeyup = () => problems[name].hasChildNodes() && requote();
  inputs.sql.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runButton.click();
  };
  edit(draft);
  if (recall().latest) showLatest(takeResult());

  return [
    el("div.split",
      el("section.card",
        el("div.row", el("h2", "Query"), button("Dry run", dryRun, { id: "dry-run", title: "Free, on dummy data" }), runButton),
        inputs.sql,
        problems.sql,
        el("div.row.fields",
          el("label", "From", inputs.from), el("label", "To", inputs.to),
          el("label", "Pay by", inputs.kind), el("label", "Amount", inputs.amount), el("label", "Least group", inputs.size), el("label", "Wait up to", inputs.patience)),
        problems.from, problems.to, problems.amount, problems.size,
        datasets.map(describeDataset)),
      card("Before you pay", price)),
    replaced,
    dummy,
    result,
  ];
}

const isAnswered = (job) => job.state === "answered";
const describeJobs = (jobs) => jobs.map((job) => `your earlier job ${job.id} (${job.sql ? range(job) : "sent at another node"})`).join(" and ");

function describeReplacing(jobs) {
  const [answered, unended] = [jobs.findLast(isAnswered), jobs.filter((job) => !isAnswered(job))];
  if (!answered) return `Cancel ${describeJobs(unended)} first, so that this question is paid for once.`;
  return `Buy nothing, and show the answer that ${describeJobs([answered])} got already.${unended.length > 0 ? ` Cancel ${describeJobs(unended)}.` : ""}`;
}

function choice(id, titles) {
  return el("select", { id }, Object.entries(titles).map(([value, title]) => el("option", { value }, title)));
}

function request({ sql, from, to, kind, amount, size, patience }) {
  const least = kind === "error" && size.trim() ? readNumber(size) : undefined;
  return { sql, from: from || undefined, to: to || undefined, [kind]: readNumber(amount), min_group_size: least, patience: Number(patience) };
}

function firstDraft(dataset) {
  const blank = { sql: "", from: "", to: "", kind: "error", amount: "100", size: "", patience: "86400" };
  if (!dataset) return blank;
  const { from, to } = dataset.loaded.at(-1);
  const key = dataset.schema.columns.find((column) => column.values?.length <= 20)?.name;
  return {
    ...blank,
    sql: key ? `SELECT ${key}, COUNT(*)\nFROM ${dataset.name}\nGROUP BY ${key}` : `SELECT COUNT(*) FROM ${dataset.name}`,
    from: dateOf(Math.max(secondsOf(from), secondsOf(to) - 6 * daySeconds)),
    to,
  };
}

function describeQuote(quote, edit) {
  const errors = quote.errors.map(({ column, error }) => el("div", `${column}: `, error === null ? "depends on group size" : `± ${number(error)}`));
  return [
    facts([
      ["Cost", quote.reused ? `free: an earlier release answers it. A new one would cost ${describeCharge(quote.cost, quote)}` : describeCharge(quote.cost, quote)],
      ["Days", range(quote)],
      ["Error", errors],
      ["Wait", quote.runs_now ? badge("good", "runs now") : badge("warn", "not now")],
      ...(quote.more_like_this > 0 && !quote.reused ? [["Left", `about ${number(quote.more_like_this)} more like this one`]] : []),
    ]),
    quote.runs_now && !quote.reused && quote.more_like_this === 0 && notice("warn", "This takes most or all of what is open to you on these days now. Another job like it would not run."),
    quote.reason && notice("warn", quote.reason.message, offerButtons(quote.offer, edit)),
    (quote.notes ?? []).map((note) => notice("info", note)),
  ];
}

function offerButtons(offer, edit) {
  return [
    offer?.rho > 0 && button(`Pay ρ = ${rho(offer.rho)} instead`, () => edit({ kind: "rho", amount: rho(offer.rho) })),
    offer?.from && button(`Ask ${range(offer)} instead`, () => edit({ from: offer.from, to: offer.to })),
  ];
}

function showPlace(textarea, position) {
  return position > 0 && button("Show me where", () => {
    const start = [...textarea.value].slice(0, position - 1).join("").length;
    textarea.focus();
    textarea.setSelectionRange(start, start + (/^\w+/.exec(textarea.value.slice(start))?.[0].length ?? 1));
  });
}

function describeDataset({ name, schema, loaded }) {
  const days = loaded.length === 0 ? "nothing loaded" : range({ from: loaded[0].from, to: loaded.at(-1).to });
  const domain = ({ type, values, min = 0, max = 0, places = 0 }) => {
    if (type === "boolean") return "true, false";
    if (type !== "category") return `${exact(min / 10 ** places)} to ${exact(max / 10 ** places)}`;
    return values.length > 12 ? `${values.slice(0, 6).join(", ")} … (${count(values.length, "value")})` : values.join(", ");
  };
  const rows = schema.columns.map((column) => [el("code", column.name), column.type, domain(column)]);
  return el("details",
    el("summary", `Columns of ${name} (${days})`),
    table(["Column", "Type", ["Values", "wide"]], [[el("code", schema.day.column), "date", days], ...rows]));
}
