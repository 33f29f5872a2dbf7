// Building blocks for pages. Strings only ever become text nodes.

// el("p.muted", { id: "x" }, "text", child) makes an element. The properties may
// be left out, arrays of children are flattened, and null and false are skipped.
export function el(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) Object.assign(element, children.shift());
  return fill(element, children);
}

export function fill(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

// refill is fill for content that is drawn anew in the same shape. It keeps the focus, and how far tables are scrolled.
export function refill(element, ...children) {
  const stops = () => [...element.querySelectorAll("a, button, input, select, .scroll")];
  const scrollers = () => [...element.querySelectorAll(".scroll")];
  const [focused, offsets] = [stops().indexOf(document.activeElement), scrollers().map(({ scrollLeft, scrollTop }) => [scrollLeft, scrollTop])];
  const was = stops()[focused];
  fill(element, children);
  scrollers().forEach((scroller, index) => scroller.scrollTo(...(offsets[index] ?? [0, 0])));
  const now = stops()[focused];
  // The focus must not move to a button that does something else.
  if (was && (was.matches(".scroll") ? now?.matches(".scroll") : was.isEqualNode(now))) now.focus({ preventScroll: true });
  return element;
}

// A header is a title, or [title, class for its column].
export function table(headers, rows, empty) {
  if (rows.length === 0) return el("p.muted", empty);
  const columns = headers.map((header) => [header].flat());
  const cell = (tag, index, content) => el(`${tag}.${columns[index][1] ?? ""}`, content);
  return el("div.scroll", { tabIndex: 0 }, el("table",
    el("thead", el("tr", columns.map(([title], index) => cell("th", index, title)))),
    el("tbody", rows.map((row) => el("tr", row.map((content, index) => cell("td", index, content)))))));
}

export const card = (title, ...children) => el("section.card", el("h2", title), children);
export const badge = (tone, text) => el(`span.badge.${tone}`, text);
export const notice = (tone, ...children) => el(`div.notice.${tone}`, { role: tone === "bad" ? "alert" : "status" }, children);
export const facts = (pairs) => el("dl", pairs.map(([name, value]) => [el("dt", name), el("dd", value)]));
export const figure = (title, value, detail) => el("div.card", el("span.muted", title), el("strong", value), el("span.muted.small", detail));

// A button ignores the second half of a double click, by when it may have taken the place of the one that was meant.
export const button = (label, act, properties) => el("button", { type: "button", onclick: (event) => event.detail > 1 || act(), ...properties }, label);

export function select(names, onchange, properties) {
  return el("select", { onchange, ...properties }, names.map((name) => el("option", name)));
}

export function meter(fraction) {
  const bar = el("div");
  bar.style.width = `${Math.min(100, 100 * fraction)}%`;
  return el("div.meter", bar);
}

export function download(name, blob) {
  const href = URL.createObjectURL(blob);
  el("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}

// showFailure returns a handler that puts an error's message in place. A request
// that was dropped because the user moved on is no failure.
export const showFailure = (place) => (error) => {
  if (error.name !== "AbortError") fill(place, notice("bad", error.message));
};
