// The relays, in blocks by how far along they lie from the sender to the receiver.
//
// Links are left out, but for those in use: a mesh of 600 relays has ten thousand. A relay keeps its spot for as long
// as the same relays are shown, so that the eye can follow it.

import { CELL, STATES, count, fill, html, nameOf, plural, span, svg, symbol, update } from "./show.js";

const PITCH_MAX = 40;
const PITCH_MIN = 4;
// Between blocks, in cells.
const GAP = 1.25;
const ENDPOINT_ROOM = 78;
const LABEL_ROOM = 14;

const map = document.querySelector("#map");
const [relayLayer, laneLayer, nameLayer] = [svg("g"), svg("g"), svg("g")];
map.append(relayLayer, laneLayer, nameLayer);
let drawn = { key: null, spots: new Map() };

export function drawMesh(survey, layout, chosen, { disjoint_paths: paths, mesh }) {
  const [width, height] = [map.clientWidth, map.clientHeight];
  const key = JSON.stringify([width, height, layout]);
  if (key !== drawn.key) drawn = { key, labels: layout.labels, ...arrange(layout, width, height) };

  for (const [relay, state] of Object.entries(survey.states)) restyle(relay, state, relay === chosen);
  drawLanes(survey.lanes, width, height);
  drawLegend(mesh?.relays ?? {});

  const part = survey.relays.length < layout.relays ? `${count(survey.relays.length)} of ` : "";
  const copies = survey.copies === 1 ? "1 copy" : `${survey.copies} copies`;
  const shards = `any ${survey.shards_needed} of ${survey.copies} shards suffice`;
  const code = survey.shards_needed > 1 ? shards : `${copies} of each packet`;
  const routes = `${plural(survey.lanes.length, "route")} · ${code} · round trip ${span(survey.rtt_ms)}`;
  const spares = paths ? `${paths.count === paths.count_max ? "at least " : ""}${plural(paths.count, "disjoint path")} · ` : "";
  document.querySelector("#routes").textContent =
    `${part}${plural(layout.relays, "relay")} · ${spares}${survey.lanes.length ? routes : "no route, searching"}`;
}

function arrange({ places, labels }, width, height) {
  const byPlace = Map.groupBy(Object.keys(places), (name) => places[name] ?? Infinity);
  const blocks = [...byPlace].sort(([one], [other]) => one - other).map(([, names]) => names);
  const room = width - 2 * ENDPOINT_ROOM;
  const { pitch, rows } = largestFit(blocks, room, height - 2 * LABEL_ROOM);
  const gap = (room - pitch * columnsOfAll(blocks, rows)) / (blocks.length + 1);

  const spots = new Map();
  let left = ENDPOINT_ROOM + gap;
  for (const names of blocks) {
    const columns = Math.ceil(names.length / rows);
    const top = (height - pitch * Math.ceil(names.length / columns)) / 2;
    names.forEach((name, i) => {
      const [x, y] = [left + pitch * ((i % columns) + 0.5), top + pitch * (Math.floor(i / columns) + 0.5)];
      spots.set(name, { x, y, link: makeLink(name, nameOf(name, labels), x, y, pitch) });
    });
    left += pitch * columns + gap;
  }
  relayLayer.replaceChildren(...[...spots.values()].map((spot) => spot.link));
  return { spots, pitch };
}

const columnsOfAll = (blocks, rows) => blocks.reduce((sum, names) => sum + Math.ceil(names.length / rows), 0);

function largestFit(blocks, width, height) {
  for (let pitch = PITCH_MAX; ; pitch -= 0.5) {
    const rows = Math.max(1, Math.floor(height / pitch));
    const cells = columnsOfAll(blocks, rows) + GAP * (blocks.length + 1);
    if (cells * pitch <= width || pitch <= PITCH_MIN) return { pitch, rows };
  }
}

function makeLink(name, title, x, y, pitch) {
  const cell = svg("rect", { x: -CELL / 2, y: -CELL / 2, width: CELL, height: CELL, rx: CELL / 2 });
  const transform = `translate(${x} ${y}) scale(${pitch / CELL})`;
  // The search box serves the keyboard, which would otherwise have hundreds of stops here.
  return svg("a", { href: `#${name}`, transform, tabindex: -1 }, svg("title", {}, title), cell, svg("path"));
}

function restyle(relay, state, isChosen) {
  const link = drawn.spots.get(relay)?.link;
  if (!link) return;
  link.classList.toggle("chosen", isChosen);
  fill(link.lastChild, { class: `mark ${state}`, d: STATES[state].shape });
}

function drawLanes(lanes, width, height) {
  const [sender, receiver] = [ENDPOINT_ROOM / 2, width - ENDPOINT_ROOM / 2].map((x) => ({ x, y: height / 2 }));
  const stops = (lane) => lane.map((name) => drawn.spots.get(name)).filter(Boolean);
  laneLayer.replaceChildren(
    ...lanes.map((lane) => svg("path", { class: "lane", d: curve([sender, ...stops(lane), receiver]) })),
  );

  const label = (text, { x, y }, rise) => svg("text", { class: "name", x, y: y - rise }, text);
  const endpoints = Object.entries({ sender, receiver }).flatMap(([name, spot]) => [
    svg("rect", { class: "endpoint", x: spot.x - 10, y: spot.y - 10, width: 20, height: 20, rx: 5 }),
    label(name, spot, 19),
  ]);
  const best = (lanes[0] ?? []).filter((name) => drawn.spots.has(name));
  nameLayer.replaceChildren(
    ...endpoints,
    ...best.map((name) => label(nameOf(name, drawn.labels), drawn.spots.get(name), drawn.pitch / 3 + 5)),
  );
}

function curve([first, ...rest]) {
  const steps = rest.map((to, i) => {
    const from = rest[i - 1] ?? first;
    const middle = (from.x + to.x) / 2;
    return `C${middle} ${from.y} ${middle} ${to.y} ${to.x} ${to.y}`;
  });
  return `M${first.x} ${first.y}${steps.join("")}`;
}

function drawLegend(tally) {
  const entry = ([state, { name }]) => html("li", {}, symbol(state), html("b", {}, count(tally[state] ?? 0)), name);
  update(document.querySelector("#legend"), Object.entries(STATES).map(entry));
}
