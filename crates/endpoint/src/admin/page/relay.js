// The side panel: one relay in full, or else the relays most worth a look.

import { STATES, count, date, html, nameOf, plural, row, span, symbol, update } from "./show.js";

const SUSPECTS_MAX = 12;
const MEANINGS = {
  up: "It answered when it was last tried. That does not show that it is honest.",
  degraded: "More is lost or late on its links than elsewhere. Its neighbours could be the cause.",
  down: "It, or all that was tried of its provider or region, does not answer. Its neighbours could be the cause.",
  convicted: "Its key has signed what no honest relay would. The key may have been stolen.",
  unknown: "No check has got to it lately.",
};
const COUNTS = {
  delivered: "Packets delivered",
  lost: "Lost with no reason given",
  excused: "Lost on a link to it",
};

const panel = document.querySelector("#relay");
const badge = (state) => html("span", {}, symbol(state), STATES[state].name);
const closer = () => html("a", { href: "#" }, "Close");
const hint = (text) => html("p", { class: "quiet" }, text);

function oneOf(set, labels) {
  const links = set.flatMap((relay) => [" ", html("a", { href: `#${relay}` }, nameOf(relay, labels))]);
  return html("p", { class: "one-of" }, "One of these is suspected of dropping packets, or of lying about that:", ...links);
}

export function drawTroubled({ mesh }, survey, labels) {
  const { degraded = 0, down = 0, convicted = 0 } = mesh?.relays ?? {};
  const rows = (mesh?.troubled ?? []).slice(0, SUSPECTS_MAX).map(({ relay, state }) => {
    const link = html("a", { href: `#${relay}` }, nameOf(relay, labels));
    return row("td", link, html("bdi", {}, labels[relay]?.provider ?? ""), badge(state));
  });
  const table = html("table", {}, row("th", "Relay", "Provider", "State"), ...rows);
  const more = degraded + down + convicted - rows.length;
  const rest = more ? `And ${count(more)} more. ` : "";
  const list = rows.length ? table : html("p", {}, "None is degraded, down or convicted.");
  const sets = new Map(survey.relays.map(({ suspected_set: set }) => [set.join(), set]));
  const shownSets = [...sets.values()].filter((set) => set.length).slice(0, SUSPECTS_MAX);
  update(panel, [...shownSets.map((set) => oneOf(set, labels)), list, hint(`${rest}Pick any relay on the map for its counts and evidence.`)]);
}

export function drawRelay(name, dossier, nowS) {
  if (!dossier) return update(panel, [html("h3", {}, name, closer()), hint("The sender knows nothing of this relay.")]);
  const { label } = dossier;
  const earlier = dossier.exclusions - dossier.offences.length;
  update(panel, [
    html("h3", {}, label?.name ?? name, badge(dossier.state), closer()),
    ...(label ? [hint([dossier.relay, label.region, label.provider].filter(Boolean).join(" · "))] : []),
    html("p", {}, MEANINGS[dossier.state]),
    ...dossier.offences.map((offence) => describe(offence, nowS)),
    ...(earlier ? [hint(`And ${plural(earlier, "earlier exclusion")}.`)] : []),
    html("h2", {}, `The router's view${dossier.standing ? `: ${dossier.standing.replace("_", " ")}` : ""}`),
    hint(dossier.reason),
    ...(dossier.suspected_set?.length ? [oneOf(dossier.suspected_set, {})] : []),
    html("table", {}, ...(dossier.standing ? counts(dossier) : []), ...contact(dossier, nowS)),
  ]);
}

function counts(dossier) {
  const rows = Object.entries(COUNTS).map(([field, label]) => row("td", label, count(dossier[field])));
  const fading = { "Drops that point to it, which fade": dossier.drops, "Strikes, which fade": dossier.strikes };
  return [...rows, ...Object.entries(fading).map(([label, value]) => row("td", label, value.toFixed(1)))];
}

function contact({ last_contact_unix_ms: heardMs, silent, own_word: word }, nowS) {
  const age = heardMs ? `${span(1000 * Math.max(1, Math.round(nowS - heardMs / 1000)))} ago` : "none yet";
  const last = row("td", "Last roll call answered", silent ? `${age}, silent` : age);
  if (!word) return [last];
  const words = { Version: word.version.join("."), Serial: word.serial, "Links up": `${word.links_up} of ${word.links}` };
  return [last, ...Object.entries(words).map(([what, value]) => row("td", `${what}, by its own word`, value))];
}

function describe({ relay, since, until, evidence, words }, nowS) {
  const file = `${relay}-${evidence.split("/").at(-1)}.evidence`;
  const term = `${date(since)}, for ${span(1000 * (until - since))}${until > nowS ? "" : " (served)"}`;
  const download = html("a", { href: `.${evidence}`, download: file }, "Download the evidence");
  return html("div", { class: "offence" }, hint(term), html("p", {}, words), download);
}
