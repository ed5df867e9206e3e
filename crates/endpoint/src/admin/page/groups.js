// The providers and the regions, the worst first.

import { STATES, count, html, percent, row, symbol, update } from "./show.js";

const TALLIED = ["up", "degraded", "down", "convicted"];

export function drawGroups(mesh) {
  const kinds = Object.entries({ Provider: mesh?.providers, Region: mesh?.regions }).filter(([, rows]) => rows?.length);
  document.querySelector("#groups").hidden = !kinds.length;
  update(document.querySelector("#groups"), kinds.map(table));
}

function table([kind, groups]) {
  const head = row("th", kind, "State", ...TALLIED.map((state) => STATES[state].name), "Checks lost or late");
  const rows = groups.map(({ name, state, relays, checks, failed_checks: failed }) => {
    const tally = TALLIED.map((it) => (relays[it] ? count(relays[it]) : "–"));
    const share = checks ? `${percent(failed / checks)} of ${count(checks)}` : "–";
    const line = row("td", html("bdi", {}, name), html("span", {}, symbol(state), STATES[state].name), ...tally, share);
    line.className = state;
    return line;
  });
  return html("div", { class: "card" }, html("table", { "aria-label": `${kind}s` }, head, ...rows));
}
