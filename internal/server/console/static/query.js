// Write a query, see its price, and run it.

import { answerCard, describeCharge, follow, recheckAnswer } from "./answer.js";
import { call, changeViews, listDatasets, retryPauseMillis, sleep } from "./api.js";
import { atlasImport } from "./atlas.js";
import { conceptSearch } from "./concepts.js";
import { watchReadability } from "./dates.js";
import { badge, button, card, el, facts, fill, notice, showFailure } from "./dom.js";
import { dateOf, daySeconds, number, range, rho, secondsOf } from "./format.js";
import { blame, mistakeIn } from "./mistakes.js";
import { numberField, readNumber } from "./numbers.js";
import { describeDataset, tablesOf } from "./schema.js";
import { priceFacts } from "./price.js";
import { projectChoice } from "./projects.js";
import { isCharged, sameBody, standingOf, withdraw } from "./replace.js";
import { askLedger, cancelJob, isDenial } from "./verdict.js";
import { recall, remember, seen } from "./work.js";

const costKinds = { error: "Error (±, 95%)", rho: "Cost as ρ", epsilon: "Cost as ε" };
const patiences = { 600: "10 minutes", 86400: "1 day", 2592000: "30 days" };
const typingPauseMillis = 250;

// Only a click on Run ever submits a job. A page that is opened again reads how its job stands.
// The argument lists the jobs that another node's page has yet to cancel, and handed is that page's form.
export async function queryPage({ argument, handed, signal }) {
  if (argument || handed) {
    if (handed) remember({ draft: readDraft(handed) ?? recall().draft });
    for (const id of argument.split(",")) if (/^[\w.:@+=~-]{1,128}(!\d+)?$/.test(id)) cancelJob(id, () => {});
    history.replaceState(null, "", "#/query");
  }
  // The list needs more shards than a job does, and only helps to write one.
  const { datasets } = await listDatasets(signal).catch((error) => (error.reason?.code === "no_majority" ? { datasets: [] } : Promise.reject(error)));
  const draft = recall().draft ?? firstDraft(datasets.find((dataset) => dataset.loaded.length > 0));
  const payer = projectChoice(draft.project, signal);
  const inputs = {
    sql: el("textarea", { id: "sql", rows: 8, spellcheck: false, ariaLabel: "SQL" }),
    from: el("input", { id: "from", type: "date" }),
    to: el("input", { id: "to", type: "date" }),
    kind: choice("kind", costKinds),
    patience: choice("patience", patiences),
    project: payer.select,
    amount: numberField({ id: "amount" }),
    size: numberField({ id: "size", placeholder: "rows", title: "The error is then that of the means and rates, in groups of at least so many rows" }),
  };
  const problems = Object.fromEntries(Object.keys(inputs).map((name) => [name, el("div.problem", { id: `${name}-problem` })]));
  const price = el("div.stack", { id: "price", ariaLive: "polite" });
  const [replaced, dummy, result] = ["replaced", "dry-result", "result"].map((id) => el("div.stack", { id }));
  const runButton = button("Run", run, { id: "run", className: "primary", title: "Ctrl+Enter" });
  const replace = el("input", { id: "replace", type: "checkbox", onchange: () => remember({ spared: replace.checked ? undefined : idsOf(priced.earlier) }) });
  let pricing = new AbortController();
  let running = new AbortController();
  // priced is what the price on show is for, and so what Run sends: { body, quote, days, free, again, earlier }. again is the latest job, if Run sends that.
  let priced;
  // undelivered is set while the cluster is not known to have the latest job. Run then sends it again, under its ID.
  let undelivered = false;

  function edit(changes) {
    remember({ draft: Object.assign(draft, changes) });
    for (const name in changes) {
      if (name in inputs && inputs[name].value !== draft[name]) inputs[name].value = draft[name];
    }
    inputs.size.disabled = !takesSize(draft);
    requote();
  }

  // Run works only while the price on show is that of the form as it stands, and the
  // form has not been sent as it stands. So a second click buys nothing.
  async function requote(pauseMillis = typingPauseMillis, stillHolds = false) {
    pricing.abort();
    const current = AbortSignal.any([signal, (pricing = new AbortController()).signal]);
    if (!stillHolds) runButton.disabled = true;
    try {
      await sleep(pauseMillis, current);
      if (isDefinition(draft.sql)) {
        showMistake();
        runButton.disabled = false;
        return fill(price, notice("info", "Saving or dropping a view is free."));
      }
      const mistake = mistakeIn(draft, inputs);
      if (mistake) return showMistake(mistake);
      const body = request(draft);
      const quote = await call("POST", "/v1/quote", { body, signal: current });
      const [days, free, { latest }] = [{ from: quote.from, to: quote.to }, quote.reused, recall()];
      const repeats = latest !== undefined && sameBody(latest.body, body) && latest.views === quote.views_digest;
      const again = repeats && undelivered ? latest : undefined;
      const { earlier = [], unsure } = repeats ? {} : await standing({ body, quote, days, free }, current);
      replace.checked = idsOf(earlier) !== recall().spared;
      priced = { body, quote, days, free, again, earlier };
      showMistake();
      fill(price,
        describeQuote(quote, (changes) => edit({ insteadOf: draft.insteadOf ?? days, ...changes })),
        (quote.price?.wide || draft.daily) && dailyChoice(quote, draft.daily, edit),
        again && notice("info", `Run sends your job ${again.id} again, which is charged once at most.`),
        earlier.length > 0 && notice("warn", el("label.check", replace, describeReplacing(earlier, body))),
        unsure && notice("warn", "Your earlier jobs can't all be read now. If one made this very request, Run gives its answer, for the data as it was then."),
        repeats && latest.answered && el("div", button("Ask again", askAgain, { id: "again" })));
      runButton.disabled = repeats && !again;
      if (unsure) requote(retryPauseMillis, true);
    } catch (error) {
      if (current.aborted) return;
      runButton.disabled = true;
      const mistake = blame(error.reason, datasets);
      showMistake(mistake, showPlace(inputs.sql, error.reason?.position));
      if (!mistake) fill(price, notice("bad", error.message, offerButtons(error.offer, edit)));
      if (error.retryable) requote(retryPauseMillis);
      if (isDenial(error)) recheckAnswer(result, current);
    }
  }

  // An earlier answer is of no use to a form that is free.
  async function standing({ body, quote, days, free }, current) {
    const found = await standingOf(body.sql, days, { views: quote.views_digest, insteadOf: draft.insteadOf, onItsWay: recall().latest?.id, signal: current });
    return { ...found, earlier: found.earlier.filter((job) => !(free && isAnswered(job))) };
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

  function insert(text) {
    inputs.sql.setRangeText(text, inputs.sql.selectionStart, inputs.sql.selectionEnd, "end");
    inputs.sql.focus();
    edit({ sql: inputs.sql.value });
  }

  function askAgain() {
    remember({ latest: undefined });
    requote();
  }

  async function define() {
    runButton.disabled = true;
    const current = takeResult();
    await changeViews([draft.sql], draft.project, current).then(({ notes }) => fill(result, notice("info", notes.join(" "))), showFailure(result));
    requote();
  }

  async function run() {
    if (isDefinition(draft.sql)) return define();
    if (mistakeIn(draft, inputs)) return requote(0);
    pricing.abort();
    runButton.disabled = true;
    const [current, chosen, replacing] = [takeResult(), priced, replace.checked];
    const { body, quote, free, again, earlier } = chosen;
    const atPrice = (body) => (free ? { body: { ...body, reuse_only: true } } : { body, maxCost: rho(quote.cost) });
    // The node enforces the price too. This spares the earlier jobs, which would be cancelled for one that is then refused.
    async function confirmPrice() {
      const now = await call("POST", "/v1/quote", { body, signal: current }).catch((error) => {
        current.throwIfAborted();
        throw new Error(`Nothing was sent, since the price can't be read. ${error.message}`);
      });
      if (now.reused) return;
      if (free) throw new Error("Nothing was sent, since the answer is no longer free. See the price, and choose Run again.");
      if (termsOf(now) !== termsOf(quote)) throw new Error("Nothing was sent, since the price has changed. See the new one, and choose Run again.");
    }
    try {
      if (again) {
        await confirmPrice();
        return showLatest(current, atPrice(again.body));
      }
      // The price may be hours old, and another tab may have asked since.
      const now = await standing(chosen, current).catch((error) => {
        current.throwIfAborted();
        throw new Error(`Nothing was sent, since your earlier jobs can't be read. ${error.message}`);
      });
      const unseen = now.earlier.filter(({ id }) => !earlier.some((job) => job.id === id));
      if (unseen.length > 0) throw new Error(`Nothing was sent, since ${describeJobs(unseen)} asks the same. See the price, and choose Run again.`);
      await confirmPrice();
      const { answered, charged, cancelled } = await withdraw(replacing ? earlier : [], current);
      const kept = answered ?? charged;
      fill(replaced,
        cancelled.length > 0 && notice("info", `Cancelled ${describeJobs(cancelled)}, at no charge.`),
        answered && notice("info", `Your earlier job had been answered already, for the data as it was then, so nothing more was bought. Here is its answer.${warnOfAccuracy(answered, body)}`));
      if (replacing && earlier.some(isAnswered) && !kept) {
        throw new Error("Nothing was sent, since your earlier job has no answer after all. See the price, and choose Run again.");
      }
      remember({ latest: { id: (kept ?? now).id, body, views: quote.views_digest, delivered: kept !== undefined }, draft: Object.assign(draft, { insteadOf: undefined }) });
      showLatest(current, kept ? undefined : atPrice(body));
    } catch (error) {
      showFailure(result)(error);
      if (!current.aborted) requote();
    }
  }

  // showLatest follows the latest job to its end. With a body, it submits the job.
  async function showLatest(current, { body, maxCost } = {}) {
    const { latest } = recall();
    undelivered = false;
    function heard(state) {
      if (state && !latest.delivered) remember({ latest: Object.assign(latest, { delivered: true }) });
      if (undelivered !== latest.delivered) return;
      undelivered = !latest.delivered;
      requote();
    }
    try {
      latest.answered = isAnswered(await follow(result, latest.id, { body, maxCost, signal: current, heard }));
      seen(latest.id);
    } catch (error) {
      if (error.reason?.code !== "id_reused") return showFailure(result)(error);
      // A request that was lost for good can have used up the ID.
      await askLedger("GET", latest.id).catch((error) => error.reason?.code === "unknown_job" && seen(latest.id));
      if (current.aborted) return;
      fill(result, notice("bad", `This was not charged, since your earlier job ${latest.id} asks the same and came first. See the price, and choose Run again.`));
    }
    if (body) result.scrollIntoView({ block: "nearest" });
    undelivered = false;
    remember({ latest: latest.answered ? { ...latest, delivered: true } : undefined });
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
  for (const date of [inputs.from, inputs.to]) watchReadability(date, () => requote());
  inputs.sql.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) runButton.click();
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
          el("label", "Pay by", inputs.kind), el("label", "Amount", inputs.amount), el("label", "Least group", inputs.size), el("label", "Wait up to", inputs.patience), payer.label),
        problems.from, problems.to, problems.amount, problems.size,
        conceptSearch(datasets, insert, signal),
        atlasImport(datasets, draft, () => requote(0), signal),
        datasets.map(describeDataset)),
      card("Before you pay", price)),
    replaced,
    dummy,
    result,
  ];
}

