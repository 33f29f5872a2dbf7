// A dataset's shared tables: what each cost and answered, and a steward's say in them.

import { get } from "./api.js";
import { button, el, fill, refill, showFailure, table } from "./dom.js";
import { count, number, percent as formatPercent, rho, rough } from "./format.js";
import { howToWrite, numberField, readCount, readNumber } from "./numbers.js";
import { catalogVersion, change as order, form, insist } from "./steward.js";

// A lower order gives nothing back, so the days that were bought before it have more.
const spentBeyond = ({ rho: ordered, days, spent }) =>
  ordered > 0 && days > 0 && spent > 1.01 * ordered * days && el("div.muted.small", `from now on; ${rough(spent / days)} a day so far`);

// sharedCards returns the list of the dataset at path, and for a steward the forms that change it,
// which call changed. It also returns a function that reads the list again.
export async function sharedCards(path, { cap, mayChange, changed, signal }) {
  const [list, problem] = [el("div.stack"), el("div")];
  const percent = numberField({ name: "percent", required: true });
  const forbidden = el("input", { name: "forbidden", placeholder: "none" });
  const edited = new Set();
  for (const field of [percent, forbidden]) field.oninput = () => edited.add(field);
  let shown;
  // prefilled has the columns that the field held before it was typed in.
  let prefilled;

  function show(sharing) {
    shown = sharing;
    if (!edited.has(percent)) percent.value = sharing.percent;
    if (!edited.has(forbidden)) forbidden.value = (prefilled = sharing.forbidden).join(", ");
    problem.replaceChildren();
    const drop = (name) => button("Drop", () => change({ drop: [name] }).catch(showFailure(problem)), { ariaLabel: `Drop ${name}` });
    const row = (t) => [el("code", t.name), t.source, [rough(t.rho), spentBeyond(t)], number(t.days), rough(t.spent), t.jobs > 0 ? number(t.jobs) : "–", mayChange && t.source === "declared" && drop(t.name)];
    refill(list,
      table([["Shared table", "wide"], "Origin", ["A day (ρ)", "number"], ["Days", "number"], ["Spent in all (ρ)", "number"], ["Jobs answered", "number"], ""],
        sharing.shared_tables.map(row), "No shared table is declared, and demand has chosen none."),
      el("p.muted.small", `Shared tables may spend ${sharing.percent}% of each day's cap.`,
        sharing.forbidden.length > 0 && ` Demand may choose none with ${sharing.forbidden.join(", ")}.`));
  }
  const send = async (seen, body) => {
    show(await order("PATCH", `${path}/shared-tables`, seen, body, signal));
    changed();
  };
  const change = async (body) => send(await catalogVersion(signal), body);
  const fetchList = () => get(`${path}/shared-tables`, signal, 60);
  const read = () => fetchList().then(show, showFailure(problem));

  function declareCard() {
    const name = el("input", { name: "shared", required: true, size: 26, placeholder: "count by facility, age(18,65)" });
    const cost = numberField({ name: "rho", required: true, oninput: showPrice });
    const days = numberField({ name: "days", placeholder: "all", oninput: showPrice });
    const price = el("p", { id: "declare-price", ariaLive: "polite" });
    function terms() {
      const read = { rho: readNumber(cost.value), days: days.value.trim() ? readCount(days.value) : undefined };
      if (!(read.rho > 0)) throw new Error(`ρ a day must be a number above 0. ${howToWrite}`);
      if (read.days !== undefined && !(read.days > 0)) throw new Error("Newest days must be a whole number above 0, in digits alone, or empty.");
      return read;
    }
    function showPrice() {
      try {
        const read = terms();
        const which = read.days ? `each of the newest ${count(read.days, "day")}` : "each loaded day";
        fill(price, `This spends ρ = ${rho(read.rho)}, or ${formatPercent(read.rho / cap)} of the cap, on ${which} and on each later one.`);
      } catch (error) {
        fill(price, cost.value !== "" && error.message);
      }
    }
    async function declare() {
      const read = terms();
      await change({ declare: [{ name: name.value, ...read }] });
      return `Each day spends ρ = ${rho(read.rho)} on it, unless it has spent more already.`;
    }
    return form("declare", "Declare a shared table", { Name: name, "ρ a day": cost, "Newest days": days }, "Declare", declare,
      price, el("p.muted.small", "It is bought at once for the days that are loaded, and that cannot be undone."));
  }

  // saveBounds sends only what was typed: the percent, and the columns that were added to the field or taken out of it.
  async function saveBounds() {
    const [before, typed] = [shown, [...edited].map((field) => [field, field.value])];
    if (typed.length === 0) throw new Error("Change the percent or the columns first.");
    const body = {};
    if (edited.has(percent)) {
      body.percent = readCount(percent.value);
      if (!(body.percent <= 100)) throw new Error("% of the cap must be a whole number, in digits alone.");
    }
    if (edited.has(forbidden)) {
      const columns = forbidden.value.toLowerCase().split(/[\s,]+/).filter(Boolean);
      body.forbid = columns.filter((column) => !prefilled.includes(column));
      body.allow = prefilled.filter((column) => !columns.includes(column));
    }
    const seen = await catalogVersion(signal);
    show(await insist(fetchList, signal));
    if ("percent" in body && ![before.percent, body.percent].includes(shown.percent)) {
      throw new Error(`Nothing was saved, since the percent has been set to ${shown.percent} meanwhile. Save again to replace it.`);
    }
    await send(seen, body);
    for (const [field, text] of typed) {
      if (field.value === text) edited.delete(field);
    }
    show(shown);
    return "Saved.";
  }

  await read();
  return {
    reread: read,
    cards: [
      el("div.tall", el("section.card", { id: "shared" }, el("div.row", el("h2", "Shared tables"), button("Refresh", read)), problem, list)),
      mayChange && shown && el("div.halves", declareCard(),
        form("bound", "Bound the shared tables", { "% of the cap": percent, "Columns that demand may not choose": forbidden }, "Save", saveBounds)),
    ],
  };
}
