// The time zone in which statements are run and instants are shown.

import { byId, html } from "./dom.js";

export const UTC = "UTC";

export function offerZones() {
  const names = new Set([UTC, ...Intl.supportedValuesOf("timeZone")]);
  byId("zone").replaceChildren(...[...names].map((name) => html("option", {}, name)));
  chooseZone(localStorage.getItem("zone") ?? UTC);
  byId("zone").addEventListener("change", () => localStorage.setItem("zone", byId("zone").value));
}

/** Browsers differ in the names that they list, and a link may come from another. */
export function chooseZone(name) {
  if (![...byId("zone").options].some((option) => option.value === name)) byId("zone").append(html("option", {}, name));
  byId("zone").value = name;
}

/** Gives a function from milliseconds since 1970 to what the zone's clocks show, as `{ day, clock, offset }`. */
export function clocksOf(zone) {
  let names;
  try {
    names = zone !== UTC && new Intl.DateTimeFormat("en", { timeZone: zone, timeZoneName: "longOffset" });
  } catch {
    // With its offset a time is right in any zone, so UTC stands in for one that this browser does not know.
  }
  return (time) => {
    const [offset = "Z", sign, hours = 0, minutes = 0] = (names && names.format(time).match(/([+-])(\d\d):(\d\d)$/)) || [];
    const [day, clock] = new Date(time + (sign === "-" ? -1 : 1) * (60 * hours + Number(minutes)) * 60_000).toISOString().split("T");
    return { day, clock: clock.slice(0, -1), offset };
  };
}

/** The rows with each instant as the zone's clocks show it, and with its offset. */
export function inZone({ columns, rows }, zone) {
  if (zone === UTC || columns.every(({ type }) => type !== "TIMESTAMPTZ")) return rows;
  const clocks = clocksOf(zone);
  const local = (text) => {
    const [, seconds, fraction = ""] = text?.match(/^(.{19})(\.\d+)?Z$/) ?? [];
    if (!seconds) return text;
    const { day, clock, offset } = clocks(Date.parse(`${seconds}Z`));
    return `${day}T${clock.slice(0, 8)}${fraction}${offset}`;
  };
  return rows.map((row) => row.map((value, place) => (columns[place].type === "TIMESTAMPTZ" ? local(value) : value)));
}
