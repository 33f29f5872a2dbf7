// Numbers, dates and durations for people.

const formatter = (options) => new Intl.NumberFormat("en-US", options).format;

export const number = formatter({ maximumFractionDigits: 6, maximumSignificantDigits: 6, roundingPriority: "morePrecision" });
const everyDigit = formatter({ maximumSignificantDigits: 21 });
const isTiny = (x) => x !== 0 && Math.abs(x) < 1e-6;
export const exact = (x) => (isTiny(x) ? x.toExponential() : everyDigit(x + 0));
export const rough = formatter({ maximumSignificantDigits: 3 });
const abridged = formatter({ notation: "compact", maximumSignificantDigits: 15 });
export const compact = (x) => (isTiny(x) ? exact(Number(x.toPrecision(15))) : abridged(x + 0));
export const percent = formatter({ style: "percent", maximumSignificantDigits: 3 });
export const rho = formatter({ maximumFractionDigits: 12, useGrouping: false });

export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

// foldName reads a name as SQL does, which leaves other alphabets alone.
export const foldName = (name) => name.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
export const quotedName = (name) => `"${name.replaceAll('"', '""')}"`;
export const quotedText = (text) => `'${text.replaceAll("'", "''")}'`;

// Days are handled as seconds at midnight UTC, which is what charts take.
export const daySeconds = 86400;
export const secondsOf = (date) => Date.parse(date) / 1000;
export const dateOf = (seconds) => new Date(seconds * 1000).toISOString().slice(0, 10);
export const dayCount = ({ from, to }) => (secondsOf(to) - secondsOf(from)) / daySeconds + 1;
export const range = ({ from, to }) => (from === to ? from : `${from} to ${to}`);

// Swedish dates are ISO dates, here in the reader's own zone.
export const moment = (time) => new Date(time).toLocaleString("sv-SE");

export function duration(seconds) {
  const units = [["year", 365 * daySeconds], ["day", daySeconds], ["hour", 3600], ["minute", 60]];
  const [unit, size] = units.find(([, size]) => seconds >= 2 * size) ?? ["second", 1];
  return count(Math.round(seconds / size), unit);
}

// estimate formats a noisy value and its interval, without decimals far below the noise. The ends are rounded outwards.
export function estimate(value, interval) {
  const [low, high] = interval ?? [];
  if ([value, low, high].some((x) => typeof x === "string")) return [value ?? "NULL", interval ? `${low ?? "−∞"} to ${high ?? "∞"}` : ""];
  const halfWidth = low == null || high == null ? 0 : (high - low) / 2;
  const placesFor = (size) => Math.ceil(1 - Math.log10(size));
  // A ratio's interval reaches far above its value, so the width says little about the digits that matter.
  const least = low >= 0 && value > 0 && high - value > 1.5 * (value - low) ? low || value : Infinity;
  const places = Math.max(placesFor(halfWidth), placesFor(least), 0);
  const round = (x) => (places > 100 ? x : Number(x.toFixed(places)));
  const roundUp = (x) => (round(x) < x ? round(round(x) + 10 ** -places) : round(x));
  const ends = [low == null ? "−∞" : exact(-roundUp(-low)), high == null ? "∞" : exact(roundUp(high))];
  return [value == null ? "NULL" : exact(round(value)), interval ? ends.join(" to ") : ""];
}
