// Numbers, dates and durations for people.

const formatter = (options) => new Intl.NumberFormat("en-US", options).format;

export const number = formatter({ maximumFractionDigits: 6 });
const everyDigit = formatter({ maximumFractionDigits: 20 });
export const rough = formatter({ maximumSignificantDigits: 3 });
export const compact = formatter({ notation: "compact", maximumSignificantDigits: 4 });
export const percent = formatter({ style: "percent", maximumSignificantDigits: 3 });
export const rho = formatter({ maximumFractionDigits: 12, useGrouping: false });

export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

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

// estimate formats a noisy value and its interval, without decimals far below the noise.
export function estimate(value, interval) {
  const [low, high] = interval ?? [];
  const halfWidth = low == null || high == null ? 0 : (high - low) / 2;
  const places = Math.min(Math.max(Math.ceil(1 - Math.log10(halfWidth)), 0), 20);
  const text = (x, missing) => (x == null ? missing : everyDigit(Number(x.toFixed(places)) + 0));
  return [text(value, "NULL"), interval ? `${text(low, "−∞")} to ${text(high, "∞")}` : ""];
}
