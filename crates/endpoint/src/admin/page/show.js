// Turns values into text, and text into elements.

export const count = (value) => Math.round(value).toLocaleString("en");
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
export const percent = (share) => `${+(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
export const clock = (unixS) => `${new Date(1000 * unixS).toISOString().slice(11, 19)} UTC`;
export const date = (unixS) => `${new Date(1000 * unixS).toISOString().slice(0, 10)} ${clock(unixS)}`;

export const nameOf = (relay, labels) => labels[relay]?.name ?? relay;

export function span(ms) {
  if (ms < 1000) return `${+ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120_000) return `${+(ms / 1000).toFixed(ms < 10_000 ? 1 : 0)} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

const circle = (r) => `M${-r} 0a${r} ${r} 0 1 0 ${2 * r} 0a${r} ${r} 0 1 0 ${-2 * r} 0`;

// Shapes are drawn for a cell of this size, centred on the origin.
export const CELL = 16;
export const STATES = {
  up: { name: "up", shape: circle(3) },
  degraded: { name: "degraded", shape: "M0 -4.2L4.2 3.2L-4.2 3.2Z" },
  down: { name: "down", shape: "M-3.4 -3.4H3.4V3.4H-3.4Z" },
  convicted: { name: "convicted", shape: "M-3.2 -3.2L3.2 3.2M-3.2 3.2L3.2 -3.2" },
  unknown: { name: "not known", shape: circle(1.3) },
};

export function symbol(state) {
  const mark = svg("path", { class: `mark ${state}`, d: STATES[state].shape });
  return svg("svg", { class: "symbol", viewBox: `${-CELL / 2} ${-CELL / 2} ${CELL} ${CELL}` }, mark);
}

// Strings become text nodes, so nothing that a producer or a relay says can become markup.
export const html = (tag, ...content) => fill(document.createElement(tag), ...content);
export const svg = (tag, ...content) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), ...content);

export const row = (tag, ...cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));

export function fill(element, attributes = {}, ...children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

// Leaves alone what has not changed, so that a click or a selection outlasts the refresh.
export function update(parent, children) {
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}
