// What a statement's text says about its answer.

const SECONDS = { second: 1, minute: 60, hour: 3600, day: 86_400, week: 7 * 86_400, month: 30 * 86_400, quarter: 91 * 86_400, year: 365 * 86_400 };
const BUCKETS = /\b(?:date_trunc|date_bin|time_bucket)\s*\(([^,]*),/gi;
const WIDTH = /^(?:interval)?\s*(\d*)\s*(sec|min|hour|day|week|mon|quarter|year)[a-z]*\s*(?:::\s*interval)?$/;

/** In milliseconds, of the narrowest buckets that it makes. Undefined if it makes none, or some whose width cannot be read. */
export function bucketWidthIn(sql) {
  const widths = [...sql.matchAll(BUCKETS)].map(([, written]) => {
    const [, count, start] = written.toLowerCase().replaceAll("'", " ").trim().match(WIDTH) ?? [];
    return 1000 * Number(count || 1) * SECONDS[Object.keys(SECONDS).find((unit) => unit.startsWith(start))];
  });
  const least = Math.min(...widths);
  return Number.isFinite(least) ? least : undefined;
}

/** A statement that groups can give a table's own column only as a key. */
export function isGroupedBy(sql, name, tables) {
  const aliases = [...sql.matchAll(/(?:\bas\s+|\)\s*(?!as\b))(?:"([^"]*)"|(\w+))/gi)].map(([, quoted, bare]) => quoted ?? bare.toLowerCase());
  const isColumn = tables.some(({ columns }) => columns.some((column) => column.name === name));
  return isColumn && !aliases.includes(name) && /\bgroup\s+by\b/i.test(sql);
}
