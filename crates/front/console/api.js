// Requests to the peer that served the page. The token is no cookie, so no other site can have it sent.

export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  forget: () => sessionStorage.removeItem("token"),
};

/** The user has a button to cancel with, so there is no hurry. */
const TIMEOUT_MS = 3_600_000;

/** Fires "unauthorized" on the window if the token is not, or no longer, good. */
export async function request(path, options = {}) {
  const headers = { Authorization: `Bearer ${token.get()}` };
  const response = await fetch(path, { ...options, headers, cache: "no-store" });
  const reply = JSON.parse(await response.text(), keepDigits);
  if (response.ok) return reply;
  if (response.status === 401) dispatchEvent(new CustomEvent("unauthorized", { detail: reply.error.message }));
  const ranges = (reply.error.ranges ?? []).map((range) => `\n${range.table}: ${range.from} to ${range.to}`);
  throw Object.assign(new Error(`${reply.error.code}: ${reply.error.message}${ranges.join("")}`), { status: response.status });
}

/** Aborting the signal hangs up, which stops the query on every peer. A change goes through `change.js`. */
export const ask = (sql, { signal, ...keys } = {}) =>
  request("v1/sql", { method: "POST", body: JSON.stringify({ sql, timeout_ms: TIMEOUT_MS, ...keys }), signal });

/** A sum may have 38 digits, and a JavaScript number holds 15. */
function keepDigits(_key, value, context) {
  const isRounded = typeof value === "number" && !Number.isSafeInteger(value);
  return isRounded && /^-?\d+$/.test(context?.source) ? BigInt(context.source) : value;
}
