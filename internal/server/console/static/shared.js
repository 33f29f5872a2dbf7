// A dataset's shared tables: what each cost and answered, and a steward's say in them.

import { get } from "./api.js";
import { button, el, refill, showFailure, table } from "./dom.js";
import { number, rho, rough } from "./format.js";
import { catalogVersion, change as order, form } from "./steward.js";

// sharedCards returns the list of the dataset at path, and for a steward the forms that change it.
export async function sharedCards(path, mayChange, signal) {
  const [list, problem] = [el("div.stack"), el("div")];
  const percent = el("input.short", { name: "percent", type: "number", required: true, min: 0, max: 95 });
  const forbidden = el("input", { name: "forbidden", placeholder: "none" });
  let shown;

  function show(sharing) {
    shown = sharing;
    problem.replaceChildren();
    const drop = (name) => button("Drop", () => change({ drop: [name] }).catch(showFailure(problem)), { ariaLabel: `Drop ${name}` });
    const row = (t) => [el("code", t.name), t.source, rough(t.rho), number(t.days), rough(t.spent), t.jobs > 0 ? number(t.jobs) : "–", mayChange && t.source === "declared" && drop(t.name)];
    refill(list,
      table([["Shared table", "wide"], "Origin", ["A day (ρ)", "number"], ["Days", "number"], ["Spent in all (ρ)", "number"], ["Jobs answered", "number"], ""],
        sharing.shared_tables.map(row), "No shared table is declared, and demand has chosen none."),
      el("p.muted.small", `Shared tables may spend ${sharing.percent}% of each day's cap.`,
        sharing.forbidden.length > 0 && ` Demand may choose none with ${sharing.forbidden.join(", ")}.`));
  }
  const change = async (body) => show(await order("PATCH", `${path}/shared-tables`, await catalogVersion(signal), body, signal));
  const read = () => get(`${path}/shared-tables`, signal, 60).then(show, showFailure(problem));

  function declareCard() {
    const name = el("input", { name: "shared", required: true, size: 26, placeholder: "count by facility, age(18,65)" });
    const cost = el("input.short", { name: "rho", type: "number", required: true, min: 0, step: "any" });
    const days = el("input.short", { name: "days", type: "number", min: 1, placeholder: "all" });
    async function declare() {
      await change({ declare: [{ name: name.value, rho: Number(cost.value), days: Number(days.value) }] });
      return `Each day spends ρ = ${rho(Number(cost.value))} on it.`;
    }
    return form("declare", "Declare a shared table", { Name: name, "ρ a day": cost, "Newest days": days }, "Declare", declare,
      el("p.muted.small", "It is bought at once for the days that are loaded, and that cannot be undone."));
  }

  function boundCard() {
    [percent.value, forbidden.value] = [shown.percent, shown.forbidden.join(", ")];
    async function save() {
      const forbid = forbidden.value.split(/[\s,]+/).filter(Boolean);
      await change({ percent: Number(percent.value), forbid, allow: shown.forbidden.filter((column) => !forbid.includes(column)) });
      return "Saved.";
    }
    return form("bound", "Bound the shared tables", { "% of the cap": percent, "Columns that demand may not choose": forbidden }, "Save", save);
  }

  await read();
  return [
    el("div.tall", el("section.card", { id: "shared" }, el("div.row", el("h2", "Shared tables"), button("Refresh", read)), problem, list)),
    mayChange && shown && el("div.halves", declareCard(), boundCard()),
  ];
}
