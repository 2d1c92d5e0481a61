// An answer as a table, a page at a time.

import { clipped, html, number } from "./dom.js";

const PAGE_ROWS = 200;
const MAX_CELL_LENGTH = 2000;

export const isNumeric = ({ type }) => /^(SMALLINT|INT|BIGINT|HUGEINT|DOUBLE|DECIMAL)\b/.test(type);

export function boundOf({ bound }) {
  if (!bound) return null;
  const percent = (share) => `${Number((100 * share).toPrecision(6))}%`;
  const error = bound.kind === "relative" ? percent(bound.error) : bound.error;
  return `± ${error}, ${bound.confidence === 1 ? "always" : `at ${percent(bound.confidence)} confidence`}`;
}

export function tableOf({ columns, rows }) {
  const card = html("section", { class: "card rows" });
  const heading = (column) =>
    html("th", { class: isNumeric(column) && "number" },
      html("div", {}, column.name),
      html("small", {}, column.type),
      column.bound && html("small", { class: "bound" }, boundOf(column)));
  const show = (first) => {
    const page = rows.slice(first, first + PAGE_ROWS);
    const body = page.map((row) => html("tr", {}, row.map((value, place) => cell(value, columns[place]))));
    const table = html("table", {}, html("thead", {}, html("tr", {}, columns.map(heading))), html("tbody", {}, body));
    card.replaceChildren(html("div", { class: "scroll", tabindex: 0 }, table));
    if (rows.length <= PAGE_ROWS) return;
    const turn = (label, to) => html("button", { click: () => show(to), disabled: to < 0 || to >= rows.length }, label);
    const place = `${number(first + 1)} to ${number(first + page.length)} of ${number(rows.length)}`;
    card.append(html("div", { class: "bar" }, turn("Previous", first - PAGE_ROWS), turn("Next", first + PAGE_ROWS), place));
  };
  show(0);
  return card;
}

function cell(value, column) {
  const kind = isNumeric(column) ? "number" : "text";
  if (value === null) return html("td", { class: `${kind} null` }, "NULL");
  // A browser whose JSON.parse does not give the source text has rounded it.
  const isRounded = typeof value === "number" && column.type !== "DOUBLE" && !Number.isSafeInteger(value);
  const text = column.local ? value.replace(/Z$/, "") : String(value);
  return html("td", { class: kind }, html("div", {}, isRounded && "≈ ", clipped(text, MAX_CELL_LENGTH)));
}
