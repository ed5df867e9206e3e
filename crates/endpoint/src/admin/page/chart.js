// One figure, and its recent past.

import { span, svg } from "./show.js";

const MARGIN = { left: 50, right: 4, top: 12, bottom: 20 };
// The time axis takes the first of these that holds the whole history.
const SPANS_S = [30, 60, 90, 120, 180, 300];

// `lines` maps a class to the field that it plots. The scale never falls below `least`, so that noise looks small.
export function drawChart(card, history, { figure, note, lines, least, label }) {
  card.querySelector("b").textContent = figure;
  card.querySelector("p span").textContent = note;

  const plot = card.querySelector("svg");
  const [right, bottom] = [plot.clientWidth - MARGIN.right, plot.clientHeight - MARGIN.bottom];
  const spanS = SPANS_S.find((seconds) => history.length <= seconds) ?? SPANS_S.at(-1);
  const values = Object.values(lines).flatMap((field) => history.map((second) => second[field] ?? 0));
  const top = roundUp(Math.max(least, ...values));
  const x = (ageS) => right - ((right - MARGIN.left) * ageS) / spanS;
  const y = (value) => bottom - ((bottom - MARGIN.top) * value) / top;

  const levels = [0, top / 2, top].flatMap((value) => [
    svg("line", { x1: MARGIN.left, x2: right, y1: y(value), y2: y(value) }),
    svg("text", { x: MARGIN.left - 7, y: y(value) + 4, "text-anchor": "end" }, value ? label(value) : "0"),
  ]);
  const times = [
    svg("text", { x: x(spanS), y: bottom + 15 }, `${span(1000 * spanS)} ago`),
    svg("text", { x: x(0), y: bottom + 15, "text-anchor": "end" }, "now"),
  ];
  const paths = Object.entries(lines).map(([name, field]) => {
    const points = history.map(
      (second, i) => second[field] !== null && `${x(history.length - 1 - i)} ${y(second[field])}`,
    );
    return svg("path", { class: name, d: trace(points) });
  });
  plot.replaceChildren(...levels, ...times, ...paths);
}

// A missing point breaks the line, and a lone one shows as a dot.
function trace(points) {
  return points.map((point, i) => (!point ? "" : points[i - 1] ? `L${point}` : `M${point}h0`)).join("");
}

function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 5, 6, 8, 10].find((step) => step * unit >= value);
}
