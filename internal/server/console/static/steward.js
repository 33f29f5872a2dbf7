// A steward's controls: opening budget early, and analysts' weights and limits.

import { call, get } from "./api.js";
import { el, fill, notice, showFailure, table } from "./dom.js";
import { number, range, rho } from "./format.js";

// stewardCards returns the controls of the dataset at path. They call changed after each change.
export async function stewardCards(path, days, changed, signal) {
  const [policy, { users }] = await Promise.all([get(`${path}/policy`, signal), get("/v1/users", signal)]);
  const analysts = users.filter((user) => user.roles.includes("analyst")).map((user) => user.name);
  return el("div.halves", unlockCard(path, days, changed, signal), sharesCard(path, policy, analysts, changed, signal));
}

// form makes a card that runs act when its fields are valid, and shows what act returns.
export function form(id, title, fields, label, act, ...rest) {
  const [outcome, submit] = [el("div.stack"), el("button", label)];
  async function onsubmit(event) {
    event.preventDefault();
    submit.disabled = true;
    await act().then((message) => fill(outcome, notice("good", message)), showFailure(outcome));
    submit.disabled = false;
  }
  return el("form.card", { id, onsubmit }, el("h2", title),
    el("div.row.fields", Object.entries(fields).map(([name, input]) => el("label", name, input)), submit), outcome, rest);
}

function unlockCard(path, days, changed, signal) {
  const [from, to] = ["from", "to"].map((end) => el("input", { name: end, type: "date", required: true, min: days.from, max: days.to }));
  const part = el("input.short", { name: "percent", type: "number", required: true, min: 0.01, max: 100, step: "any" });
  async function unlock() {
    if (from.value > to.value) throw new Error("To is before From.");
    const body = { from: from.value, to: to.value, fraction: part.value / 100 };
    await call("POST", `${path}/unlock`, { body, signal });
    changed();
    return `At least ${part.value}% of the cap is open on ${range(body)}.`;
  }
  return form("unlock", "Open budget early", { From: from, To: to, "% of the cap": part }, "Open", unlock,
    el("p.muted.small", "Any analyst can then spend that part. It cannot be locked again, and no cap is raised."));
}

function sharesCard(path, policy, analysts, changed, signal) {
  const analyst = el("select", { name: "analyst", required: true, oninput: () => show() }, analysts.map((name) => el("option", { value: name }, name)));
  const weight = el("input.short", { name: "weight", type: "number", min: 0, step: "any", placeholder: "1" });
  const limit = el("input.short", { name: "limit", type: "number", min: 0, step: "any", placeholder: "default" });
  const list = el("div");
  // An analyst may be named like a property of every object.
  const own = (settings, name) => (Object.hasOwn(settings, name) ? settings[name] : undefined);
  function show() {
    const { weights, limits, default_limit: usual } = policy;
    [weight.value, limit.value] = [own(weights, analyst.value) ?? "", own(limits, analyst.value) ?? ""];
    const row = (name, weight = 1, limit = usual) => [name, number(weight), limit === null ? "none" : rho(limit)];
    const named = [...new Set([...Object.keys(weights), ...Object.keys(limits)])].sort();
    fill(list, table(["Analyst", ["Weight", "number"], ["Limit on a day (ρ)", "number"]],
      [...named.map((name) => row(name, own(weights, name), own(limits, name))), row(el("span.muted", "Everybody else"))]));
  }
  async function save() {
    const setting = (input) => ({ [analyst.value]: input.value === "" ? null : Number(input.value) });
    policy = await call("PATCH", `${path}/policy`, { body: { weights: setting(weight), limits: setting(limit) }, signal });
    show();
    changed();
    return `Saved for ${analyst.value}.`;
  }
  show();
  return form("shares", "Weights and limits", { Analyst: analyst, Weight: weight, "Limit (ρ)": limit }, "Save", save, list);
}
