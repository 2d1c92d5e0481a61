// The cluster page. Every peer is a small square in its cell's tile, pale unless something is the matter with it.
// One cell at a time is shown with names and repairs.

import { request } from "./api.js";
import { byId, counted, fact, html, number } from "./dom.js";

/** Each look asks every peer. */
const PAUSE_MS = 5000;
/** An older map is not shown, whatever has kept the next one. */
const FRESH_MS = PAUSE_MS + 4000;
const PATIENCE_MS = 30_000;
const SILENT = "This peer has not answered yet. If that lasts, open the console at another.";

const STATES = {
  up: "up",
  down: "down",
  full: "disk full",
  slow: "slow",
  draining: "draining",
  repairing: "rebuilding fragments",
};

let map;
/** When the map that is shown arrived, by the wall clock, which goes on while the machine sleeps. */
let arrivedAt = 0;
/** The name of the cell that the user chose, if any. */
let chosen;
let watching;

export async function watchCluster(isShown) {
  watching?.abort();
  watching = new AbortController();
  const { signal } = watching;
  if (!isShown) return;
  const watch = setInterval(hideIfOld, 500);
  signal.addEventListener("abort", () => clearInterval(watch));
  hideIfOld();
  while (!signal.aborted) {
    if (!document.hidden) await look(signal);
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  }
}

async function look(signal) {
  const patience = AbortSignal.timeout(PATIENCE_MS);
  try {
    map = await request("v1/map", { signal: AbortSignal.any([signal, patience]) });
    arrivedAt = Date.now();
    byId("map-error").textContent = "";
    byId("map").hidden = false;
    draw();
  } catch (error) {
    if (!signal.aborted) hideMap(patience.aborted ? SILENT : error.message);
  }
}

function hideIfOld() {
  if (!byId("map").hidden && Date.now() - arrivedAt > FRESH_MS) hideMap(SILENT);
}

function hideMap(why) {
  byId("map").hidden = true;
  byId("map-error").textContent = `The map is out of date. ${why}`;
}

function draw() {
  const sought = byId("find").value.trim();
  const isSought = (peer) => [peer.id, peer.address, peer.address.replace(/:\d+$/, "")].includes(sought);
  const cell =
    map.cells.find(({ peers }) => peers.some(isSought)) ??
    map.cells.find(({ name }) => name === chosen) ??
    map.cells.reduce((worst, cell) => (trouble(cell) > trouble(worst) ? cell : worst));
  const hadFocus = byId("cells").contains(document.activeElement) && document.activeElement.id;
  byId("health").replaceChildren(...health(map.status));
  byId("cells").replaceChildren(...map.cells.map((each) => tile(each, each === cell)));
  byId("cells").classList.toggle("few", map.cells.length <= 12);
  byId("cell").replaceChildren(...details(cell, isSought));
  if (hadFocus) byId(hadFocus)?.focus({ preventScroll: true });
}

const countIn = (cell, state) => cell.peers.filter((peer) => peer.state === state).length;

const trouble = (cell) => cell.stripes.unreadable * 1e12 + countIn(cell, "down") * 1e6 + cell.stripes.degraded;

/** Each of a cell's peers with the state in which it is drawn. */
function statesIn({ peers, repairs }) {
  const targets = new Set(repairs.map(({ to }) => to));
  return peers.map((peer) => [peer, peer.state === "up" && (peer.lacking || targets.has(peer.id)) ? "repairing" : peer.state]);
}

function health({ snapshot, cells, peers, stripes, catalog }) {
  const alarm = (name, count, kind) => fact(name, number(count), count > 0 && kind);
  const quorum = catalog.lost_snapshot ? [`lost snapshot ${catalog.lost_snapshot}`, "alarm"]
    : catalog.robust ? (catalog.outgrown?.length ? ["short of memory", "warning"] : ["sound"])
    : catalog.complete ? ["under 14 machines", "warning"]
    : catalog.writable ? ["short of voters", "warning"]
    : ["no quorum", "alarm"];
  return [
    fact("Peers up", `${number(peers.up)} of ${number(peers.total)}`, peers.up < peers.total && "warning"),
    fact("Cells", number(cells)),
    fact("Stripes", number(stripes.total)),
    alarm("Degraded", stripes.degraded, "warning"),
    alarm("Unreadable", stripes.unreadable, "alarm"),
    alarm("Being moved", stripes.moving),
    alarm("Waiting for new peers", stripes.stranded, "warning"),
    fact("Catalog", ...quorum),
    fact("Snapshot", String(snapshot)),
  ];
}

function tile(cell, isChosen) {
  const { unreadable, degraded, moving } = cell.stripes;
  const some = (state, kind) => countIn(cell, state) > 0 && [`${countIn(cell, state)} ${state}`, kind];
  const [word, kind] = [
    unreadable > 0 && ["unreadable", "alarm"],
    some("down", "warning"),
    degraded > 0 && ["degraded", "warning"],
    some("full", "warning"),
    some("slow", "warning"),
    some("draining", ""),
    moving > 0 && ["moving", ""],
  ].find(Boolean) ?? ["", ""];
  const click = () => {
    [chosen, byId("find").value] = [cell.name, ""];
    draw();
  };
  return html("button", { id: `tile-${cell.name}`, class: `tile ${kind}`, "aria-pressed": String(isChosen), click },
    html("span", { class: "caption" }, html("b", {}, cell.name), word),
    html("span", { class: "squares" }, statesIn(cell).map(([peer, state]) => html("i", { class: state, title: `${peer.id}: ${STATES[state]}` }))));
}

function details(cell, isSought) {
  const { total, degraded, unreadable } = cell.stripes;
  const chip = ([peer, state]) => {
    const isVoter = map.status.catalog.voters.includes(peer.id);
    const title = `${peer.address}, in domain ${peer.domain}: ${STATES[state]}${isVoter ? ", a voter of the catalog" : ""}`;
    return html("span", { class: `chip ${state}${isVoter ? " voter" : ""}${isSought(peer) ? " sought" : ""}`, title }, peer.id);
  };
  const repairs = [
    ...cell.repairs.map(({ from, to, fragments }) => `${from} → ${to}: ${counted(fragments, "fragment")} to go`),
    ...(cell.more_repairs > 0 ? [`and ${number(cell.more_repairs)} smaller moves`] : []),
    ...cell.peers.filter(({ lacking }) => lacking).map(({ id, lacking }) => `${id} rebuilds ${counted(lacking, "fragment")} of its own`),
  ];
  return [
    html("h2", {}, `Cell ${cell.name}`),
    html("p", { class: "hint" },
      `${counted(cell.peers.length, "peer")} in ${counted(cell.groups, "group")}. `,
      `${counted(total, "stripe")}: ${number(degraded)} degraded, ${number(unreadable)} unreadable. Voters are underlined.`),
    html("div", { class: "chips" }, statesIn(cell).map(chip)),
    html("h2", {}, "Repairs and moves"),
    repairs.length ? html("ul", {}, repairs.map((text) => html("li", {}, text))) : html("p", { class: "hint" }, "None is under way."),
  ];
}

byId("find").addEventListener("input", () => map && draw());
byId("map-legend").append(...Object.entries(STATES).map(([state, words]) => html("span", {}, html("i", { class: state }), words)));
