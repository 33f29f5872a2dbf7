// The figures of a statistic: curves that fall in steps, and forest plots.

import { chart, numberAxis } from "./chart.js";
import { el } from "./dom.js";
import { estimate, exact, rough } from "./format.js";
import { bandedLines, lineColors, paged } from "./plot.js";

// Each statistic is known by its columns. Its figures are in order of interest, and name the column that they draw.
// The column that is compared has no value in the first group, which the others are compared with.
const statistics = [
  { has: ["day", "at_risk", "survival", "risk"], figures: { survival: curves, risk: curves, at_risk: curves } },
  { has: ["term", "level", "coefficient"], figures: { odds_ratio: forest, rate_ratio: forest, coefficient: forest } },
  { has: ["outcome", "untreated_rate", "treated_rate"], figures: { rate_ratio: forest, untreated_rate: forest, treated_rate: forest } },
  { has: ["events", "person_years", "rate"], figures: { rate: forest, rate_ratio: forest, events: forest, person_years: forest }, compared: "rate_ratio" },
  { has: ["characteristic", "level", "value", "sd", "smd"], figures: { smd: forest }, compared: "smd" },
];

const pValues = ["p_value", "log_rank_p"];
const rowsPerForest = 64;

const statisticOf = (job) => statistics.find(({ has }) => has.every((name) => job.columns.includes(name)));

// layoutOf tells a statistic's groups from its strata. A group's first two rows, the crude and the standardised one,
// cover all strata, and have NULL there. So has the row of those patients whose stratum is NULL, which comes later.
function layoutOf({ columns, rows }, keys) {
  const standardised = columns.indexOf("standardised");
  const strata = keys.filter((key) => key < standardised && rows[0]?.[key] === null);
  const firstGroup = columns[0] === "characteristic" && columns[1] === "level" ? 2 : 0; // Table 1 starts with those
  const groups = keys.filter((key) => key >= firstGroup && key !== standardised && !strata.includes(key));
  const sameGroup = (a, b) => groups.every((key) => rows[a][key] === rows[b][key]);
  const coversAll = (index, key) => strata.includes(key) && (index === 0 || rows[index][standardised] || !sameGroup(index, index - 1));
  return { sameGroup, coversAll };
}

// keyTexts returns a function that writes a cell which has no interval, by the indexes of its row and its column.
export function keyTexts(job, keys) {
  const layout = statisticOf(job) && layoutOf(job, keys);
  return (index, key) => {
    const cell = job.rows[index][key];
    if (layout?.coversAll(index, key)) return "(all)";
    return layout && cell === 0 && pValues.includes(job.columns[key]) ? "< 1e-20" : String(cell ?? "NULL"); // a node gives 0 below that
  };
}

// figuresOf returns a function that draws each column of a statistic, by the column's name. For any other answer it returns nothing.
export function figuresOf(job, keys) {
  const statistic = statisticOf(job);
  if (!statistic) return undefined;
  const labelling = keys.filter((key) => ![...pValues, "day"].includes(job.columns[key]));
  const { sameGroup, coversAll } = layoutOf(job, keys);
  return Object.fromEntries(Object.entries(statistic.figures).filter(([name]) => job.columns.includes(name)).map(([name, draw]) => {
    const column = job.columns.indexOf(name);
    const points = job.rows.map((row, index) => ({
      label: labelOf(job.columns, row, labelling.filter((key) => !coversAll(index, key))), value: row[column], interval: job.intervals[index][column],
      isReference: name === statistic.compared && sameGroup(index, 0),
      cells: Object.fromEntries(job.columns.map((name, at) => [name, row[at]])),
    }));
    return [name, () => draw(name, points)];
  }));
}

function labelOf(columns, row, keys) {
  function word(key) {
    const [name, cell] = [columns[key], row[key]];
    if (name === "standardised") return cell ? name : undefined;
    if (cell === null) return name === "level" ? undefined : `${name} NULL`;
    if (typeof cell === "string") return cell;
    return typeof cell === "boolean" ? `${cell ? "" : "not "}${name}` : `${name} ${cell}`;
  }
  return keys.map(word).filter((text) => text !== undefined).join(" · ");
}

// spansOf returns the days over which each step's value is drawn. The patients at risk entered the step, so they span it.
// A chance holds from its step's last day, and the last one gets a stub, without which it would have no band.
function spansOf(name, days) {
  if (name === "at_risk") return days.map((day, index) => ({ day, from: days[index - 1] ?? 0, to: day }));
  return [0, ...days].map((day, index) => ({ day, from: day, to: days[index] ?? 1.03 * day }));
}

