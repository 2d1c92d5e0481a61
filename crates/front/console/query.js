// The query page: runs a statement, and lays out its answer.

import { ask } from "./api.js";
import { askForChange, isInDoubt, isMade, isQuery, isSame, moveOn, renew } from "./change.js";
import { chartOf, disposeChart } from "./chart.js";
import { byId, counted, fact, html, number } from "./dom.js";
import { Editor } from "./editor.js";
import { draft, remember, showHistory } from "./history.js";
import { pictureOf } from "./picture.js";
import { fetchTables, showTables } from "./schema.js";
import { linked, sharing } from "./share.js";
import { tableOf } from "./table.js";
import { UTC, chooseZone, inZone, offerZones } from "./zone.js";

const HINT = "Ctrl-Enter runs the statement, or the selection. Tab completes";
const EXPLAIN = /^\s*explain\b/i;
const PLACE = / at Line: (\d+), Column: (\d+)$/;

let editor;
/** The controller of the statement that is under way. */
let running;
/** While a change is under way no other statement begins, so that its outcome is shown. */
let isChanging = false;

export function openQueryPage() {
  editor = new Editor(byId("editor"), draft.get(), runStatement, edited);
  offerZones();
  showHistory(editor);
  followLink();
  addEventListener("hashchange", followLink);
  byId("run").addEventListener("click", runStatement);
  byId("anew").addEventListener("click", () => (renew(editor.statement), runStatement()));
  byId("explain").addEventListener("click", () => run(EXPLAIN.test(editor.statement) ? "" : "EXPLAIN "));
  byId("cancel").addEventListener("click", () => running?.abort(new Error("The query was cancelled.")));
  byId("progress").textContent = HINT;
  refreshTables();
}

/** Anybody can write a link, so its statement waits to be read and run. */
function followLink() {
  const link = linked();
  if (!link) return;
  remember(editor.source.text);
  showHistory(editor);
  editor.replace(link.sql);
  byId("snapshot").value = link.snapshot;
  chooseZone(link.zone);
  history.replaceState(null, "", "#query");
}

function edited(text) {
  if (!isSame(text, draft.get())) {
    moveOn();
    offerAnew("");
  }
  draft.set(text);
}

/** Only this button makes the same change a second time. */
function offerAnew(why) {
  byId("repeated").hidden = !why;
  byId("why-repeated").textContent = why;
}

async function refreshTables() {
  try {
    const tables = await fetchTables();
    editor.complete(tables);
    showTables(tables, editor, runStatement);
  } catch (error) {
    byId("tables").replaceChildren(html("p", { class: "error" }, error.message));
  }
}

const runStatement = () => run("");

/** Runs the editor's statement with these words before it. */
async function run(prefix) {
  if (isChanging || !byId("snapshot").reportValidity()) return;
  const [sql, source] = [prefix + editor.statement, editor.source];
  if (isMade(sql)) return offerAnew("This change has been made, and was not sent again.");
  moveOn();
  offerAnew("");
  const isResent = isInDoubt(sql);
  isChanging = !isQuery(sql);
  running?.abort();
  const mine = (running = new AbortController());
  const began = Date.now();
  const clock = setInterval(() => (byId("progress").textContent = `Running for ${Math.round((Date.now() - began) / 1000)} s`), 1000);
  showOutcome({ busy: true });
  const snapshot = byId("snapshot").value === "" ? undefined : Number(byId("snapshot").value);
  const zone = byId("zone").value;
  remember(editor.statement);
  showHistory(editor);
  const send = isChanging ? askForChange : ask;
  const outcome = await send(sql, { snapshot, time_zone: zone === UTC ? undefined : zone, trace: true, signal: mine.signal }).then(
    (answer) => ({ answer: { ...answer, rows: inZone(answer, zone), sql, zone, isPlan: EXPLAIN.test(sql) } }),
    (error) => located(error, source, prefix),
  );
  clearInterval(clock);
  if (running === mine) {
    isChanging = false;
    showOutcome(outcome);
    if (isResent && outcome.error) offerAnew("This change was sent before, and may have been made. Look before you make it anew.");
  }
  if (outcome.answer?.columns.length === 0) refreshTables();
}

/** A peer counts from the start of what it was sent. This gives an error with its place in the editor, and that line with a mark. */
function located(error, { text, from }, prefix) {
  const [, sentLine, sentColumn] = error.message.match(PLACE)?.map(Number) ?? [];
  if (!sentLine) return { error };
  const above = text.slice(0, from).split("\n");
  const line = above.length - 1 + sentLine;
  const column = Math.max(1, sentLine > 1 ? sentColumn : [...above.at(-1)].length + sentColumn - prefix.length);
  const letters = [...(text.split("\n")[line - 1] ?? "")];
  const [, word, rest] = letters.slice(column - 1).join("").match(/^(\w+|.?)(.*)$/su);
  return {
    error: new Error(error.message.replace(PLACE, ` at Line: ${line}, Column: ${column}`)),
    mistake: [letters.slice(0, column - 1).join(""), html("mark", {}, word || " "), rest],
  };
}

function showOutcome({ busy = false, answer, error, mistake = [] }) {
  byId("cancel").hidden = !busy;
  for (const button of ["run", "explain"]) byId(button).ariaDisabled = isChanging;
  byId("answer").ariaBusy = busy;
  byId("progress").textContent = busy ? "Running" : HINT;
  byId("query-error").textContent = error?.message ?? "";
  byId("mistake").replaceChildren(...mistake);
  disposeChart();
  const hasRows = answer?.columns.length > 0 && !answer.isPlan;
  byId("answer").replaceChildren(...(answer ? [factsOf(answer), bodyOf(answer), hasRows && sharing(answer), pictureOf(answer.stats)].filter(Boolean) : []));
}

function factsOf({ snapshot, rows, stats, stored, retained_from = {} }) {
  const routes = stats.routes.map((route) => html("span", { class: `route ${route}` }, route));
  return html("dl", { class: "facts" },
    fact("Snapshot", String(snapshot)),
    stored ? fact("Stored", counted(stored.rows, "row")) : fact("Answer", counted(rows.length, "row")),
    ...(stored?.expired ? [fact("Already expired", counted(stored.expired, "row"))] : []),
    ...Object.entries(retained_from).map(([table, time]) => fact(`Rows of ${table} are retained from`, time)),
    fact("Time", `${stats.elapsed_ms.toFixed(1)} ms`),
    fact("Routes", routes.length ? routes : "none"),
    fact("Peers asked", number(stats.peers_asked)),
    fact("Sent between peers", `${number(Math.ceil(stats.network_bytes / 1024))} KiB`));
}

function bodyOf(answer) {
  if (answer.columns.length === 0) return html("p", { class: "card" }, "Done.");
  if (answer.isPlan) return planOf(answer.rows.map(([line]) => line));
  return html("div", { class: "halves" }, tableOf(answer), chartOf(answer));
}

/** Advice goes to the editor, to be read before it is run. */
function planOf(lines) {
  const row = (line) =>
    html("div", {}, line, /^\s*CREATE ROLLUP /.test(line) && html("button", { click: () => editor.replace(line.trim()) }, "Put in the editor"));
  return html("div", { class: "card plan" }, lines.slice(0, 10_000).map(row));
}
