// Fields for numbers. They are text fields, since a browser's number field drops the
// keys that it doesn't know, and so reads 0,01 as 1.

import { el } from "./dom.js";

export const numberField = (properties) => el("input.short", { type: "text", inputMode: "decimal", autocomplete: "off", ...properties });

export const howToWrite = "Write it with digits and a point, as in 0.25.";

// readNumber returns NaN unless the text is exactly one plain number.
export function readNumber(text) {
  const [, digits] = /^(\d+\.?\d*|\.\d+)(e[-+]?\d+)?$/i.exec(text.trim()) ?? [];
  const value = Number(text);
  return digits && Number.isFinite(value) && (value > 0 || Number(digits) === 0) ? value : NaN;
}

// readCount returns NaN unless the text is a whole number, in digits alone.
export const readCount = (text) => (/^\d{1,15}$/.test(text.trim()) ? Number(text) : NaN);
