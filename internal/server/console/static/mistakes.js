// What is wrong with the query form, as { field, message } in the form's own words.

import { isUnreadable } from "./dates.js";
import { range } from "./format.js";
import { howToWrite, readCount, readNumber } from "./numbers.js";

// mistakeIn finds what needs no node to tell.
export function mistakeIn({ sql, from, to, kind, amount, size }, inputs) {
  const unreadable = ["from", "to"].find((name) => isUnreadable(inputs[name]));
  if (sql.trim() === "") return { field: "sql", message: "Write a query, such as SELECT COUNT(*) FROM visits." };
  if (unreadable) return { field: unreadable, message: `${unreadable === "from" ? "From" : "To"} is not a whole date.` };
  if (from && to && from > to) return { field: "to", message: "To is before From." };
  if (!(readNumber(amount) > 0)) return { field: "amount", message: `Amount must be a number above 0. ${howToWrite}` };
  if (kind === "error" && size.trim() && !(readCount(size) > 0)) return { field: "size", message: "Least group must be a whole number of rows, in digits alone." };
}

// blame finds the field that a refusal is about, if there is one.
export function blame({ code, message, position } = {}, datasets) {
  const loaded = ({ name, loaded }) => `${name} (${loaded.map(range).join(", ") || "nothing loaded"})`;
  switch (code) {
    case "no_range":
      return { field: "from", message: "Fill in From and To, or give WHERE a first and a last day." };
    case "day_not_loaded":
    case "no_days":
      return { field: "from", message };
    case "unknown_dataset":
      return { field: "sql", message: `FROM must name a dataset: ${datasets.map(loaded).join(", ") || "none can be listed"}.` };
    case "bad_cost":
    case "cost_too_low":
    case "error_needs_counts":
      return { field: "amount", message: inFormWords(message) };
  }
  return position > 0 ? { field: "sql", message: sentence(message) } : undefined;
}

const sentence = (text) => `${text[0].toUpperCase()}${text.slice(1)}${text.endsWith(".") ? "" : "."}`;

const inFormWords = (message) => sentence(message
  .replace("give the cost as rho or epsilon instead", "choose to pay by ρ or ε")
  .replace(/(give )?min_group_size/g, (_, give) => `${give ? "fill in " : ""}Least group`)
  .replace(/\brho\b/g, "ρ").replace(/\bepsilon\b/g, "ε").replace(/^ρ|^ε/, "the amount"));
