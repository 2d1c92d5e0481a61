// The picture of a query: which routes its rows took, whose replies made the answer, and who was not waited for.

import { clipped, counted, html, number, svg } from "./dom.js";

const ROUTES = {
  coded: "decoded from any 10 of 14 replies",
  two_phase: "scanned by the peers that hold them",
  rebuilt: "rebuilt by stand-ins",
};

const FATES = {
  decoded: "decoded",
  parity: "decoded from parity",
  checked: "checked against the first ten",
  ignored: "straggler, ignored",
  led: "scanned",
  bypassed: "slow or down, done without",
};

/** A fan has room for one group. */
const PLACES = 14;
const SPACING = 40;
const FANS_AT_FIRST = 4;

/** Null if no peer was asked. */
export function pictureOf({ routes, rows_by_route: rows, trace }) {
  const fans = [...(trace.leads.length ? [scanOf(trace)] : []), ...trace.decodings.map(decodingOf)];
  if (fans.length === 0) return null;
  const fates = Object.keys(FATES).filter((fate) => fans.some(({ peers }) => peers.some((peer) => peer.fate === fate)));
  const [first, rest] = [fans.slice(0, FANS_AT_FIRST), fans.slice(FANS_AT_FIRST)];
  const key = (fate) => html("span", {}, svg("svg", { viewBox: "-11 -11 22 22", class: fate }, mark(fate)), FATES[fate]);
  return html("section", { class: "card picture" },
    html("div", { class: "bar" },
      html("h2", {}, `How ${trace.root} got this answer, in ${counted(trace.rounds, "round")}`),
      html("div", { class: "legend" }, fates.map(key))),
    shares(routes, rows),
    html("div", { class: "fans" }, first.map(drawFan)),
    rest.length > 0 && html("details", {}, html("summary", {}, `${number(rest.length)} more`), html("div", { class: "fans" }, rest.map(drawFan))),
    trace.more_decodings > 0 && html("p", { class: "hint" }, `${number(trace.more_decodings)} further groups were decoded, and are not drawn.`));
}

function shares(routes, rows) {
  const share = (route) => {
    const part = html("div", { class: route });
    part.style.flexGrow = rows[route];
    return part;
  };
  const words = (route) =>
    html("span", {}, html("span", { class: `route ${route}` }, route), `${counted(rows[route], "row")} ${ROUTES[route]}`);
  return html("div", {}, html("div", { class: "shares" }, routes.map(share)), html("div", { class: "legend" }, routes.map(words)));
}

function decodingOf({ cell, rollup, stripes, replies }) {
  const peer = ({ peer, fate, parity }, slot) => ({ name: peer ?? `slot ${slot}`, fate: parity ? "parity" : fate });
  const ignored = replies.filter(({ fate }) => fate === "ignored").length;
  return {
    title: `A group in cell ${cell}: ${counted(stripes, "stripe")}${rollup === null ? "" : `, from the rollup ${clipped(rollup, 60)}`}`,
    outcome: `10 replies decoded, ${counted(ignored, "straggler")} ignored`,
    peers: replies.map(peer),
  };
}

/** There may be thousands. Those that were done without matter most, and then the busiest. */
function scanOf({ leads, bypassed }) {
  const out = bypassed.slice(0, PLACES / 2).map((name) => ({ name, fate: "bypassed" }));
  const busiest = leads.toSorted((a, b) => b.tasks - a.tasks).filter(({ peer }) => !bypassed.includes(peer));
  const peers = [...busiest.slice(0, PLACES - out.length).map(({ peer }) => ({ name: peer, fate: "led" })), ...out];
  const [tasks, all] = [leads.reduce((sum, lead) => sum + lead.tasks, 0), busiest.length + bypassed.length];
  return {
    title: `Scans: ${counted(tasks, "task")}${peers.length < all ? ` (${peers.length} of ${number(all)} peers are drawn)` : ""}`,
    outcome: `${number(leads.length)} peers' replies merged, ${number(bypassed.length)} done without`,
    peers,
  };
}

/** The peers in a row, each with a line down to the answer. The line of one that was not waited for breaks off. */
function drawFan({ title, outcome, peers }) {
  const width = PLACES * SPACING;
  const draw = ({ name, fate }, place) => {
    const x = width / 2 + (place - (peers.length - 1) / 2) * SPACING;
    const line = isLeftOut(fate) ? `M ${x} 38 v 14` : `M ${x} 36 C ${x} 74, ${width / 2} 56, ${width / 2} 88`;
    return svg("g", { class: fate },
      svg("title", {}, `${name}: ${FATES[fate]}`),
      svg("path", { d: line, class: "wire" }),
      svg("text", { x, y: 11 }, name),
      svg("g", { transform: `translate(${x} 27)` }, mark(fate)));
  };
  const ending = svg("text", { x: width / 2, y: 104, class: "outcome" }, outcome);
  return html("figure", {}, html("figcaption", {}, title), svg("svg", { viewBox: `0 0 ${width} 110` }, peers.map(draw), ending));
}

const isLeftOut = (fate) => fate === "ignored" || fate === "bypassed";

/** Shapes differ as well as colours. */
function mark(fate) {
  if (isLeftOut(fate)) return svg("path", { class: "mark", d: "M -6 -6 L 6 6 M -6 6 L 6 -6" });
  if (fate === "parity") return svg("path", { class: "mark", d: "M 0 -9 L 9 0 L 0 9 L -9 0 Z" });
  return svg("circle", { class: "mark", r: 8 });
}
