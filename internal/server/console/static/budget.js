// A dataset's budget: every block in one picture, who spends it, and how long it will last.

import { get, listDatasets, send } from "./api.js";
import { axis, chart, color, dayAxis, daySeries } from "./chart.js";
import { isUnreadable, watchReadability } from "./dates.js";
import { badge, button, card, download, el, figure, fill, meter, refill, select, showFailure, table } from "./dom.js";
import { count, dateOf, daySeconds, duration, moment, number, percent, range, rho, rough, secondsOf } from "./format.js";
import { slicesCard } from "./price.js";
import { sharedCards } from "./shared.js";
import { stewardCards } from "./steward.js";

const mostRows = 200;

export async function budgetPage({ user, argument, signal }) {
  const { datasets } = await listDatasets(signal);
  if (datasets.length === 0) return card("Budget", el("p.muted", "There is no dataset yet. A steward makes one with ", el("code", "ration dataset create"), "."));
  const { name, schema, loaded } = datasets.find((dataset) => dataset.name === argument) ?? datasets[0];
  const path = `/v1/datasets/${encodeURIComponent(name)}`;
  const oversees = user.is("steward", "auditor");

  const choice = select(datasets.map((dataset) => dataset.name), () => (location.hash = `#/budget/${encodeURIComponent(choice.value)}`), { ariaLabel: "Dataset" });
  choice.value = name;
  const problem = el("div");
  const audit = button("Download audit", async () => {
    audit.disabled = true;
    await wholeExport(path, signal).then((blob) => download(`${name}-audit.jsonl`, blob), (error) => {
      showFailure(problem)(error);
      heading.after(problem);
    });
    audit.disabled = false;
  }, { id: "audit", title: "Check it offline, against the answers that analysts saved as JSON: ration audit verify FILE --answers ANSWERS" });
  const heading = el("div.row", el("h1", `Budget of ${name}`), datasets.length > 1 && choice, oversees && audit);
  if (loaded.length === 0) return [heading, card("No days are loaded", el("p.muted", "A steward loads them with ", el("code", "ration load"), "."))];

  const whole = spanOf(loaded);
  const [from, to] = ["from", "to"].map((end) => el("input", { id: `view-${end}`, type: "date", min: whole.from, max: whole.to, value: whole[end], oninput: () => refresh() }));
  const [asOf, view] = [el("span.muted.small", { id: "as-of" }), el("div.stack")];
  for (const date of [from, to]) watchReadability(date, () => refresh());
  let reading = new AbortController();
  let cap;

  // followLoads moves an end of the view that was that of the loaded days, if those have changed.
  async function followLoads(current) {
    const now = (await listDatasets(current)).datasets.find((dataset) => dataset.name === name)?.loaded ?? [];
    if (now.length === 0) return;
    const span = spanOf(now);
    for (const [end, input] of Object.entries({ from, to })) {
      Object.assign(input, { min: span.from, max: span.to });
      if (input.value === whole[end] && span[end] !== whole[end]) input.value = span[end];
    }
    Object.assign(whole, span);
  }

  // Every figure on the page is for the days in view, and as of one moment.
  async function read() {
    reading.abort();
    const current = AbortSignal.any([signal, (reading = new AbortController()).signal]);
    const unreadable = [from, to].find(isUnreadable);
    if (unreadable) return fill(view, el("p.muted", `${unreadable === from ? "From" : "To"} is not a whole date.`));
    if (cap) await followLoads(current);
    const days = { from: from.value || whole.from, to: to.value || whole.to };
    if (days.from > days.to) return fill(view, el("p.muted", "To is before From."));
    const [{ blocks, equal_share: share, patient_share: wideLimit }, usage, forecast] = await Promise.all(
      ["budget", ...(oversees ? ["usage", "forecast"] : [])].map((part) => get(`${path}/${part}?${new URLSearchParams(days)}`, current, 60)));
    fill(asOf, `As of ${moment(Date.now())}`);
    if (blocks.length === 0) return fill(view, el("p.muted", "None of these days is loaded."));
    cap = blocks[0].cap;
    refill(view,
      figures(blocks, schema, wideLimit && wideFigure(blocks, wideLimit), user.is("analyst") && shareFigure(blocks, share)),
      card("Each day's budget", blocksChart(blocks, zoomTo), daysTable(blocks, wideLimit),
        el("p.muted.small", "Under the default policy, a job within its analyst's fair share can draw ahead on locked budget. Drag to look at fewer days.")),
      oversees && slicesCard(path, days, current),
      oversees && el("div.halves", usageCard(usage, cap, days), forecastCard(forecast)));
  }
  const refresh = () => read().catch(showFailure(view));
  function zoomTo(days) {
    [from.value, to.value] = [days.from, days.to];
    refresh();
  }

  await read();
  // The steward's cards need the catalog's majority, and the budget must not wait for them.
  const controls = el("div");
  let steward;
  async function readControls() {
    if (steward) {
      return steward.reread().catch((error) => {
        steward = undefined;
        showFailure(controls)(error);
      });
    }
    const made = await stewardCards(path, whole, refresh, signal).catch(showFailure(controls));
    if (made && !steward) fill(controls, (steward = made).cards);
  }
  if (user.is("steward")) readControls();
  const shared = el("div.stack");
  const sharing = sharedCards(path, { cap, mayChange: user.is("steward"), changed: refresh, signal });
  sharing.then(({ cards }) => fill(shared, cards));
  const refreshAll = () => Promise.all([read(), user.is("steward") && readControls(), sharing.then(({ reread }) => reread())]).catch(showFailure(view));
  return [
    heading,
    el("div.row.fields", el("label", "From", from), el("label", "To", to), button("All days", () => zoomTo(whole)), button("Refresh", refreshAll, { id: "refresh" }), asOf),
    view,
    user.is("steward") && controls,
    shared,
  ];
}

