// Write a query, see its price, and run it.

import { answerCard, describeCharge, follow } from "./answer.js";
import { call, get, jobPath, newJobID, sleep } from "./api.js";
import { badge, button, card, el, facts, fill, notice, showFailure, table } from "./dom.js";
import { count, dateOf, daySeconds, number, range, rho, secondsOf } from "./format.js";

const costKinds = { error: "Error (±, 95%)", rho: "Cost as ρ", epsilon: "Cost as ε" };
const patiences = { 600: "10 minutes", 86400: "1 day", 2592000: "30 days" };
const typingPauseMillis = 250;

// draft keeps the form while the user looks at other pages.
let draft;
// latest is the last job that the form sent, as { id, body, answered }, unless it ended uncharged.
let latest;

export async function queryPage({ signal }) {
  const { datasets } = await get("/v1/datasets", signal);
  draft ??= firstDraft(datasets.find((dataset) => dataset.loaded.length > 0));
  const inputs = {
    sql: el("textarea", { id: "sql", rows: 4, spellcheck: false, ariaLabel: "SQL" }),
    from: el("input", { id: "from", type: "date" }),
    to: el("input", { id: "to", type: "date" }),
    kind: choice("kind", costKinds),
    patience: choice("patience", patiences),
    amount: el("input", { id: "amount", type: "number", step: "any", min: 0 }),
  };
  const price = el("div.stack", { id: "price", ariaLive: "polite" });
  const result = el("div.stack", { id: "result" });
  const runButton = el("button.primary", { id: "run", type: "button", onclick: run, title: "Ctrl+Enter" }, "Run");
  let pricing = new AbortController();
  let running = new AbortController();

  function edit(changes) {
    Object.assign(draft, changes);
    for (const name in changes) inputs[name].value = draft[name];
    requote();
  }

  // Run works only while the price on show is that of the form as it stands, and the
  // form has not been sent as it stands. So a second click buys nothing.
  async function requote() {
    pricing.abort();
    const current = AbortSignal.any([signal, (pricing = new AbortController()).signal]);
    runButton.disabled = true;
    try {
      await sleep(typingPauseMillis, current);
      const quote = await call("POST", "/v1/quote", { body: request(), signal: current });
      const sent = JSON.stringify(latest?.body) === JSON.stringify(request());
      fill(price, describeQuote(quote, edit), sent && latest.answered && el("div", button("Ask again", askAgain, { id: "again" })));
      runButton.disabled = sent;
    } catch (error) {
      if (current.aborted) return;
      fill(price, notice("bad", error.message, showPlace(inputs.sql, error.reason?.position), offerButtons(error.offer, edit)));
    }
  }

  // takeResult stops following the last job, which stays queued if it waits.
  function takeResult() {
    running.abort();
    fill(result, el("p.muted", "Running…"));
    return AbortSignal.any([signal, (running = new AbortController()).signal]);
  }

  function askAgain() {
    latest = undefined;
    requote();
  }

  async function run() {
    pricing.abort();
    runButton.disabled = true;
    const [current, body] = [takeResult(), request()];
    try {
      // The same query at another cost, or on other days, takes the place of one that waits.
      const replaces = latest && !latest.answered && latest.body.sql === body.sql;
      if (!replaces || (await withdraw(latest, current))) latest = { id: newJobID(), body };
    } catch (error) {
      showFailure(result)(error);
      if (!current.aborted) requote();
      return;
    }
    showLatest(current);
  }

  async function showLatest(current) {
    const job = latest;
    try {
      job.answered = (await follow(result, job.id, job.body, current)).state === "answered";
    } catch (error) {
      showFailure(result)(error);
    }
    if (current.aborted) return;
    if (!job.answered) latest = undefined;
    requote();
  }

  function dryRun() {
    call("POST", "/v1/dry-run", { body: request(), signal: takeResult() })
      .then((job) => fill(result, answerCard(job, true)), showFailure(result));
  }

  for (const [name, input] of Object.entries(inputs)) {
    input.oninput = () => {
      draft[name] = input.value;
      requote();
    };
  }
  inputs.sql.onkeydown = (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runButton.click();
  };
  edit(draft);
  if (latest) showLatest(takeResult());

  return [
    el("div.split",
      el("section.card",
        el("div.row", el("h2", "Query"), button("Dry run", dryRun, { id: "dry-run", title: "Free, on dummy data" }), runButton),
        inputs.sql,
        el("div.row.fields",
          el("label", "From", inputs.from), el("label", "To", inputs.to),
          el("label", "Pay by", inputs.kind), el("label", "Amount", inputs.amount), el("label", "Wait up to", inputs.patience)),
        datasets.map(describeDataset)),
      card("Before you pay", price)),
    result,
  ];
}

// withdraw cancels a job, and reports false if it was charged first. It submits the
// job once more, since a request that is still on its way could not be cancelled.
async function withdraw({ id, body }, signal) {
  const unlessRefused = (error) => {
    if (error.status !== 422) throw error;
  };
  await call("PUT", jobPath(id), { body, signal }).catch(unlessRefused);
  const ended = await call("DELETE", jobPath(id), { signal }).catch(unlessRefused);
  return ended?.state !== "answered";
}

function choice(id, titles) {
  return el("select", { id }, Object.entries(titles).map(([value, title]) => el("option", { value }, title)));
}

function request() {
  const { sql, from, to, kind, amount, patience } = draft;
  return { sql, from: from || undefined, to: to || undefined, [kind]: amount === "" ? undefined : Number(amount), patience: Number(patience) };
}

function firstDraft(dataset) {
  const blank = { sql: "", from: "", to: "", kind: "error", amount: "100", patience: "86400" };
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
      ["Cost", describeCharge(quote.cost, quote)],
      ["Days", range(quote)],
      ["Error", errors],
      ["Wait", quote.runs_now ? badge("good", "runs now") : badge("warn", "not now")],
    ]),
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
    if (type !== "category") return `${number(min / 10 ** places)} to ${number(max / 10 ** places)}`;
    return values.length > 12 ? `${values.slice(0, 6).join(", ")} … (${count(values.length, "value")})` : values.join(", ");
  };
  const rows = schema.columns.map((column) => [el("code", column.name), column.type, domain(column)]);
  return el("details",
    el("summary", `Columns of ${name} (${days})`),
    table(["Column", "Type", ["Values", "wide"]], [[el("code", schema.day.column), "date", days], ...rows]));
}
