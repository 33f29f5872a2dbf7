// A dataset's budget: every block in one picture, who spends it, and how long it will last.

import { get, send } from "./api.js";
import { axis, chart, color, dayAxis, daySeries } from "./chart.js";
import { badge, button, card, download, el, figure, meter, select, showFailure, table } from "./dom.js";
import { count, dateOf, daySeconds, duration, number, percent, range, rho, rough, secondsOf } from "./format.js";

const mostRows = 200;

export async function budgetPage({ user, argument, signal }) {
  const { datasets } = await get("/v1/datasets", signal);
  if (datasets.length === 0) return card("Budget", el("p.muted", "There is no dataset yet. A steward makes one with ", el("code", "ration dataset create"), "."));
  const { name, schema } = datasets.find((dataset) => dataset.name === argument) ?? datasets[0];
  const path = `/v1/datasets/${encodeURIComponent(name)}`;
  const oversees = user.is("steward", "auditor");
  const [{ blocks, equal_share: share }, usage, forecast] = await Promise.all(
    ["budget", ...(oversees ? ["usage", "forecast"] : [])].map((part) => get(`${path}/${part}`, signal)));

  const choice = select(datasets.map((dataset) => dataset.name), () => (location.hash = `#/budget/${encodeURIComponent(choice.value)}`), { ariaLabel: "Dataset" });
  choice.value = name;
  const problem = el("div");
  const audit = button("Download audit", async () => {
    audit.disabled = true;
    await send("GET", `${path}/audit`, { signal }).then((blob) => download(`${name}-audit.jsonl`, blob), (error) => {
      showFailure(problem)(error);
      heading.after(problem);
    });
    audit.disabled = false;
  }, { id: "audit", title: "Check it offline with: ration audit verify" });
  const heading = el("div.row", el("h1", `Budget of ${name}`), datasets.length > 1 && choice, oversees && audit);
  if (blocks.length === 0) return [heading, card("No days are loaded", el("p.muted", "A steward loads them with ", el("code", "ration load"), "."))];

  const cap = blocks[0].cap;
  const mean = (read) => blocks.reduce((sum, block) => sum + read(block), 0) / blocks.length / cap;
  const most = (field) => blocks.reduce((best, block) => (block[field] > best[field] ? block : best));
  return [
    heading,
    el("div.figures",
      figure("Days loaded", number(blocks.length), range({ from: blocks[0].day, to: blocks.at(-1).day })),
      figure("Cap on each day", `ρ = ${rough(cap)}`, schema.cap.epsilon ? `ε = ${schema.cap.epsilon}, δ = ${schema.cap.delta}` : "as zero-concentrated DP"),
      figure("Spent", percent(mean((block) => block.spent)), `at most ${percent(most("spent").spent / cap)}, on ${most("spent").day}`),
      figure("Free now", percent(mean(free)), `${percent(mean(locked))} is still locked`),
      user.is("analyst") && figure("Your share used", percent(most("mine").mine / share), `of an equal share, ρ = ${rough(share)}`)),
    card("Each day's budget", blocksChart(blocks, cap), el("p.muted.small", "Under the default policy, a job within its analyst's fair share can draw ahead on locked budget. Drag to zoom in, and double-click to zoom out.")),
    oversees && el("div.halves", usageCard(usage, cap), forecastCard(forecast)),
  ];
}

const free = (block) => Math.max(0, block.unlocked - block.held - block.spent);
const locked = (block) => block.cap - block.unlocked;

function blocksChart(blocks, cap) {
  // Each layer is filled from 0 to its top, and the later ones cover the earlier.
  const layers = [
    { label: "Locked", fill: color("locked"), size: locked, top: (block) => block.cap },
    { label: "Unlocked and free", fill: color("free"), size: free, top: (block) => block.unlocked },
    { label: "Held", fill: color("held"), size: (block) => block.held, top: (block) => block.spent + block.held },
    { label: "Spent", fill: color("spent"), size: (block) => block.spent, top: (block) => block.spent },
  ];
  // A step is drawn from each point to the next, so each run of days ends in an empty point.
  const points = blocks.flatMap((block, index) => {
    const seconds = secondsOf(block.day);
    const endsRun = blocks[index + 1]?.day !== dateOf(seconds + daySeconds);
    return endsRun ? [{ seconds, block }, { seconds: seconds + daySeconds }] : [{ seconds, block }];
  });
  const series = layers.map(({ label, fill, size }) => ({
    label, fill, width: 0, points: { show: false }, paths: uPlot.paths.stepped({ align: 1 }),
    value: (_plot, _value, _series, index) => (points[index]?.block ? rho(size(points[index].block)) : "–"),
  }));
  const options = {
    series: [daySeries, ...series],
    scales: { y: { range: [0, 1] } },
    axes: [dayAxis(), axis({ size: 52, values: (_, ticks) => ticks.map(percent) })],
    cursor: { points: { show: false }, y: false },
  };
  const data = [points.map((point) => point.seconds), ...layers.map(({ top }) => points.map(({ block }) => (block ? top(block) / cap : 0)))];
  return chart("The spent, held, free and locked part of each day's cap", options, data);
}

function usageCard({ analysts }, cap) {
  const total = analysts.reduce((sum, analyst) => sum + analyst.total, 0);
  const rows = analysts.toSorted((a, b) => b.total - a.total).slice(0, mostRows).map((analyst) => [
    analyst.name, meter(analyst.total / total), percent(analyst.total / total), percent(analyst.largest / cap), number(analyst.blocks),
  ]);
  return card("Who is using it",
    table(["Analyst", ["Of all spend", "wide"], ["", "number"], ["Most of one cap", "number"], ["Days", "number"]], rows, "Nobody has spent anything yet."),
    analysts.length > mostRows && el("p.muted.small", `The top ${mostRows} of ${count(analysts.length, "analyst")}.`));
}

function forecastCard({ runs }) {
  const rows = runs.slice(0, mostRows).map((run) => [
    range(run), percent(run.spent),
    run.days_left === 0 ? badge("bad", "spent") : badge(run.days_left < 30 ? "warn" : "", `in ${duration(run.days_left * daySeconds)}`),
  ]);
  return card("When days will run out",
    table(["Days", ["Spent", "number"], "Runs out"], rows, "At the present rate, none will within ten years."),
    el("p.muted.small", "If each day goes on being spent at its average rate since it was loaded."));
}
