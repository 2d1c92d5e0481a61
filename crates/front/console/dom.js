// Making elements. A string only ever becomes a text node or an attribute, so no value in a table can become markup.

export const byId = (id) => document.getElementById(id);

/** An attribute that is a function is a listener: html("button", { click }, "Run"). What is false or null is left out. */
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const isGiven = (value) => value !== false && value != null;

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (isGiven(value)) element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(isGiven));
  return element;
}

/** One entry of a <dl class="facts">. */
export const fact = (name, value, kind) => html("div", { class: kind }, html("dt", {}, name), html("dd", {}, value));

export const number = (value) => value.toLocaleString("en");

export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

/** It does not cut a surrogate pair in two. */
export const clipped = (text, length) =>
  text.length > length ? `${text.slice(0, length - 1).replace(/[\ud800-\udbff]$/, "")}…` : text;
