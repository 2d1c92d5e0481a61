// An answer as a chart: lines over time, or else bars.

import { clipped, html, number } from "./dom.js";
import { meaningsOf } from "./statement.js";
import { boundOf, isNumeric } from "./table.js";
import * as library from "./vendor/libraries.min.js";
import { UTC, clocksOf } from "./zone.js";

const { BarController, BarElement, CategoryScale, Chart, Legend, LinearScale, LineController, LineElement } = library;
Chart.register(BarController, BarElement, CategoryScale, Legend, LinearScale, LineController, LineElement);
Chart.register(library.PointElement, library.Tooltip);

const COLORS = ["#2f6fde", "#12a08a", "#d98a00", "#9059d6", "#d6455d", "#3fa9d9", "#7d9a1e", "#8a8f99"];
const MAX_BARS = 30;
const MAX_POINTS = 20_000;
const MAX_LABEL_LENGTH = 24;
const [MINUTE, HOUR, DAY] = [60_000, 3_600_000, 86_400_000];
const TIME_STEPS = [1000, 10_000, MINUTE, 5 * MINUTE, 15 * MINUTE, HOUR, 3 * HOUR, 6 * HOUR, DAY, 7 * DAY, 28 * DAY];

let shown;

export function disposeChart() {
  shown?.destroy();
  shown = undefined;
}

/** Null if there is nothing to draw. */
export function chartOf({ columns, rows, sql, zone }) {
  const meanings = meaningsOf(sql, columns);
  const keys = keysOf(columns, rows.slice(0, MAX_POINTS), meanings);
  const measures = [...columns.keys()].filter((place) => isNumeric(columns[place]) && !keys.includes(place));
  if (rows.length < 2 || measures.length === 0) return null;
  const time = keys.find((place) => ["TIMESTAMP", "TIMESTAMPTZ", "DATE"].includes(columns[place].type));
  const width = meanings[time]?.width ?? (columns[time]?.type === "DATE" ? DAY : undefined);
  // Any other time may be a local one, of any zone.
  const isInstant = columns[time]?.type === "TIMESTAMPTZ";
  const clocks = isInstant ? clocksOf(zone) : (moment) => ({ ...clocksOf(UTC)(moment), offset: "" });
  const canvas = html("canvas", { role: "img", "aria-label": "The answer as a chart" });
  const note = html("span", { class: "hint" });
  const draw = (measure) => {
    const { drawn, ...chart } = time === undefined ? bars(rows, keys, measure) : lines(rows, keys, time, measure, width, clocks);
    if (isInstant) chart.x.title = { display: true, text: zone };
    const omission = drawn < rows.length && `${number(drawn)} of ${number(rows.length)} rows are drawn`;
    note.textContent = [boundOf(columns[measure]), omission].filter(Boolean).join("; ");
    disposeChart();
    shown = new Chart(canvas, styled(chart, clocks));
  };
  const options = measures.map((place) => html("option", { value: place }, clipped(columns[place].name, MAX_LABEL_LENGTH)));
  const choice = html("select", { "aria-label": "The column to draw", change: () => draw(Number(choice.value)) }, options);
  const card = html("section", { class: "card" }, html("div", { class: "bar" }, choice, note), html("div", { class: "plot" }, canvas));
  draw(measures[0]);
  return card;
}

/** An answer does not say what it was grouped by. So take what its statement names or cannot be a measure, and the fewest first numbers that tell its rows apart. */
function keysOf(columns, rows, meanings) {
  const places = [...columns.keys()];
  const numbers = places.filter((place) => isNumeric(columns[place]));
  const computed = numbers.filter((place) => !meanings[place].isKey);
  const measures = computed.length > 0 ? computed : numbers;
  const keys = () => places.filter((place) => !measures.includes(place));
  const areDistinct = (some) => new Set(rows.map((row) => JSON.stringify(some.map((place) => String(row[place]))))).size === rows.length;
  while (measures.length > 1 && !areDistinct(keys())) measures.shift();
  // A column such as max(ts) tells no more rows apart.
  const leading = places.slice(0, measures[0]);
  return areDistinct(leading) ? leading : keys().length > 0 ? keys() : [0];
}

const nameOf = (row, keys) => keys.map((place) => row[place] ?? "NULL").join(", ");

/** NULL, NaN and the infinities leave gaps. */
const height = (value) => (value !== null && Number.isFinite(Number(value)) ? Number(value) : null);

function bars(rows, keys, measure) {
  const first = rows.slice(0, MAX_BARS);
  const labels = first.map((row) => clipped(nameOf(row, keys), MAX_LABEL_LENGTH));
  return { type: "bar", labels, datasets: [{ data: first.map((row) => height(row[measure])) }], drawn: first.length };
}

