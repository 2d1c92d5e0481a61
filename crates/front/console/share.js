// Taking an answer elsewhere: as a file of CSV, or as a link to its statement and snapshot.

import { html } from "./dom.js";
import { UTC } from "./zone.js";

/** What follows `#` is sent to no server. */
const LINK = "#query?";

export function sharing(answer) {
  const keys = new URLSearchParams({ sql: answer.sql, snapshot: answer.snapshot, zone: answer.zone });
  return html("div", { class: "bar" },
    html("button", { click: () => download(answer) }, "Download CSV"),
    html("a", { href: LINK + keys }, "Link to this answer"));
}

/** What the page's address asks for, if it is such a link. */
export function linked() {
  if (!location.hash.startsWith(LINK)) return null;
  const keys = new URLSearchParams(location.hash.slice(LINK.length));
  return { sql: keys.get("sql") ?? "", snapshot: keys.get("snapshot") ?? "", zone: keys.get("zone") ?? UTC };
}

/** Anybody who sends a packet may have written a log's text, and a spreadsheet would run one that begins as a formula does. */
const inert = (text) => text?.replace(/^(?=\s*[=+@-])/, "'") ?? null;

/** As appends are read: NULL is an empty field, and an empty string is quoted. */
function download({ columns, rows, snapshot }) {
  const field = (value) => (value === null ? "" : /^$|[",\r\n]/.test(value) ? `"${value.replaceAll('"', '""')}"` : String(value));
  const values = rows.map((row) => row.map((value, place) => (columns[place].type === "VARCHAR" ? inert(value) : value)));
  const lines = [columns.map(({ name }) => inert(name)), ...values].map((row) => `${row.map(field).join(",")}\n`);
  const href = URL.createObjectURL(new Blob(lines, { type: "text/csv" }));
  html("a", { href, download: `answer-${snapshot}.csv` }).click();
  URL.revokeObjectURL(href);
}
