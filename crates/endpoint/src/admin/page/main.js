// Asks the endpoint once a second, and draws what it says.

import { drawChart } from "./chart.js";
import { drawGroups } from "./groups.js";
import { drawMesh } from "./mesh.js";
import { drawRelay, drawTroubled } from "./relay.js";
import { clock, count, html, percent, plural, span, update } from "./show.js";

const POLL_GAP_MS = 1000;
const ANSWER_WAIT_MS = 4000;
const HEALTH = { ok: "Healthy", warning: "Warning", critical: "Critical", unknown: "No contact" };

const $ = (selector) => document.querySelector(selector);
const chosenRelay = () => new URLSearchParams(`relay=${location.hash.slice(1)}`).get("relay");
const chosenStream = new URLSearchParams(location.search).get("stream") ?? "main";
let latest = null;

$("#find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = event.target.relay.value
    .trim()
    .toLowerCase()
    .replace(/^(?=\d+$)/, "r");
  event.target.reset();
});
addEventListener("hashchange", refresh);
addEventListener("resize", () => latest && drawFigures(latest));

for (;;) await Promise.all([refresh(), new Promise((resolve) => setTimeout(resolve, POLL_GAP_MS))]);

async function refresh() {
  const chosen = chosenRelay();
  const paths = ["status", "history", "relays", "layout", ...(chosen ? [`relays/${encodeURIComponent(chosen)}`] : [])];
  const own = chosenStream === "main" ? [] : ["status", "history"].map((it) => `streams/${encodeURIComponent(chosenStream)}/${it}`);
  const [[site, mains, survey, layout, dossier], [status = site, history = mains]] = await Promise.all(
    [paths, own].map((list) => Promise.all(list.map(get))),
  );
  if (!site || !mains) {
    const since = latest ? ` What is shown below is from ${clock(latest.status.last_second.unix_s)}.` : "";
    drawMembers({});
    drawAnswers({});
    return drawVerdict("unknown", [`The endpoint does not answer.${since}`]);
  }
  if (chosen !== chosenRelay()) return;
  drawVerdict(site.health, site.health === "ok" ? [allWell(status ?? site)] : site.findings.map((finding) => finding.words));
  drawAnswers(site.answers);
  drawGroups(site.mesh);
  drawMembers(site);
  drawStreams(site);
  // A stream that is not open has no figures.
  $("main").hidden = !status || !history;
  if ($("main").hidden) return;
  const { fleet, disjoint_paths, mesh, labels } = site;
  latest = { status: { ...status, fleet, disjoint_paths, mesh, labels }, history, survey, layout, dossier, chosen };
  drawReaders(status);
  drawFigures(latest);
}

function get(path) {
  return fetch(path, { signal: AbortSignal.timeout(ANSWER_WAIT_MS) })
    .then((response) => (response.ok ? response.json() : null))
    .catch(() => null);
}

function allWell({ last_second: second, routing, state, group }) {
  if (state === "following") return `This member follows. The page of ${group.leader} shows the stream and the mesh.`;
  const flow = second.saved_per_s ? "Messages are being saved as they come." : "Ready, and idle.";
  const routes = Math.min(routing?.copies, routing?.lanes.length);
  return routes > 1 ? `${flow} To outlast losses in the mesh, the data is spread over ${routes} routes.` : flow;
}

function drawVerdict(health, sentences) {
  document.title = `${HEALTH[health]} · Scree`;
  $("#verdict").className = `card ${health}`;
  // A screen reader announces every write, so only a change is written.
  if ($("#health").textContent !== HEALTH[health]) $("#health").textContent = HEALTH[health];
  update(
    $("#findings"),
    sentences.map((words) => html("p", {}, words)),
  );
}

function drawAnswers(answers) {
  for (const card of $("#answers").children) {
    const { is_good: isGood, words } = answers[card.id] ?? { words: "Not known." };
    card.classList.toggle("bad", !isGood);
    update(card.lastChild, [html("span", {}, words)]);
  }
}

