// SVG charts of points { label, value, tooltip, style, error }.

import { createSvgElement, getElement } from "./dom.js";

const [MIN_WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [200, 140, 42, 8, 120];
const MIN_RELATIVE_SPAN = 0.04; // Of an axis, so that three digits tell its ticks apart.
const CHARACTER_WIDTH = 8;
const MIN_SLOT_COUNT = 12;
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatTick = (value) => tickFormat.format(value);

/** Return about four round values that span `low` to `high`. */
function chooseTicks(low, high) {
  const span = high - low || Math.abs(high) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(span / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => 4 * factor * magnitude >= span) ?? 10);
  const first = Math.floor(low / step);
  return Array.from({ length: Math.max(Math.ceil(high / step) - first, 1) + 1 }, (_, index) => (first + index) * step);
}

/**
 * Draw the axes, and the marks that `drawMarks` returns for the points with their coordinates.
 * The chart has the width of the element `id`, so that its text is not scaled.
 */
function drawChart(id, points, description, drawMarks, { isHistogram = false, startsAtZero = true }) {
  const width = Math.max(getElement(id).clientWidth, MIN_WIDTH);
  const values = points.flatMap(({ value, error = 0 }) => [value - error, value + error]);
  if (startsAtZero || !values.length) values.push(0);
  const high = Math.max(...values);
  const ticks = chooseTicks(Math.min(...values, high - MIN_RELATIVE_SPAN * Math.abs(high)), high);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * (value - ticks[0])) / (ticks.at(-1) - ticks[0]);
  const slotWidth = (width - LEFT - 8) / Math.max(points.length, MIN_SLOT_COUNT);
  const marks = points.map((point, index) => ({
    ...point,
    x: LEFT + (index + 0.5) * slotWidth,
    y: getY(point.value),
    errorYs: [-1, 1].map((sign) => getY(point.value + sign * (point.error ?? 0))),
    title: createSvgElement("title", {}, point.tooltip),
  }));
  const labelWidth = CHARACTER_WIDTH * Math.max(0, ...points.map((point) => String(point.label).length));
  const labelStep = Math.ceil((labelWidth + (isHistogram ? 3 : 16)) / slotWidth);
  const labelOffset = isHistogram ? slotWidth / 2 : 0;
  const drawText = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": description },
    ...ticks.flatMap((tick) => [
      createSvgElement("line", { x1: LEFT, x2: width, y1: getY(tick), y2: getY(tick) }),
      drawText(LEFT - 6, getY(tick) + 4, "end", formatTick(tick)),
    ]),
    ...marks
      .filter((_, index) => index % labelStep === 0)
      .map((mark) => drawText(mark.x - labelOffset, HEIGHT - 4, "middle", mark.label)),
    ...drawMarks(marks, slotWidth),
  );
}

/** In a histogram, a point's label is the lower edge of its bin. */
export function drawBarChart(id, points, description, { isHistogram = false } = {}) {
  const drawBars = (marks, slotWidth) =>
    marks.map(({ x, y, title, style = "" }) => {
      const width = 0.8 * slotWidth;
      return createSvgElement("rect", { x: x - width / 2, y, width, height: BOTTOM - y, class: style }, title);
    });
  return drawChart(id, points, description, drawBars, { isHistogram });
}

/** A band covers each point's `error` on either side. */
export function drawLineChart(id, points, description) {
  const getEdge = (marks, side) => marks.map(({ x, errorYs }) => `${x},${errorYs[side]}`);
  const drawLine = (marks) => [
    createSvgElement("polygon", { points: [...getEdge(marks, 0), ...getEdge(marks, 1).reverse()].join(" ") }),
    createSvgElement("polyline", { points: marks.map(({ x, y }) => `${x},${y}`).join(" ") }),
    ...marks.map(({ x, y, title }) => createSvgElement("circle", { cx: x, cy: y, r: 2.5 }, title)),
  ];
  return drawChart(id, points, description, drawLine, { startsAtZero: false });
}