function curves(name, points) {
  const start = { survival: 1, risk: 0 }[name];
  const days = [...new Set(points.map((point) => point.cells.day))].sort((a, b) => a - b);
  // Each span has a place at both ends, so that it is drawn even if the next one is NULL.
  const spans = spansOf(name, days);
  const places = spans.flatMap(({ from, to }) => [from, to - (to - from) / 1e4]);
  const daySeries = { label: "Day", value: (_, place) => (place == null ? "–" : Math.min(Math.floor(place), days.at(-1))) };
  const groups = [...Map.groupBy(points, (point) => point.label)];
  function draw(page) {
    const lines = page.map(([label, members]) => {
      const byDay = new Map([[0, { value: start, interval: [start, start] }], ...members.map((point) => [point.cells.day, point])]);
      return [label || name, spans.flatMap(({ day }) => Array(2).fill(byDay.get(day)?.value === null ? undefined : byDay.get(day)))];
    });
    const { options, data } = bandedLines(places, daySeries, lines, { paths: uPlot.paths.stepped({ align: 1 }), points: { show: false } });
    const axes = [{ ...numberAxis(), size: 30, label: "Days of follow-up", labelFont: numberAxis().font }, numberAxis()];
    return chart(`${name} by day of follow-up, with 95% bands`, { ...options, axes }, data);
  }
  const tests = groups.map(([label, members]) => [label, members.at(-1).cells.log_rank_p]).filter(([, p]) => p != null);
  return [
    paged(groups, lineColors.length, ([label]) => label, draw),
    tests.length > 0 && el("p.muted.small", `Log-rank test against ${groups[0][0]}: ${tests.map(([label, p]) => `${label}, p ${p < 0.001 ? "< 0.001" : `= ${rough(p)}`}`).join("; ")}.`),
  ];
}

// forest draws each estimate with its interval, beside a line for no effect. Ratios are on a scale of logarithms.
function forest(name, points) {
  // An intercept is no effect, and would squeeze the others together.
  const isEffect = ({ cells, isReference, value }, index) =>
    !(index === 0 && cells.term === "intercept") && !(value === null && (isReference || cells.characteristic === "patients"));
  const effects = points.filter(isEffect);
  if (effects.every(({ value }) => value === null)) return el("p.muted", `No row has a value of ${name} to draw.`);
  return paged(effects, rowsPerForest, (point) => point.label, (page) => {
    const scale = name.endsWith("_ratio") ? ratioScale(page) : plainScale(page);
    const at = (element, left, right) => {
      Object.assign(element.style, { left: `${scale.percent(left)}%` }, right !== undefined && { right: `${100 - scale.percent(right)}%` });
      return element;
    };
    function marks(value, [low, high]) {
      const reach = el("div", { className: `reach${low === null || low < scale.low ? " cut-low" : ""}${high === null || high > scale.high ? " cut-high" : ""}` });
      return [at(reach, low ?? scale.low, high ?? scale.high), value >= scale.low && value <= scale.high && at(el("div.dot"), value)];
    }
    const row = ({ label, value, interval }) => {
      const [shown, ends] = estimate(value, interval);
      return [
        el("div.name", { title: label }, label || "All"),
        el("div.track", scale.ticks.map((tick) => at(el(tick === scale.neutral ? "div.tick.neutral" : "div.tick"), tick)),
          value !== null && marks(value, interval ?? [null, null])),
        el("div.figure", shown, " ", el("span.muted", value === null ? "(no estimate)" : `(${ends})`)),
      ];
    };
    return el("div.forest", { role: "img", ariaLabel: `${name} for each row, with 95% intervals` }, page.map(row),
      el("div"), el("div.track.muted.small", scale.ticks.map((tick) => at(el("span", exact(tick)), tick))), el("div.muted.small", name));
  });
}

const finiteEnds = (points) => points.flatMap(({ value, interval }) => (value === null ? [] : [value, ...(interval ?? [])])).filter((end) => end !== null);
const percentOf = (place) => 100 * Math.min(Math.max(place, 0), 1);

// ratioScale stops at a hundredfold, so that one term that is only noise doesn't hide the rest.
function ratioScale(points) {
  const ends = finiteEnds(points).filter((end) => end > 0);
  const [low, high] = [Math.max(Math.min(...ends, 0.9) / 1.05, 0.01), Math.min(Math.max(...ends, 1.1) * 1.05, 100)];
  const steps = high / low > 50 ? [0.01, 0.1, 1, 10, 100] : high / low > 3.5 ? [0.05, 0.1, 0.2, 0.5, 1, 2, 5, 10, 20] : [0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1, 1.1, 1.25, 1.5, 2, 2.5, 3];
  return { low, high, neutral: 1, ticks: steps.filter((tick) => tick >= low && tick <= high), percent: (x) => percentOf(Math.log(Math.max(x, low) / low) / Math.log(high / low)) };
}

function plainScale(points) {
  const ends = [0, ...finiteEnds(points)];
  const margin = 0.04 * (Math.max(...ends) - Math.min(...ends)) || 1;
  const [low, high] = [Math.min(...ends) - margin, Math.max(...ends) + margin];
  const power = 10 ** Math.floor(Math.log10((high - low) / 6));
  const step = power * [1, 2, 5, 10].find((times) => (high - low) / (power * times) <= 6);
  const ticks = Array.from({ length: Math.floor(high / step) - Math.ceil(low / step) + 1 }, (_, index) => Number(((Math.ceil(low / step) + index) * step).toPrecision(12)));
  return { low, high, neutral: 0, ticks, percent: (x) => percentOf((x - low) / (high - low)) };
}
