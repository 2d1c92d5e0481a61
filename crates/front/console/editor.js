// The SQL editor.

import * as library from "./vendor/libraries.min.js";

const { Compartment, EditorView, SQLDialect, keymap, sql } = library;

/** The library's own dialect of PostgreSQL would offer hundreds of words that mean nothing here. */
const dialect = SQLDialect.define({
  keywords: `all analyze and as asc at between by case cast create cross cube desc distinct drop else end except exists explain
    family filter from full group grouping having ilike in index intersect is join left like limit lookup not nulls offset on or
    order over partition right rollup select sets table then union using values view when where with within zone`.replace(/\s+/g, " "),
  builtin: `approx_count_distinct approx_quantile approx_top_k avg coalesce count date_bin date_trunc extract max min now
    quantile_disc round stddev_pop stddev_samp sum var_pop var_samp width_bucket`.replace(/\s+/g, " "),
  types: "bigint boolean date decimal double int interval smallint timestamp varchar",
});

const THEME = EditorView.theme({
  "&": { maxHeight: "45vh" },
  "&.cm-focused": { outline: "none" },
  ".cm-scroller": { font: "14px/1.5 var(--mono)" },
  ".cm-content": { minHeight: "5em", caretColor: "var(--ink)" },
  ".cm-gutters": { background: "none", color: "var(--faint)", border: "none" },
  ".cm-tooltip": { background: "var(--card)", border: "1px solid var(--line)" },
  ".tok-keyword, .tok-typeName": { color: "var(--blue)" },
  ".tok-string": { color: "var(--green)" },
  ".tok-number": { color: "var(--amber)" },
  ".tok-comment": { color: "var(--faint)" },
});

export class Editor {
  #view;
  #language = new Compartment();

  /** `changed` is given all the text after each change. */
  constructor(host, text, run, changed) {
    const runAndTidy = (view) => {
      library.closeCompletion(view);
      run();
      return true;
    };
    // Tab completes, as in the shell, so that Enter always begins a line.
    const completionKeys = library.completionKeymap.map((it) => (it.key === "Enter" ? { ...it, key: "Tab" } : it));
    // In a shadow root CodeMirror needs no <style> element, which the Content-Security-Policy would refuse.
    const root = host.attachShadow({ mode: "open" });
    const extensions = [
      keymap.of([{ key: "Mod-Enter", run: runAndTidy }, ...completionKeys, ...library.defaultKeymap, ...library.historyKeymap]),
      library.lineNumbers(),
      library.history(),
      library.autocompletion({ defaultKeymap: false, icons: false, interactionDelay: 0 }),
      library.closeBrackets(),
      library.bracketMatching(),
      library.syntaxHighlighting(library.classHighlighter),
      EditorView.lineWrapping,
      EditorView.contentAttributes.of({ "aria-label": "SQL" }),
      this.#language.of(sql({ dialect })),
      EditorView.updateListener.of(({ docChanged, state }) => docChanged && changed(state.doc.toString())),
      THEME,
    ];
    this.#view = new EditorView({ root, parent: root, doc: text, extensions });
  }

  /** The selected text, or else all of it. */
  get statement() {
    const { state } = this.#view;
    const { from, to } = state.selection.main;
    return state.sliceDoc(from, to) || state.doc.toString();
  }

  /** All the text, and where in it the statement begins. */
  get source() {
    const { doc, selection } = this.#view.state;
    return { text: doc.toString(), from: selection.main.empty ? 0 : selection.main.from };
  }

  replace(text) {
    this.#view.dispatch({ changes: { from: 0, to: this.#view.state.doc.length, insert: text }, selection: { anchor: 0 } });
    this.#view.focus();
  }

  insert(text) {
    this.#view.dispatch(this.#view.state.replaceSelection(text));
    this.#view.focus();
  }

  /** Columns are offered anywhere, since a SELECT names them before its table. */
  complete(tables) {
    const option = ({ name, quoted, type }) => ({ label: name, apply: quoted, detail: type, boost: 1 });
    const schema = tables.flatMap((table) => [table, ...table.columns]).map(option);
    const keywordCompletion = (word, kind) => ({ label: kind === "variable" ? word : word.toUpperCase() });
    this.#view.dispatch({ effects: this.#language.reconfigure(sql({ dialect, schema, keywordCompletion })) });
  }
}
