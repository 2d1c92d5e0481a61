// What a statement's text says about the columns of its answer. Each column is followed back to the expression that makes it.

const SECONDS = { second: 1, minute: 60, hour: 3600, day: 86_400, week: 7 * 86_400, month: 30 * 86_400, quarter: 91 * 86_400, year: 365 * 86_400 };
const BUCKETS = ["date_trunc", "date_bin", "time_bucket", "time_bucket_gapfill"];
const WIDTH = /^(?:interval)?\s*(\d*)\s*(sec|min|hour|day|week|mon|quarter|year)[a-z]*\s*(?:::\s*interval)?$/;
const TOKENS = /--.*|\/\*[^]*?\*\/|'(?:[^']|'')*'|"(?:[^"]|"")*"|[\p{L}\p{N}_$]+|::|\S/gu;
const CLAUSES = ["select", "from", "where", "group", "having", "window", "order", "limit", "offset", "fetch"];

/** Its tokens, with what is in parentheses as an array. Names are as the answer has them. */
function treeOf(sql) {
  const open = [[]];
  for (const [token] of sql.matchAll(TOKENS)) {
    if (token === "(") open.push([]);
    else if (token === ")" && open.length > 1) open.at(-2).push(open.pop());
    else if (token[0] === '"') open.at(-1).push(token.replaceAll('""', '"'));
    else if (!/^(--|\/\*|;)/.test(token)) open.at(-1).push(token.toLowerCase());
  }
  return open[0];
}

function split(tokens, ...separators) {
  const parts = [[]];
  for (const token of tokens) separators.includes(token) ? parts.push([]) : parts.at(-1).push(token);
  return parts;
}

const isName = (token) => typeof token === "string" && /^["\p{L}_]/u.test(token);
const unquoted = (name) => name.replace(/^"|"$/g, "");
const areSame = (a, b) => JSON.stringify(a) === JSON.stringify(b);

/** If the expression is only a column. */
const columnIn = (tokens) => (isName(tokens.at(-1)) && (tokens.length === 1 || (tokens.length === 3 && tokens[1] === ".")) ? unquoted(tokens.at(-1)) : undefined);

function itemOf(tokens) {
  const [before, last] = [tokens.at(-2), tokens.at(-1)];
  const endsValue = Array.isArray(before) || /^["'\p{L}\p{N}_]/u.test(before ?? "");
  if (!isName(last) || last === "end" || !endsValue) return { value: tokens, name: columnIn(tokens) ?? tokens[0] };
  return { value: tokens.slice(0, before === "as" ? -2 : -1), name: unquoted(last) };
}

const isQuery = (token) => Array.isArray(token) && (["select", "with"].includes(token[0]) || isQuery(token[0]));

/** With the names of a list such as `(a, b)`, if that is one. */
function renamed(selects, list) {
  const names = Array.isArray(list) ? split(list, ",").map(columnIn) : [];
  return selects.map((select) => ({ ...select, items: select.items.map((item, place) => ({ ...item, outerName: names[place] })) }));
}

function clausesOf(tokens) {
  const clauses = {};
  let clause = [];
  for (const [place, token] of tokens.entries()) {
    // Neither WITHIN GROUP nor IS DISTINCT FROM begins one.
    const begins = CLAUSES.includes(token) && !clauses[token] && !["within", "distinct", "as", "."].includes(tokens[place - 1]);
    if (begins) clause = clauses[token] = [];
    else clause.push(token);
  }
  return clauses;
}

/** One for each side of a set operation: its `items`, its `keys`, and the `sources` that it reads. */
function selectsIn(tree, outer = new Map()) {
  const ctes = new Map(outer);
  let rest = tree;
  while (["with", ","].includes(rest[0]) && rest.some(isQuery)) {
    const end = rest.findIndex(isQuery);
    ctes.set(rest[1], renamed(selectsIn(rest[end], ctes), rest[2]));
    rest = rest.slice(end + 1);
  }
  return split(rest, "union", "intersect", "except").flatMap((written) => {
    const side = written.slice(["all", "distinct"].includes(written[0]) ? 1 : 0);
    if (isQuery(side[0])) return selectsIn(side[0], ctes);
    const { select = [], from = [], group = [] } = clausesOf(side);
    const inSets = (key) => (Array.isArray(key.at(-1)) && [undefined, "rollup", "cube", "sets"].includes(key.at(-2)) ? split(key.at(-1), ",").flatMap(inSets) : [key]);
    const sourceAt = (token, place) => {
      const selects = isQuery(token) ? selectsIn(token, ctes) : ctes.get(token);
      const [alias, list] = from.slice(place + 1).filter((it) => it !== "as");
      return selects && isName(alias) && !["on", "using", "join"].includes(alias) && Array.isArray(list) ? renamed(selects, list) : selects;
    };
    return {
      items: split(select.slice(select[0] !== "distinct" ? 0 : select[1] === "on" ? 3 : 1), ",").map(itemOf),
      keys: group.length > 0 ? split(group.slice(1), ",").flatMap(inSets) : [],
      sources: from.map(sourceAt).filter(Boolean),
    };
  });
}

/** The expressions that make a query's column, one for each side, and whether each is a key. A table's or a view's column has none. */
function originsOf(selects, name, place = selects[0].items.findIndex((item) => (item.outerName ?? item.name) === name)) {
  return selects.flatMap(({ items, keys, sources }) => {
    const hasStar = items.some(({ value }) => value.at(-1) === "*");
    const item = hasStar ? (items.find((it) => it.name === name) ?? { value: [`"${name}"`], name }) : items[place];
    if (!item) return [];
    const column = columnIn(item.value);
    const isKey = keys.some((key) => areSame(key, [String(place + 1)]) || areSame(key, item.value) || (columnIn(key) && [item.name, column].includes(columnIn(key))));
    const inner = column === undefined ? [] : sources.flatMap((source) => originsOf(source, column));
    return inner.length > 0 ? inner.map((it) => ({ ...it, isKey: isKey || it.isKey })) : [{ value: item.value, isKey }];
  });
}

/** In milliseconds, if the expression is a call that makes buckets, perhaps with a cast or in another zone. */
function widthOf([name, given, next = "::"]) {
  if (!BUCKETS.includes(name) || !Array.isArray(given) || !["::", "at"].includes(next)) return NaN;
  const [, count, start] = split(given, ",")[0].join(" ").replaceAll("'", " ").trim().match(WIDTH) ?? [];
  return 1000 * Number(count || 1) * SECONDS[Object.keys(SECONDS).find((unit) => unit.startsWith(start))];
}

/** For each column: whether the rows are grouped by it, and the `width` of its buckets of time, if that can be read. */
export function meaningsOf(sql, columns) {
  const selects = selectsIn(treeOf(sql));
  return columns.map(({ name }, place) => {
    const origins = originsOf(selects, name, place);
    const width = Math.min(...origins.map(({ value }) => widthOf(value)));
    return { isKey: origins.some((it) => it.isKey), width: Number.isFinite(width) ? width : undefined };
  });
}