const spanOf = (loaded) => ({ from: loaded[0].from, to: loaded.at(-1).to });
const dayWithMost = (blocks, field) => blocks.reduce((best, block) => (block[field] > best[field] ? block : best));

// shareFigure compares the spend and the share of one day.
function shareFigure(blocks, leastShare) {
  const { day, mine, share } = dayWithMost(blocks.map((block) => ({ ...block, used: block.mine && block.mine / block.share })), "used");
  if (mine === 0) return figure("Your share used", percent(0), `each of these days can give you at least ρ = ${rough(leastShare)}`);
  return figure("Your share used", percent(mine / share), `of an equal share, ρ = ${rough(share)}, on ${day}, where you used most of it`);
}

// wideFigure shows how much of the patient share is gone. Its charges reach a year past the days that their jobs read.
function wideFigure(blocks, limit) {
  const { day, wide } = dayWithMost(blocks.map((block) => ({ wide: 0, ...block })), "wide");
  const later = blocks.at(-1).wide ? "; days up to a year later are charged too, loaded or not" : "";
  return figure("Patient share used", percent(wide / limit), `of the ρ = ${rough(limit)} that questions about whole patients may spend, on ${day}${later}`);
}

// figures sums up the days.
function figures(blocks, { cap: declared, unit }, ...more) {
  const cap = blocks[0].cap;
  const mean = (read) => blocks.reduce((sum, block) => sum + read(block), 0) / blocks.length / cap;
  const fullest = dayWithMost(blocks, "spent");
  const stated = declared.epsilon ? `ε = ${declared.epsilon}, δ = ${declared.delta}` : `ρ = ${declared.rho}`;
  return el("div.figures",
    figure("Days in view", number(blocks.length), range({ from: blocks[0].day, to: blocks.at(-1).day })),
    figure("Cap on each day", `ρ = ${rough(cap)}`, `${stated} for ${unit.days_per_year ? "a year of a patient's history" : "one patient-day"}`),
    figure("Left", percent(1 - mean((block) => Math.min(cap, block.spent + block.held + reserved(block)))),
      `on average; ${percent(mean(locked))} of the cap unlocks later${hasReserves(blocks) ? `, and another ${percent(mean(reserved))} is reserved for projects` : ""}`),
    figure("Most spent", percent(fullest.spent / cap), `on ${fullest.day}; ${percent(mean((block) => block.spent))} on average`),
    more);
}

// daysTable has the chart's numbers, for the keyboard and for narrow windows.
function daysTable(blocks, hasShare) {
  const details = el("details", { id: "days" }, el("summary", "Each day's numbers"));
  const columns = Object.entries({
    Spent: (block) => block.spent, Held: (block) => block.held, Free: free, Locked: locked, Reserved: hasReserves(blocks) && reserved,
    "Open to you": (block) => block.available, Wide: hasShare && ((block) => block.wide ?? 0),
  }).filter(([, read]) => read);
  const headers = ["Day", ...columns.map(([title]) => [`${title} (ρ)`, "number"])];
  const row = (block) => [block.day, ...columns.map(([, read]) => rho(read(block)))];
  details.addEventListener("toggle", () => details.append(table(headers, blocks.map(row))), { once: true });
  return details;
}

