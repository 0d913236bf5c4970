// SVG charts of points { label, value, tooltip, style }.

import { createSvgElement } from "./dom.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [400, 160, 42, 8, 140];
const MAX_LABEL_COUNT = 8;
const MIN_SLOT_COUNT = 12;
const tickFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function chooseTicks(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 4));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 4 * factor * magnitude >= maximum);
  return Array.from({ length: Math.ceil(maximum / step) + 1 }, (_, index) => index * step);
}

/** Draw the axes, and the marks that `drawMarks` returns for the points with their coordinates. */
function drawChart(points, description, drawMarks, isHistogram = false) {
  const ticks = chooseTicks(Math.max(0, ...points.map((point) => point.value)) || 1);
  const getY = (value) => BOTTOM - ((BOTTOM - TOP) * value) / ticks.at(-1);
  const slotWidth = (WIDTH - LEFT - 8) / Math.max(points.length, MIN_SLOT_COUNT);
  const marks = points.map((point, index) => ({
    ...point,
    x: LEFT + (index + 0.5) * slotWidth,
    y: getY(point.value),
    title: createSvgElement("title", {}, point.tooltip),
  }));
  const labelStep = isHistogram ? 1 : Math.ceil(points.length / MAX_LABEL_COUNT);
  const labelOffset = isHistogram ? slotWidth / 2 : 0;
  const drawText = (x, y, anchor, text) => createSvgElement("text", { x, y, "text-anchor": anchor }, text);
  return createSvgElement(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": description },
    ...ticks.flatMap((tick) => [
      createSvgElement("line", { x1: LEFT, x2: WIDTH, y1: getY(tick), y2: getY(tick) }),
      drawText(LEFT - 6, getY(tick) + 4, "end", tickFormat.format(tick)),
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

export function drawLineChart(points, description) {
  return drawChart(points, description, (marks) => [
    createSvgElement("polyline", { points: marks.map(({ x, y }) => `${x},${y}`).join(" ") }),
    ...marks.map(({ x, y, title }) => createSvgElement("circle", { cx: x, cy: y, r: 2.5 }, title)),
  ]);
}
