// SVG charts of points { label, value, tooltip, style, error }.

import { createSvgElement } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [400, 160, 42, 8, 140];
const CHARACTER_WIDTH = 7;
const MIN_SLOT_COUNT = 12;
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const formatTick = (value) => tickFormat.format(value);

function chooseTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 4 * factor * magnitude >= maximum);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** Draw the axes, and the marks that `drawMarks` returns for the points with their coordinates. */
function drawChart(points, description, drawMarks, isHistogram = false) {
  const ticks = chooseTicks(Math.max(0, ...points.map((point) => point.value + (point.error ?? 0))) || 1);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * Math.max(value, 0)) / ticks.at(-1);
  const slotWidth = (WIDTH - LEFT - 8) / Math.max(points.length, MIN_SLOT_COUNT);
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
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": description },
    ...ticks.flatMap((tick) => [
      createSvgElement("line", { x1: LEFT, x2: WIDTH, y1: getY(tick), y2: getY(tick) }),
      drawText(LEFT - 6, getY(tick) + 4, "end", formatTick(tick)),
    ]),
    ...marks
      .filter((_, index) => index % labelStep === 0)
      .map((mark) => drawText(mark.x - labelOffset, HEIGHT - 4, "middle", mark.label)),
    ...drawMarks(marks, slotWidth),
  );
}

/** In a histogram, a point's label is the lower edge of its bin. */
export function drawBarChart(points, description, { isHistogram = false } = {}) {
  const drawBars = (marks, slotWidth) =>
    marks.map(({ x, y, title, style = "" }) => {
      const width = 0.8 * slotWidth;
      return createSvgElement("rect", { x: x - width / 2, y, width, height: BOTTOM - y, class: style }, title);
    });
  return drawChart(points, description, drawBars, isHistogram);
}

/** A band covers each point's `error` on either side. */
export function drawLineChart(points, description) {
  const getEdge = (marks, side) => marks.map(({ x, errorYs }) => `${x},${errorYs[side]}`);
  return drawChart(points, description, (marks) => [
    createSvgElement("polygon", { points: [...getEdge(marks, 0), ...getEdge(marks, 1).reverse()].join(" ") }),
    createSvgElement("polyline", { points: marks.map(({ x, y }) => `${x},${y}`).join(" ") }),
    ...marks.map(({ x, y, title }) => createSvgElement("circle", { cx: x, cy: y, r: 2.5 }, title)),
  ]);
}
