// An answer's chart: lines with bands if it has a value for most periods, and otherwise bars with whiskers.

import { axis, chart, color, dayAxis, daySeries, letterPixels, numberAxis } from "./chart.js";
import { el, fill, select } from "./dom.js";
import { daySeconds, estimate, secondsOf } from "./format.js";

export const lineColors = ["#2f74d9", "#d9730d", "#1a9a6c", "#c2418f", "#7d5bd6", "#8a8f1c", "#1b9cb5", "#d14343"];
// Past this, bars and their whiskers run together, so groups are shown a page at a time.
const barsPerPage = 60;

// plot charts the noisy column measure against the key columns. All are indexes.
export function plot(job, sql, keys, measure) {
  const dateKey = keys.find((key) => job.rows.every((row) => isDate(row[key])));
  const pointsBy = (keys) => job.rows.map((row, index) => ({
    label: keys.map((key) => String(row[key] ?? "NULL")).join(" · "),
    date: row[dateKey],
    value: row[measure],
    interval: job.intervals[index][measure],
  }));
  const name = job.columns[measure];
  const points = pointsBy(keys);
  // A key that is grouped but not selected gives a line two values on one day, so such rows stay bars.
  const distinct = new Set(points.map((point) => point.label)).size === points.length;
  if (dateKey !== undefined && distinct) {
    const groups = [...Map.groupBy(pointsBy(keys.filter((key) => key !== dateKey)), (point) => point.label)];
    const dates = [...new Set(points.map((point) => point.date))].sort();
    // A line claims a value wherever it passes, so it breaks at a missing one, and may skip no period. Its band can't show an unbounded end.
    const known = points.filter((point) => point.value !== null);
    const suitsLines = known.length > (groups.length * dates.length) / 2 && known.every((point) => point.interval?.every((end) => end !== null));
    if (suitsLines && dates.length > 1 && areConsecutive(dates, sql)) return paged(groups, lineColors.length, ([label]) => label, (page) => lines(name, dates, page));
  }
  const unlabelled = !distinct && el("p.muted.small", "Some rows have the same label. Select every column of GROUP BY to tell them apart.");
  return [unlabelled, paged(points, barsPerPage, (point) => point.label, (page) => bars(name, page))];
}

const isDate = (cell) => /^\d{4}-\d\d-\d\d$/.test(cell) && new Date(cell).toJSON()?.startsWith(cell);

const daysAfter = (days) => (date) => secondsOf(date) + days * daySeconds;
const monthsAfter = (months) => (date) => new Date(date).setUTCMonth(new Date(date).getUTCMonth() + months) / 1000;
const nextPeriod = { day: daysAfter(1), week: daysAfter(7), epiweek: daysAfter(7), month: monthsAfter(1), quarter: monthsAfter(3), year: monthsAfter(12) };

