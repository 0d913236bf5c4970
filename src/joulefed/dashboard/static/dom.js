// Elements and text formats. Strings become text nodes only, so no name is ever parsed as HTML.

export const PAGE_ROW_COUNT = 500;

const countFormat = new Intl.NumberFormat("en");

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => countFormat.format(count);
export const formatNoun = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** A budget that idle use has made negative is shown as 0. */
export function formatEnergy(joules) {
  if (joules === null) return "–";
  if (joules <= 0) return "0 J";
  return joules < 0.1 ? `${Number((1000 * joules).toPrecision(3))} mJ` : `${joules.toFixed(2)} J`;
}

export function formatDuration(seconds) {
  if (seconds === null) return "–";
  if (seconds < 1000) return `${Number(Math.max(seconds, 0).toFixed(seconds < 100 ? 1 : 0))} s`;
  const minutes = Math.round(seconds / 60);
  if (minutes < 120) return `${minutes} min`;
  if (minutes < 2880) return `${Math.floor(minutes / 60)} h${minutes % 60 ? ` ${minutes % 60} min` : ""}`;
  const hours = Math.round(minutes / 60);
  return `${Math.floor(hours / 24)} days${hours % 24 ? ` ${hours % 24} h` : ""}`;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createNote = (text) => createElement("p", { class: "muted" }, text);
export const createLabel = (text, style) => createElement("span", { class: style }, text);

export function createMeter(value, maximum, label) {
  const fill = createElement("div", {});
  fill.style.width = `${maximum > 0 ? Math.min(100, (100 * value) / maximum) : 0}%`;
  const description = { role: "meter", title: label, "aria-valuenow": value, "aria-valuemax": maximum };
  return createElement("div", { class: "meter", ...description }, fill);
}

/** In a narrow panel, the style sheet wraps each row and shows `data-label` above each cell. */
export function createTable(header, rows) {
  const createCell = (cell, index) => createElement("td", { "data-label": header[index] }, cell);
  const head = createElement("tr", {}, ...header.map((name) => createElement("th", {}, name)));
  const body = rows.map((cells) => createElement("tr", {}, ...cells.map(createCell)));
  return createElement("table", {}, createElement("thead", {}, head), createElement("tbody", {}, ...body));
}

export function createDefinitionList(definitions) {
  const createItems = ([term, text]) => [createElement("dt", {}, term), createElement("dd", {}, text)];
  return createElement("dl", {}, ...definitions.flatMap(createItems));
}

const getButtonKey = ({ dataset, textContent }) => JSON.stringify([dataset.farm, dataset.list, textContent]);

/** Replace the content of the element `id`. Unchanged nodes stay, and the focus follows a button that moves. */
export function setContent(id, ...children) {
  const container = getElement(id);
  const focused = document.activeElement;
  const focusedKey = focused?.tagName === "BUTTON" && container.contains(focused) ? getButtonKey(focused) : null;
  updateChildren(container, createElement("div", {}, ...children));
  if (focusedKey && !(focused.isConnected && getButtonKey(focused) === focusedKey)) {
    const buttons = [...container.querySelectorAll("button")];
    buttons.find((button) => getButtonKey(button) === focusedKey)?.focus({ preventScroll: true });
  }
}

function updateChildren(current, expected) {
  const nodes = [...expected.childNodes];
  const oldNodes = [...current.childNodes];
  oldNodes.slice(nodes.length).forEach((node) => node.remove());
  nodes.forEach((node, index) => {
    const oldNode = oldNodes[index];
    if (!oldNode) current.append(node);
    else if (oldNode.isEqualNode(node)) return;
    else if (oldNode.cloneNode().isEqualNode(node.cloneNode())) updateChildren(oldNode, node);
    else oldNode.replaceWith(node);
  });
}

/** Return the buttons that move the list `name` between its pages. The current one starts at `offset`. */
export function createPager(name, offset, rowCount, hasMore) {
  if (!offset && !hasMore) return "";
  const createButton = (label, target, isEnabled) =>
    createElement("button", { "data-list": name, "data-offset": target, ...(isEnabled ? {} : { disabled: "" }) }, label);
  return createElement(
    "nav",
    { "aria-label": `Pages of ${name}` },
    createButton("Previous", Math.max(offset - PAGE_ROW_COUNT, 0), offset > 0),
    `${formatCount(offset + 1)} to ${formatCount(offset + rowCount)}`,
    createButton("Next", offset + PAGE_ROW_COUNT, hasMore),
  );
}

/** Return a table of `rows`, which start at `offset` of `totalCount`, and its pager. */
export function createPagedTable(name, header, rows, offset, totalCount) {
  return [createTable(header, rows), createPager(name, offset, rows.length, offset + rows.length < totalCount)];
}