function drawMembers({ node, group }) {
  const item = (state, title, words) => html("li", { class: state }, html("b", {}, title), words);
  const member = ({ name, state, lag_messages: lag }) =>
    item(state, name === node ? `${name} (this)` : name, state.replace("_", " ") + (lag ? `, ${count(lag)} behind` : ""));
  const margin = (left) => item(left ? "margin" : "", left || "None", "more may fail");
  update($("#members"), group ? [...group.members.map(member), margin(group.may_fail)] : []);
}

function drawStreams(site) {
  const streams = Object.entries(site.streams ?? {});
  const words = ({ state, window, saved_through: position, last_second: second }) =>
    state
      ? `${window ? "sent" : "received"} here, saved through ${count(position)}, ${count(second.saved_per_s)} a second`
      : "not open";
  const link = (name) => html("a", { href: `?stream=${name}`, "aria-current": name === chosenStream }, name);
  const item = ([name, stream]) => html("li", { class: stream.health }, html("b", {}, link(name)), words(stream));
  $("#streams").hidden = !streams.length;
  update($("#streams ul"), streams.length ? [["main", { ...site, health: site.main_health }], ...streams].map(item) : []);
}

function drawReaders({ readers }) {
  const by = (lagS) => `, by ${lagS < 1 ? "under 1 s" : span(1000 * lagS)}`;
  const words = ({ lag_messages: lag, lag_s: lagS }) =>
    lag ? `${plural(lag, "message")} behind${lagS === null ? "" : by(lagS)}` : "has confirmed all";
  const item = (reader) => html("li", {}, html("b", {}, reader.name ?? "The slowest"), words(reader));
  $("#readers").hidden = !readers.length;
  update($("#readers ul"), readers.map(item));
}

function drawFigures({ status, history, survey, layout, dossier, chosen }) {
  const nowS = status.last_second.unix_s;
  $("#position").textContent = `Saved through position ${count(status.saved_through)}`;
  $("#clock").textContent = clock(nowS);
  document.body.classList.toggle("receiver", !status.window);
  drawCharts(status, history);
  if (!status.window) return;
  // A sender that follows, or has been fenced, knows nothing of the mesh.
  const mesh = survey ?? { relays: [], lanes: [], states: {} };
  drawMesh(mesh, layout ?? { relays: 0, places: {}, labels: {} }, chosen, status);
  if (status.fleet.silent) $("#routes").append(` · ${count(status.fleet.silent)} silent`);
  if (!survey) $("#routes").textContent = status.group ? "Only the leader uses the mesh" : "This sender is not in the mesh";
  if (chosen) drawRelay(chosen, dossier, nowS);
  else drawTroubled(status, mesh, { ...layout?.labels, ...status.labels });
}

function drawCharts({ last_second: second, window, producers }, history) {
  drawChart($("#rate"), history, {
    figure: count(second.saved_per_s),
    note: `messages, from ${plural(producers, "producer")} so far`,
    lines: { side: "accepted_per_s", main: "saved_per_s" },
    least: 10,
    label: new Intl.NumberFormat("en", { notation: "compact" }).format,
  });
  if (!window) return;
  drawChart($("#waits"), history.map(withStall), {
    ...waitWords(withStall({ ...second, oldest_s: window.oldest_s })),
    lines: { side: "wait_p50_ms", main: "wait_p99_ms", stall: "stall_ms" },
    least: 10,
    label: span,
  });
  drawChart($("#window"), history, {
    figure: percent(second.window_share),
    note: window.messages
      ? `${count(window.messages)} unsaved, the oldest for ${span(1000 * window.oldest_s)}`
      : "all is saved",
    lines: { main: "window_share" },
    least: 0.1,
    label: percent,
  });
}

// In a stall no wait ends, and the age of the oldest message is all there is to show.
function withStall(second) {
  return { ...second, stall_ms: second.wait_p99_ms === null && second.oldest_s > 1 ? 1000 * second.oldest_s : null };
}

function waitWords({ wait_p50_ms: median, wait_p99_ms: p99, stall_ms: stall }) {
  if (p99 !== null) return { figure: span(p99), note: `median ${span(median)}` };
  return { figure: stall ? `over ${span(stall)}` : "–", note: "nothing saved in the last second" };
}
