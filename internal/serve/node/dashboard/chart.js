import { byId, element, fill, shape } from "./dom.js";
import { age } from "./format.js";

const height = 160;
const margin = { top: 12, right: 4, bottom: 20, left: 50 };
/** The time axis grows in these steps, in seconds. */
const spans = [60, 240, 600];

/**
 * @typedef {object} Series
 * @property {string} name
 * @property {"first" | "second"} colour
 * @property {(number | null)[]} values Oldest first. A null leaves a gap.
 */

/**
 * Draws series over time, with the latest values in the legend.
 * @param {string} id
 * @param {Series[]} series
 * @param {number} periodSeconds
 * @param {(value: number) => string} format
 */
export function drawChart(id, series, periodSeconds, format) {
  const width = byId(id).clientWidth;
  const points = Math.max(...series.map((s) => s.values.length));
  const seconds = spans.find((s) => s >= points * periodSeconds) ?? points * periodSeconds;
  const top = 2 * roundUp(Math.max(1, ...series.flatMap((s) => s.values.map((v) => v ?? 0))) / 2);
  const x = (/** @type {number} */ ago) =>
    width - margin.right - (ago / seconds) * (width - margin.left - margin.right);
  const y = (/** @type {number} */ value) =>
    height - margin.bottom - (value / top) * (height - margin.top - margin.bottom);

  const levels = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: x(seconds), x2: x(0), y1: y(value), y2: y(value) }),
    shape("text", { x: margin.left - 6, y: y(value) + 4, "text-anchor": "end" }, value > 0 ? format(value) : "0"),
  ]);
  const times = [
    shape("text", { x: x(seconds), y: height - 4 }, `${age(seconds)} ago`),
    shape("text", { x: x(seconds / 2), y: height - 4, "text-anchor": "middle" }, age(seconds / 2)),
    shape("text", { x: x(0), y: height - 4, "text-anchor": "end" }, "now"),
  ];
  const lines = series.map(({ colour, values }) => {
    const steps = values.map((value, i) => {
      if (value === null) return "";
      const at = `${x((values.length - 1 - i) * periodSeconds).toFixed(1)} ${y(value).toFixed(1)}`;
      return (values[i - 1] ?? null) === null ? `M${at}h0` : `L${at}`;
    });
    return shape("path", { class: colour, d: steps.join("") });
  });
  const legend = series.map(({ name, colour, values }) => {
    const latest = values.at(-1) ?? null;
    return element("span", "", element("b", colour, name), ` ${latest === null ? "–" : format(latest)}`);
  });
  fill(
    id,
    element("p", "legend", ...legend),
    shape("svg", { role: "img", "aria-label": `${id} over time` }, ...levels, ...times, ...lines),
  );
}

/**
 * The next round number at or above a positive one.
 * @param {number} n
 */
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * ([1, 1.5, 2, 3, 4, 5, 6, 8].find((step) => step * power >= n) ?? 10);
}