/** One line for each value of the other keys. If there are too many, those that reach highest. Without the `width` of
 * the buckets no two points are known to be neighbours, so none are joined. */
function lines(rows, keys, time, measure, width, clocks) {
  const series = new Map();
  const others = keys.filter((place) => place !== time);
  for (const row of rows) {
    const [name, point] = [nameOf(row, others), { x: Date.parse(row[time]), y: height(row[measure]) }];
    if (Number.isNaN(point.x)) continue;
    if (!series.has(name)) series.set(name, { label: clipped(name, MAX_LABEL_LENGTH), data: [], peak: 0 });
    const line = series.get(name);
    line.data.push(point);
    line.peak = Math.max(line.peak, Math.abs(point.y));
  }
  const datasets = [...series.values()].sort((a, b) => b.peak - a.peak).slice(0, COLORS.length);
  const step = Math.min(width ?? Infinity, stepOf([...series.values()].flatMap(({ data }) => data.map(({ x }) => x))));
  const times = [];
  for (const line of datasets) {
    const points = thinned(inStretches(line.data.sort((a, b) => a.x - b.x), step), MAX_POINTS / datasets.length);
    times.push(...points.map(({ x }) => x));
    line.data = withGaps(points);
    const isAlone = (place) => line.data[place - 1]?.y == null && line.data[place + 1]?.y == null;
    line.showLine = width !== undefined;
    line.pointRadius = line.data.map((_, place) => (!line.showLine || points.length <= 40 || isAlone(place) ? 2 : 0));
  }
  return { type: "line", datasets, drawn: times.length, x: timeAxis(Math.max(...times) - Math.min(...times), clocks) };
}

/** No bucket is wider than the least distance between two of them. */
function stepOf(times) {
  const sorted = Float64Array.from(new Set(times)).sort();
  return sorted.reduce((least, time, place) => (place > 0 ? Math.min(least, time - sorted[place - 1]) : least), Infinity);
}

/** Numbers the stretches of points that have no bucket missing. Months and local days differ in length, but not by half. */
function inStretches(points, step) {
  let stretch = 0;
  return points.map((point, place) => {
    const before = points[place - 1];
    if (before && (point.x - before.x > 1.5 * step || before.y === null)) stretch += 1;
    return { ...point, stretch };
  });
}

/** No line joins two stretches: it would show rows at times that have none. */
function withGaps(points) {
  return points.flatMap((point, place) => {
    const before = points[place - 1];
    return before?.y != null && before.stretch !== point.stretch ? [{ x: (before.x + point.x) / 2, y: null }, point] : [point];
  });
}

/** At most `most` of the points: the highest of each run, so that no peak is lost. */
function thinned(points, most) {
  const length = Math.ceil(points.length / most);
  const highest = (run) => run.reduce((a, b) => (Math.abs(b.y) > Math.abs(a.y) ? b : a));
  return Array.from({ length: Math.ceil(points.length / length) }, (_, run) => highest(points.slice(run * length, (run + 1) * length)));
}

const inFull = ({ day, clock, offset }) => `${day} ${clock}${offset}`;

function timeAxis(span, clocks) {
  const stepSize = TIME_STEPS.find((step) => span / step <= 8);
  const callback = (time) => {
    const { day, clock } = clocks(time);
    return stepSize < DAY ? [clock.slice(0, stepSize < MINUTE ? 8 : 5), day] : day;
  };
  return { type: "linear", bounds: "data", ticks: { stepSize, callback, includeBounds: false, maxRotation: 0 } };
}

function styled({ type, labels, datasets, x }, clocks) {
  const style = getComputedStyle(document.body);
  Chart.defaults.color = style.getPropertyValue("--faint");
  Chart.defaults.borderColor = style.getPropertyValue("--line");
  const colored = (dataset, place) => ({ ...dataset, borderColor: COLORS[place], backgroundColor: COLORS[place], borderWidth: 2 });
  const options = {
    animation: false,
    maintainAspectRatio: false,
    interaction: { mode: "nearest", intersect: false },
    scales: {
      x: { ticks: { autoSkip: false, maxRotation: 90 }, ...x, grid: { display: false } },
      y: { beginAtZero: true, ticks: { format: { notation: "compact", maximumSignificantDigits: 4 } } },
    },
    plugins: {
      legend: { display: datasets.length > 1, labels: { boxWidth: 10, boxHeight: 10 } },
      tooltip: { callbacks: x ? { title: ([point]) => inFull(clocks(point.parsed.x)) } : {} },
    },
  };
  return { type, data: { labels, datasets: datasets.map(colored) }, options };
}
