// Gives each change an identity, so that it takes effect once, however it is sent or sent again.
//
// A change is its statement's text, with a ticket that the cluster honours once. Until the change is known to be made, that text
// keeps its ticket, also over a reload. Once it is made, the text is not sent again until the user has turned to something else.

import { ask } from "./api.js";

/** These refuse the statement or its sender, so a copy that the browser sent by itself was refused too. */
const FINAL = [400, 401, 403, 404, 413];
const IN_DOUBT = "A change may have taken effect or may yet. Run sends it again safely: it takes effect only once.";

const textOf = (sql) => sql.replace(/[\s;]+$/, "").trim();
const tickets = () => new Map(JSON.parse(sessionStorage.getItem("tickets")));

function keep(sql, ticket) {
  const all = tickets();
  if (ticket) all.set(textOf(sql), ticket);
  else all.delete(textOf(sql));
  if (all.size > 0) sessionStorage.setItem("tickets", JSON.stringify([...all]));
  else sessionStorage.removeItem("tickets");
}

/** Whether a statement surely changes nothing. */
export const isQuery = (sql) => /^(\s|\(|--.*\n|\/\*((?!\/\*|\*\/)[^])*\*\/)*(select|with|explain|show)\b/i.test(sql);

export const isSame = (a, b) => textOf(a) === textOf(b);

export const isMade = (sql) => sessionStorage.getItem("made") === textOf(sql);

export const isInDoubt = (sql) => tickets().has(textOf(sql));

/** The user has written or run something else. */
export const moveOn = () => sessionStorage.removeItem("made");

/** From now on this text is a new change. */
export function renew(sql) {
  moveOn();
  keep(sql, undefined);
}

export function forgetChanges() {
  moveOn();
  sessionStorage.removeItem("tickets");
}

/** Like `ask`. Only one may be under way. */
export async function askForChange(sql, keys) {
  const earlier = tickets().get(textOf(sql));
  const [id] = crypto.getRandomValues(new BigUint64Array(1));
  const once = earlier ?? { id: Number(id >> 11n), after: (await ask("SELECT 1", { signal: keys.signal })).snapshot };
  keep(sql, once);
  try {
    const answer = await ask(sql, { ...keys, once });
    if (answer.columns.length === 0) sessionStorage.setItem("made", textOf(sql));
    keep(sql, undefined);
    return answer;
  } catch (error) {
    if (!earlier && FINAL.includes(error.status)) keep(sql, undefined);
    if (error.status) throw error;
    throw new Error(`${keys.signal.aborted ? "Stopped waiting" : "No reply came"}. ${IN_DOUBT}`);
  }
}
