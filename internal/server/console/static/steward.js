// A steward's controls: opening budget early, and analysts' weights and limits.

import { call, get, newID, retryPauseMillis, sleep } from "./api.js";
import { el, fill, notice, showFailure, table } from "./dom.js";
import { number, range, rho } from "./format.js";
import { howToWrite, numberField, readNumber } from "./numbers.js";

// stewardCards returns the controls of the dataset at path, and a function that reads its policy again.
// They call changed after each change.
export async function stewardCards(path, days, changed, signal) {
  const [policy, { users }] = await Promise.all([get(`${path}/policy`, signal), get("/v1/users", signal)]);
  const analysts = users.filter((user) => user.roles.includes("analyst") && user.tokens.length > 0).map((user) => user.name);
  const shares = sharesCard(path, policy, analysts, changed, signal);
  return { cards: el("div.halves", unlockCard(path, days, changed, signal), shares.card), reread: shares.reread };
}

// A change outlasts a stall of the cluster that is this long, as the command's does.
const retryMillis = 15000;

// insist repeats a request that is safe to repeat, while the cluster is unavailable.
export async function insist(request, signal) {
  for (const giveUp = Date.now() + retryMillis; ; await sleep(retryPauseMillis, signal)) {
    try {
      return await request();
    } catch (error) {
      if (!error.retryable || Date.now() > giveUp) throw error;
    }
  }
}

export const catalogVersion = async (signal) => (await insist(() => get("/v1/catalog", signal), signal)).version;

// change names itself and the version that it was made against, so a copy that arrives twice, or late, undoes nothing.
export async function change(method, path, seen, body, signal) {
  const named = `${path}?${new URLSearchParams({ change: newID(), seen })}`;
  try {
    return await insist(() => call(method, named, { body, signal }), signal);
  } catch (error) {
    if (!error.retryable || error.reason.code === "not_in_force") throw error;
    throw new Error(`The change may have been made, or may yet be. Make it again to be sure. ${error.message}`);
  }
}

// form makes a card that runs act when its fields are valid, and shows what act returns. A double click counts once.
export function form(id, title, fields, label, act, ...rest) {
  const [outcome, submit] = [el("div.stack"), el("button", { onclick: (event) => event.detail <= 1 }, label)];
  async function onsubmit(event) {
    event.preventDefault();
    submit.disabled = true;
    fill(outcome);
    await act().then((message) => fill(outcome, notice("good", message)), showFailure(outcome));
    submit.disabled = false;
  }
  return el("form.card", { id, onsubmit }, el("h2", title),
    el("div.row.fields", Object.entries(fields).map(([name, input]) => el("label", name, input)), submit), outcome, rest);
}

function unlockCard(path, days, changed, signal) {
  const [from, to] = ["from", "to"].map((end) => el("input", { name: end, type: "date", required: true }));
  const part = numberField({ name: "percent", required: true });
  async function unlock() {
    if (from.value > to.value) throw new Error("To is before From.");
    if (from.value < days.from || to.value > days.to) throw new Error(`Choose among the loaded days, ${range(days)}.`);
    const percent = readNumber(part.value);
    if (!(percent >= 0.01 && percent <= 100)) throw new Error(`% of the cap must be a number from 0.01 to 100. ${howToWrite}`);
    const body = { from: from.value, to: to.value, fraction: percent / 100 };
    await change("POST", `${path}/unlock`, await catalogVersion(signal), body, signal);
    changed();
    return `At least ${percent}% of the cap is open on ${range(body)}.`;
  }
  return form("unlock", "Open budget early", { From: from, To: to, "% of the cap": part }, "Open", unlock,
    el("p.muted.small", "Any analyst can then spend that part. It cannot be locked again, and no cap is raised."));
}

function sharesCard(path, policy, analysts, changed, signal) {
  const analyst = el("select", { name: "analyst", required: true }, analysts.map((name) => el("option", { value: name }, name)));
  const weight = { title: "Weight", key: "weights", input: numberField({ name: "weight", placeholder: "1" }) };
  const limit = { title: "Limit", key: "limits", input: numberField({ name: "limit", placeholder: "default" }) };
  // Only the fields that were typed in are saved.
  const edited = new Set();
  for (const field of [weight, limit]) field.input.oninput = () => edited.add(field);
  analyst.oninput = () => {
    edited.clear();
    show();
  };
  const list = el("div");
  // An analyst may be named like a property of every object.
  const own = (settings, name) => (Object.hasOwn(settings, name) ? settings[name] : undefined);
  function show() {
    const { weights, limits, default_limit: usual } = policy;
    for (const field of [weight, limit]) {
      if (!edited.has(field)) field.input.value = own(policy[field.key], analyst.value) ?? "";
    }
    const row = (name, weight = 1, limit = usual) => [name, number(weight), limit === null ? "none" : rho(limit)];
    const named = [...new Set([...Object.keys(weights), ...Object.keys(limits)])].sort();
    fill(list, table(["Analyst", ["Weight", "number"], ["Limit on a day (ρ)", "number"]],
      [...named.map((name) => row(name, own(weights, name), own(limits, name))), row(el("span.muted", "Everybody else"))]));
  }
  async function reread() {
    policy = await get(`${path}/policy`, signal);
    show();
  }
  async function save() {
    const [name, shown] = [analyst.value, policy];
    const settings = [...edited].map((field) => ({ field, text: field.input.value, value: field.input.value === "" ? null : readNumber(field.input.value) }));
    if (settings.length === 0) throw new Error("Type a weight or a limit first.");
    const unreadable = settings.find(({ value }) => Number.isNaN(value));
    if (unreadable) throw new Error(`${unreadable.field.title} must be a number, or empty. ${howToWrite}`);
    const seen = await catalogVersion(signal);
    await insist(reread, signal);
    if (settings.some(({ field: { key }, value }) => ![own(shown[key], name), value ?? undefined].includes(own(policy[key], name)))) {
      throw new Error(`Nothing was saved, since that setting of ${name} has been changed meanwhile. See the table, and save again to replace it.`);
    }
    policy = await change("PATCH", `${path}/policy`, seen, Object.fromEntries(settings.map(({ field, value }) => [field.key, { [name]: value }])), signal);
    for (const { field, text } of settings) {
      if (field.input.value === text) edited.delete(field);
    }
    show();
    changed();
    return `Saved for ${name}.`;
  }
  show();
  return { card: form("shares", "Weights and limits", { Analyst: analyst, Weight: weight.input, "Limit (ρ)": limit.input }, "Save", save, list), reread };
}