const isDefinition = (sql) => /^(?:\s|--.*\n|\/\*(?:[^*]|\*(?!\/))*\*\/)*(?:create|drop)\b/i.test(sql);
// With a statistic, the size of a group also lets a quote say what accuracy a cost buys.
const takesSize = ({ sql, kind }) => kind === "error" || /\b(table_one|incidence_rate|kaplan_meier|adjusted_effect|\w+_regression)\s*\(/i.test(sql);
const isAnswered = (job) => job.state === "answered";
const idsOf = (jobs) => jobs.map(({ id }) => id).join(" ");
const describeJobs = (jobs) => jobs.map((job) => `your earlier job ${job.id} (${range(job)})`).join(" and ");
const termsOf = ({ cost, from, to, errors, price, views_digest: views }) => JSON.stringify([cost, from, to, errors, views, price?.slice, price?.wide, price?.project]);

// warnOfAccuracy returns a sentence, unless an earlier job is known to have asked for the same accuracy as a body.
function warnOfAccuracy({ asked }, body) {
  if (!asked) return " It may be less accurate than this form asks.";
  if ([...Object.keys(costKinds), "min_group_size"].every((term) => Number(asked[term] ?? 0) === (body[term] ?? 0))) return "";
  const describe = ({ error, rho, epsilon, min_group_size: size }) =>
    (error ? `± ${error}${size ? ` in groups of ${size}` : ""}` : rho ? `ρ = ${rho}` : `ε = ${epsilon}`);
  return ` It was asked at ${describe(asked)}, and not at ${describe(body)}.`;
}

function describeReplacing(jobs, body) {
  const [kept, unended] = [jobs.findLast(isAnswered) ?? jobs.findLast(isCharged), jobs.filter((job) => !isAnswered(job) && !isCharged(job))];
  if (!kept) return `Cancel ${describeJobs(unended)} first, so that this question is paid for once.`;
  const instead = isCharged(kept) ? `wait for ${describeJobs([kept])}, which is running` : `show the answer that ${describeJobs([kept])} got already, for the data as it was then`;
  return `Buy nothing, and ${instead}.${warnOfAccuracy(kept, body)}${unended.length > 0 ? ` Cancel ${describeJobs(unended)}.` : ""}`;
}

function choice(id, titles) {
  return el("select", { id }, Object.entries(titles).map(([value, title]) => el("option", { value }, title)));
}

function request({ sql, from, to, kind, amount, size, patience, daily, project }) {
  const least = takesSize({ sql, kind }) && size.trim() ? readNumber(size) : undefined;
  return { sql, from: from || undefined, to: to || undefined, [kind]: readNumber(amount), min_group_size: least, patience: Number(patience), daily: daily || undefined, project: project || undefined };
}

const blank = { sql: "", from: "", to: "", kind: "error", amount: "100", size: "", patience: "86400", project: "" };

// readDraft takes from a link only what the form shows. Anybody can write one.
function readDraft(text) {
  try {
    const given = JSON.parse(text);
    const draft = Object.fromEntries(Object.entries(blank).map(([name, usual]) => [name, typeof given[name] === "string" ? given[name] : usual]));
    draft.daily = given.daily === true;
    return Object.hasOwn(costKinds, draft.kind) && Object.hasOwn(patiences, draft.patience) ? draft : undefined;
  } catch {
    return undefined;
  }
}

function firstDraft(dataset) {
  if (!dataset) return { ...blank };
  const { from, to } = dataset.loaded.at(-1);
  const tables = tablesOf(dataset.schema);
  const events = tables.filter(({ day }) => day.column);
  const { name, columns = [] } = events.find((table) => table.rows_per_patient !== 1) ?? events[0] ?? tables[0]; // visits, and not deaths
  const { unit } = dataset.schema;
  const source = name === dataset.name ? name : `${dataset.name}.${name}`;
  const key = columns.find((column) => column.values?.length <= 20)?.name;
  // With a patient share, a count of patients over all days is the cheap question. Otherwise it is one of a week's rows.
  const [count, first] = unit.patient_share ? [`COUNT(DISTINCT ${unit.column})`, from] : ["COUNT(*)", dateOf(Math.max(secondsOf(from), secondsOf(to) - 6 * daySeconds))];
  return { ...blank, sql: key ? `SELECT ${key}, ${count}\nFROM ${source}\nGROUP BY ${key}` : `SELECT ${count} FROM ${source}`, from: first, to };
}

function describeQuote(quote, edit) {
  const errors = quote.errors.map(({ column, error }) => el("div", `${column}: `, error === null ? "depends on group size" : `± ${number(error)}`));
  return [
    facts([
      ["Cost", quote.reused ? `free: ${quote.from_shared_tables ? "shared tables answer it" : "an earlier answer will do"}. A new one would cost ${describeCharge(quote.cost, quote)}` : describeCharge(quote.cost, quote)],
      ...priceFacts(quote),
      ["Days", range(quote)],
      ["Error", errors],
      ["Wait", quote.runs_now ? badge("good", "runs now") : badge("warn", "not now")],
      ...(quote.more_like_this > 0 && !quote.reused ? [["Left", `about ${number(quote.more_like_this)} more like this one`]] : []),
    ]),
    quote.runs_now && !quote.reused && quote.more_like_this === 0 && notice("warn", "This takes most or all of what is open to you on these days now. Another job like it would not run."),
    quote.reason && notice("warn", quote.reason.message, offerButtons(quote.offer, edit)),
    (quote.not_free || quote.offer?.free && !quote.reason) &&
      notice("info", `It is not free. ${quote.not_free ?? "An earlier answer is less accurate than it asks."}`, !quote.reason && offerButtons(quote.offer, edit)),
    quote.hint && notice("info", quote.hint),
    (quote.notes ?? []).map((note) => notice("info", note)),
  ];
}

function dailyChoice(quote, isChosen, edit) {
  const box = el("input", { id: "daily", type: "checkbox", checked: Boolean(isChosen), onchange: () => edit({ daily: box.checked }) });
  return el("label.check", box, `Pay the daily price${quote.daily_cost ? `, up to ρ = ${rho(quote.daily_cost)},` : ""} on only the days that are read`);
}

function offerButtons(offer, edit) {
  const labels = { error: "Accept ±", epsilon: "Pay ε =", rho: "Pay ρ =" };
  const kind = Object.keys(labels).find((kind) => offer?.[kind] > 0);
  const free = Object.keys(labels).find((kind) => offer?.free?.[kind] > 0);
  return [
    free && button(`Take it free, at ${free} ${rho(offer.free[free])}`, () => edit({ kind: free, amount: rho(offer.free[free]) })),
    kind && button(`${labels[kind]} ${rho(offer[kind])} instead`, () => edit({ kind, amount: rho(offer[kind]) })),
    offer?.daily > 0 && button(`Pay the daily price of ρ = ${rho(offer.daily)} instead`, () => edit({ daily: true })),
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
