// Charts, on uPlot.

import { el } from "./dom.js";
import { compact, dateOf, daySeconds } from "./format.js";

export const color = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

export const axis = (options) => ({
  stroke: color("muted"),
  font: `12px ${getComputedStyle(document.body).fontFamily}`,
  grid: { stroke: color("line"), width: 1 },
  size: 30,
  ticks: { show: false },
  ...options,
});

export const letterPixels = 7.5;

// The axis is as wide as its longest label, which would otherwise lose its sign.
export const numberAxis = () => axis({
  size: (_, labels) => Math.max(60, ...(labels ?? []).map((label) => letterPixels * (label.length + 1))),
  // uPlot's own ticks are found by adding up steps, which never ends if a step is lost in rounding.
  splits: (_plot, _axis, low, high, step) =>
    Array.from({ length: Math.floor(high / step) - Math.ceil(low / step) + 1 }, (_, index) => Number(((Math.ceil(low / step) + index) * step).toPrecision(15))),
  values: (_, ticks) => ticks.map(compact),
});

const dayTicks = [1, 2, 7, 14, 30, 60, 90, 180, 365, 730, 1825, 3650].map((days) => days * daySeconds);
export const dayAxis = () => axis({ space: 90, incrs: dayTicks, values: (_, ticks) => ticks.map(dateOf) });
export const daySeries = { label: "Day", value: (_, seconds) => (seconds == null ? "–" : dateOf(seconds)) };

// chart returns an element that draws itself once it has a width, and follows it.
export function chart(description, options, data) {
  const height = 270;
  const holder = el("div.chart", { role: "img", ariaLabel: description });
  // Days are plain numbers to uPlot, whose own dates go through the reader's zone.
  const scales = { ...options.scales, x: { time: false, ...options.scales?.x } };
  let plot;
  const observer = new ResizeObserver(() => requestAnimationFrame(() => {
    const width = holder.clientWidth;
    if (!holder.isConnected) {
      if (!plot) return; // its page is still waiting for other replies
      observer.disconnect();
      plot.destroy();
    } else if (plot) {
      plot.setSize({ width, height });
    } else {
      plot = new uPlot({ width, height, padding: [10, 36, 0, 0], ...options, scales }, data, holder);
    }
  }));
  observer.observe(holder);
  return holder;
}
