// What the user has written: the editor's text, for this tab, and the statements that were run, for this browser. No answer is kept.

import { byId, clipped, html } from "./dom.js";

const MOST_STATEMENTS = 50;
/** A browser has a few MB for a site. */
const MOST_LENGTH = 20_000;
const SHOWN_LENGTH = 200;

export const draft = {
  get: () => sessionStorage.getItem("draft") ?? "",
  set: (text) => sessionStorage.setItem("draft", text),
};

const statements = () => JSON.parse(localStorage.getItem("history")) ?? [];

export function remember(sql) {
  if (!sql.trim() || sql.length > MOST_LENGTH) return;
  localStorage.setItem("history", JSON.stringify([...new Set([sql, ...statements()])].slice(0, MOST_STATEMENTS)));
}

/** A click puts a statement into the editor, and does not run it. */
export function showHistory(editor) {
  const entry = (sql) => html("button", { title: clipped(sql, SHOWN_LENGTH), click: () => editor.replace(sql) }, clipped(sql, SHOWN_LENGTH));
  byId("history").replaceChildren(...statements().map(entry));
}

export function forgetWriting() {
  sessionStorage.removeItem("draft");
  localStorage.removeItem("history");
}
