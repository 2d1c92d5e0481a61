// The list of tables, and example queries that are made to fit whichever tables there are.

import { ask } from "./api.js";
import { byId, html } from "./dom.js";

const COLUMNS = `SELECT table_name, quote_ident(table_name), column_name, quote_ident(column_name), data_type
  FROM information_schema.columns WHERE table_schema = 'public' ORDER BY table_name, ordinal_position`;

const SHORT_TYPES = { "timestamp without time zone": "timestamp", "timestamp with time zone": "timestamptz", "character varying": "text", "double precision": "double" };

export async function fetchTables() {
  const tables = new Map();
  for (const [table, quotedTable, name, quoted, type] of (await ask(COLUMNS)).rows) {
    if (!tables.has(table)) tables.set(table, { name: table, quoted: quotedTable, type: "table", columns: [] });
    tables.get(table).columns.push({ name, quoted, type: SHORT_TYPES[type] ?? type });
  }
  return [...tables.values()];
}

/** Opening a table shows its columns and its examples. A click on a column writes its name. */
export function showTables(tables, editor, run) {
  const showExamples = (table) => {
    const example = ([title, sql]) => html("button", { click: () => (editor.replace(sql), run()) }, title);
    byId("examples").replaceChildren(...examplesFor(table).map(example));
  };
  const column = ({ name, quoted, type }) =>
    html("button", { click: () => editor.insert(quoted) }, html("span", {}, name), html("small", {}, type));
  const entry = (table, place) =>
    html("details", { name: "table", open: place === 0, toggle: (event) => event.target.open && showExamples(table) },
      html("summary", {}, table.name),
      table.columns.map(column));
  const none = html("p", { class: "hint" }, "There are none yet. An administrator can CREATE TABLE here.");
  byId("tables").replaceChildren(...(tables.length ? tables.map(entry) : [none]));
  byId("examples").replaceChildren();
}

/** Titles with their SQL. */
function examplesFor({ name, quoted: from, columns }) {
  const find = (...types) => types.map((wanted) => columns.find(({ type }) => type === wanted)).find(Boolean);
  const [time, label] = [find("timestamp", "timestamptz"), find("text", "boolean")];
  // Identifiers tend to come first, and to be plain integers.
  const amount = find("bigint", "double") ?? columns.findLast(({ type }) => type === "integer") ?? find("numeric");
  const total = amount ? `sum(${amount.quoted})` : "count(*)";
  const hour = time && `date_trunc('hour', ${time.quoted})`;
  const top = label && `SELECT ${label.quoted}, ${total} AS total\nFROM ${from}\nGROUP BY 1 ORDER BY 2 DESC LIMIT 20`;
  return [
    [`Count the rows of ${name}`, `SELECT count(*) FROM ${from}`],
    time && [`Total ${amount?.name ?? "rows"} by hour`, `SELECT ${hour} AS hour, ${total} AS total\nFROM ${from}\nGROUP BY 1 ORDER BY 1`],
    label && [`Top 20 by ${label.name}`, top],
    label && amount && [
      `99th percentile of ${amount.name}`,
      `SELECT ${label.quoted}, approx_quantile(${amount.quoted}, 0.99) AS p99\nFROM ${from}\nGROUP BY 1 ORDER BY 2 DESC LIMIT 20`,
    ],
    label && ["Which route does a query take?", `EXPLAIN ${top}`],
  ].filter(Boolean);
}