// areConsecutive needs the query, since the dates alone don't tell ten weeks from the ten busiest days, all Mondays.
function areConsecutive(dates, sql) {
  const named = Array.from(sql.toLowerCase().matchAll(/date_trunc\s*\(\s*'(day|week|epiweek|month|quarter|year)/g), ([, period]) => period);
  const period = named.length > 0 && named.every((other) => other === named[0]) ? named[0] : "day";
  return dates.slice(1).every((date, index) => secondsOf(date) === nextPeriod[period](dates[index]));
}

// paged draws at most size items at a time, in pages of equal length, with a choice of page.
export function paged(items, size, labelOf, draw) {
  const pageCount = Math.ceil(items.length / size);
  if (pageCount <= 1) return draw(items);
  const length = Math.ceil(items.length / pageCount);
  const pages = Array.from({ length: Math.ceil(items.length / length) }, (_, index) => items.slice(index * length, (index + 1) * length));
  const picture = el("div", draw(pages[0]));
  const titles = pages.map((page, index) => `${index + 1} of ${pages.length}: ${labelOf(page[0])} to ${labelOf(page.at(-1))}`);
  const choice = select(titles, () => fill(picture, draw(pages[choice.selectedIndex])), { className: "page", ariaLabel: "Groups to chart" });
  return [choice, picture];
}

function describe(point) {
  if (!point) return "–";
  const [value, interval] = estimate(point.value, point.interval);
  return `${value} (${interval})`;
}

// Each line is three series: its values, and the low and high edges of its band.
const columnsOf = (points) => [(p) => p?.value, (p) => p?.interval?.[0], (p) => p?.interval?.[1]].map((read) => points.map((p) => read(p) ?? null));
const edge = { class: "edge", width: 0, stroke: "transparent", points: { show: false } };

// padded stands in for uPlot's own range, which rounds 0.9999998 to 1.
function padded(_plot, low, high) {
  const margin = Math.max(0.08 * (high - low), 1e-9 * Math.max(Math.abs(low), Math.abs(high))) || 1;
  return [low - margin, high + margin];
}

function lines(name, dates, groups) {
  const { options, data } = bandedLines(dates.map(secondsOf), daySeries, groups.map(([label, members]) => {
    const byDate = new Map(members.map((point) => [point.date, point]));
    return [label || name, dates.map((date) => (byDate.get(date)?.value === null ? undefined : byDate.get(date)))];
  }));
  return chart(`${name} over time, with 95% bands`, { ...options, axes: [dayAxis(), numberAxis()] }, data);
}

// bandedLines returns a chart's options but for its axes, and its data. Each line is a label, and a point or undefined for each place.
export function bandedLines(places, placeSeries, labelled, style) {
  const [data, series, bands] = [[places], [placeSeries], []];
  for (const [label, points] of labelled) {
    const dots = points.includes(undefined) && { points: { show: true } }; // a value between two breaks has no line
    const stroke = lineColors[bands.length];
    bands.push({ series: [series.length + 2, series.length + 1], fill: `${stroke}33` });
    series.push({ label, stroke, width: 2, ...dots, ...style, value: (_plot, _value, _series, index) => describe(points[index]) }, { ...edge, ...style }, { ...edge, ...style });
    data.push(...columnsOf(points));
  }
  return { options: { series, bands, scales: { y: { range: padded } }, cursor: { points: { show: false } } }, data };
}

function bars(name, points) {
  const labelAt = (index) => points[index]?.label ?? "";
  const fewestLetters = Math.min(12, Math.max(...points.map((point) => point.label.length)));
  const labels = (plot, ticks) => {
    const room = Math.max(fewestLetters, Math.floor(plot.bbox.width / devicePixelRatio / ticks.length / letterPixels) - 1);
    return ticks.map(labelAt).map((label) => (label.length > room ? `${label.slice(0, room - 1)}…` : label));
  };
  const options = {
    scales: {
      x: { range: (_, low, high) => [Math.max(low, 0) - 0.5, Math.min(high, points.length - 1) + 0.5] },
      y: { range: (_, low, high) => uPlot.rangeNum(Math.min(low, 0), Math.max(high, 0), 0.08, true) },
    },
    axes: [
      axis({ grid: { show: false }, space: letterPixels * (fewestLetters + 1), incrs: [1, 2, 5, 10, 20, 50, 100, 200, 500], values: labels }),
      numberAxis(),
    ],
    series: [
      { label: "Group", value: (_, index) => labelAt(index) || "–" },
      {
        label: name, fill: color("free"), width: 0, points: { show: false }, paths: uPlot.paths.bars({ size: [0.66, 64] }),
        value: (_plot, _value, _series, index) => describe(points[index]),
      },
      edge, edge,
    ],
    cursor: { points: { show: false } },
    hooks: { draw: [(plot) => drawWhiskers(plot, points)] },
  };
  return chart(`${name} by group, with 95% intervals`, options, [points.map((_, index) => index), ...columnsOf(points)]);
}

function drawWhiskers(plot, points) {
  const { ctx: canvas, bbox, scales } = plot;
  const cap = Math.min(6 * devicePixelRatio, bbox.width / (scales.x.max - scales.x.min) / 4);
  canvas.save();
  canvas.beginPath();
  canvas.rect(bbox.left, bbox.top, bbox.width, bbox.height);
  canvas.clip();
  canvas.beginPath();
  points.forEach(({ interval }, index) => {
    if (!interval) return;
    const x = plot.valToPos(index, "x", true);
    // An unbounded end runs off the chart.
    const low = interval[0] === null ? bbox.top + bbox.height + cap : plot.valToPos(interval[0], "y", true);
    const high = interval[1] === null ? bbox.top - cap : plot.valToPos(interval[1], "y", true);
    for (const [x1, y1, x2, y2] of [[x, low, x, high], [x - cap, low, x + cap, low], [x - cap, high, x + cap, high]]) {
      canvas.moveTo(x1, y1);
      canvas.lineTo(x2, y2);
    }
  });
  Object.assign(canvas, { strokeStyle: color("text"), lineWidth: 1.25 * devicePixelRatio });
  canvas.stroke();
  canvas.restore();
}
