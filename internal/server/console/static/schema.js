// Shows what a dataset's schema declares.

import { el, table } from "./dom.js";
import { count, dateOf, daySeconds, exact, range } from "./format.js";

export function tablesOf(schema) {
  return schema.tables ?? [schema];
}

function listOf(values) {
  if (values.length <= 12) return values.join(", ");
  return el("details.values", el("summary", `${values.slice(0, 6).join(", ")} … (${count(values.length, "value")})`), values.join(", "));
}

function domainOf({ type, values, domain, min = 0, max = 0, places = 0 }) {
  if (type === "category") return listOf(values);
  if (type === "boolean") return "true, false";
  if (type === "id") return "only for joins";
  if (type === "concept") return domain ? `IDs of concepts, of the domain ${domain}` : "IDs of concepts";
  if (type === "date") return `${dateOf(min * daySeconds)} to ${dateOf(max * daySeconds)}`;
  return `${exact(min / 10 ** places)} to ${exact(max / 10 ** places)}`;
}

function describeColumns(title, rows) {
  return el("details", el("summary", title), table(["Column", "Type", ["Values", "wide"]], rows.map(([name, ...rest]) => [el("code", name), ...rest])));
}

export function describeDataset({ name: dataset, schema, loaded }) {
  const days = loaded.map(range).join(", ") || "nothing loaded";
  const brief = loaded.length > 3 ? `${range({ from: loaded[0].from, to: loaded.at(-1).to })}, with ${count(loaded.length - 1, "gap")}` : days;
  const title = (name, remark) => `Columns of ${name === dataset ? name : `${dataset}.${name}`} (${remark})`;
  return [
    tablesOf(schema).map(({ name, day, unit = schema.unit, columns = [] }) =>
      describeColumns(title(name, brief), [[unit.column, "patient", "only for joins and counts of patients"], ...(day.column ? [[day.column, "date", days]] : []), ...columns.map((column) => [column.name, column.type, domainOf(column)])])),
    (schema.lookups ?? []).map(({ name, columns }) =>
      describeColumns(title(name, "public"), columns.map((column) => [column.name, column.type, listOf([...new Set(column.values)].filter(Boolean))]))),
  ];
}
