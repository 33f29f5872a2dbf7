// Prices and slices in words, and the budget by slice.

import { get } from "./api.js";
import { card, el, fill, meter, showFailure, table } from "./dom.js";
import { percent, range, rho } from "./format.js";

const describeParts = (price) => `${percent(price.part_of_share)} of ${price.project ? `the reserve of ${price.project}` : "your share"} and ${percent(price.part_of_cap)} of a day's cap`;
const describeSlice = ({ slice }) => (slice ? [el("code", slice.column), ` ${slice.values}`] : "all rows");
const widePart = ({ wide, project }) => (wide.limit ? ` (${percent(wide.cost / wide.limit)} of ${project ? "the reserve's wide part" : "the patient share"})` : "");
const describeWide = (price) => `ρ = ${rho(price.wide.cost)} on every day of ${range(price.wide)}${widePart(price)}`;
const wideFacts = (price) => (price.wide ? [["Wide", `Of that, ${describeWide(price)}, since it is about whole patients`]] : []);

// A node of release 0.3.0, behind the same balancer, gives a quote without a price.
export const priceFacts = ({ price, available }) =>
  (price ? [["That is", describeParts(price)], ["Slice", describeSlice(price)], ...wideFacts(price), ["Open", `up to ρ = ${rho(available)} for you now`]] : []);

// paidPrice returns a sentence that appears once the job's price has been read. An answer is of use without it, so a failure is not shown.
export function paidPrice(id) {
  const sentence = el("span");
  get(`/v1/prices/${encodeURIComponent(id)}`).then((price) => fill(sentence, `That is ${describeParts(price)}, charged on `, describeSlice(price), ". ",
    price.wide && `It includes a wide charge of ${describeWide(price)}. `), () => {});
  return sentence;
}

// slicesCard reads by itself, so that the rest of the page does not wait for many columns' counters.
export function slicesCard(path, days, signal) {
  const content = el("div.stack", { id: "slices" }, el("p.muted", "Reading…"));
  get(`${path}/slices?${new URLSearchParams(days)}`, signal, 60).then((budget) => fill(content, describeSlices(budget)), showFailure(content));
  return card(`By slice, ${range(days)}`, content);
}

function describeSlices({ cap, fullest_day: fullestDay, base, columns }) {
  if (columns.length === 0) return el("p.muted", "No slice has a counter on these days, so whatever they have spent is on the base.");
  const part = (amount) => el("span", { title: `ρ = ${rho(amount)}` }, percent(amount / cap));
  const row = (name, level, values) => [name, part(level.on_fullest_day), part(level.largest), meter(level.largest / cap), values];
  const fullest = (column) => [
    column.fullest.map(({ values, largest }) => el("div", `${values} `, el("span.muted", "(", part(largest), ")"))),
    column.more && el("div.muted", "… The list is cut here, and other values may be as full as the last."),
  ];
  return [
    table(["Charged on", [`On ${fullestDay}`, "number"], ["Most on a day", "number"], "", ["Fullest values", "wide"]],
      [row("The base", base, el("span.muted", "all rows")), ...columns.map((column) => row(el("code", column.column), column.counter, fullest(column)))]),
    el("p.muted.small", `As parts of a day's cap. A day has held and spent its base plus each column's largest counter, and ${fullestDay} is the fullest day. `
      + "Until another value catches up with the fullest, jobs about it add almost nothing to a day's spend."),
  ];
}