// wholeExport requires the end line, since a proxy can pass on a broken connection as a finished reply.
async function wholeExport(path, signal) {
  const blob = await send("GET", `${path}/audit`, { signal, seconds: 120 });
  const tail = await blob.slice(-1024).text();
  if (!/\n\{"type":"end",[^\n]*\}\n$/.test(tail)) throw new Error("The export was cut short, so nothing was saved. Try again.");
  return blob;
}

const free = (block) => Math.max(0, block.unlocked - block.held - block.spent);
const reserved = (block) => block.reserved ?? 0;
const hasReserves = (blocks) => blocks.some(reserved);
const locked = (block) => Math.max(0, block.cap - reserved(block) - block.unlocked);

function blocksChart(blocks, zoomTo) {
  const cap = blocks[0].cap;
  // Each layer is filled from 0 to its top, and the later ones cover the earlier.
  const layers = [
    ...(hasReserves(blocks) ? [{ label: "Reserved for projects", fill: color("reserved"), size: reserved, top: (block) => block.cap }] : []),
    { label: "Locked", fill: color("locked"), size: locked, top: (block) => block.cap - reserved(block) },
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
    series: [{ ...daySeries, value: (_plot, _value, _series, index) => points[index]?.block?.day ?? "–" }, ...series],
    scales: { y: { range: [0, 1] } },
    axes: [dayAxis(), axis({ size: 52, values: (_, ticks) => ticks.map(percent) })],
    // A day's step reaches to the next point, so the day under the pointer is not always the nearest point.
    cursor: { points: { show: false }, y: false, drag: { setScale: false }, dataIdx: (_plot, _series, nearest, seconds) => (points[nearest]?.seconds > seconds ? Math.max(0, nearest - 1) : nearest) },
    hooks: {
      draw: [(plot) => drawNarrowDays(plot, blocks)],
      setSelect: [(plot) => {
        const { left, width } = plot.select;
        const dayAt = (x) => dateOf(Math.min(plot.posToVal(x, "x"), secondsOf(blocks.at(-1).day)));
        if (width > 0) zoomTo({ from: dayAt(left), to: dayAt(left + width) });
      }],
    },
  };
  const data = [points.map((point) => point.seconds), ...layers.map(({ top }) => points.map(({ block }) => (block ? top(block) / cap : 0)))];
  return chart("The spent, held, free and locked part of each day's cap", options, data);
}

// drawNarrowDays keeps a day's spend in sight when the day is narrower than a pixel or two.
function drawNarrowDays(plot, blocks) {
  const { ctx: canvas, bbox, scales } = plot;
  const leastWidth = Math.ceil(2 * devicePixelRatio);
  if ((bbox.width * daySeconds) / (scales.x.max - scales.x.min) >= leastWidth) return;
  canvas.save();
  canvas.fillStyle = color("spent");
  for (const { day, spent, cap } of blocks) {
    const height = (bbox.height * spent) / cap;
    canvas.fillRect(Math.round(plot.valToPos(secondsOf(day), "x", true)) - 1, bbox.top + bbox.height - height, leastWidth, height);
  }
  canvas.restore();
}

function usageCard({ analysts, others = [] }, cap, days) {
  const total = [...analysts, ...others].reduce((sum, spender) => sum + spender.total, 0);
  const rows = [...analysts.slice(0, mostRows), ...others].sort((a, b) => b.total - a.total).map((spender) => [
    spender.name, meter(spender.total / total), percent(spender.total / total), percent(spender.largest / cap), number(spender.blocks),
  ]);
  return card(`Who spent ${range(days)}`,
    table(["Analyst", "Of all spend", ["", "number"], ["Most of one cap", "number"], ["Days", "number"]], rows, "Nobody has spent anything on these days."),
    analysts.length > mostRows && el("p.muted.small", `The top ${mostRows} of ${count(analysts.length, "analyst")}.`));
}

function forecastCard({ runs }) {
  const rows = runs.slice(0, mostRows).map((run) => [
    range(run), percent(run.spent),
    run.days_left === 0 ? badge("bad", "spent") : badge(run.days_left < 30 ? "warn" : "", `in ${duration(run.days_left * daySeconds)}`),
  ]);
  return card("When days will run out",
    table(["Days", ["Most spent on one", "number"], "The first runs out"], rows, "At the present rate, none will within ten years."),
    el("p.muted.small", "If each day goes on being spent at its average rate since it was loaded."));
}
