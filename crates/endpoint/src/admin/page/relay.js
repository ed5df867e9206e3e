// The side panel: one relay in full, or else the relays most worth a look.

import { STANDINGS, count, date, html, nameOf, plural, span, standingOf, symbol, update } from "./show.js";

const SUSPECTS_MAX = 12;
const COUNTS = {
  delivered: "Packets delivered",
  lost: "Lost with no reason given",
  excused: "Lost on a link to it",
};

const panel = document.querySelector("#relay");
const row = (tag, ...cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
const badge = (standing) => html("span", {}, symbol(standing), STANDINGS[standing].name);
const closer = () => html("a", { href: "#" }, "Close");
const hint = (text) => html("p", { class: "quiet" }, text);

function oneOf(set, labels) {
  const links = set.flatMap((relay) => [" ", html("a", { href: `#${relay}` }, nameOf(relay, labels))]);
  return html("p", { class: "one-of" }, "One of these is suspected of dropping packets, or of lying about that:", ...links);
}

export function drawSuspects(survey, labels) {
  const isConvicted = ({ standing }) => standing === "excluded" || standing === "on_parole";
  const suspects = survey.relays.filter((relay) => isConvicted(relay) || relay.standing === "avoided");
  const rank = (it) => 2 * isConvicted(it) + it.suspected;
  suspects.sort((one, other) => rank(other) - rank(one) || other.strikes - one.strikes);
  const rows = suspects.slice(0, SUSPECTS_MAX).map((it) => {
    const link = html("a", { href: `#${it.relay}` }, nameOf(it.relay, labels));
    return row("td", link, badge(standingOf(it)), count(it.lost), it.strikes.toFixed(1));
  });
  const table = html("table", {}, row("th", "Relay", "Standing", "Lost", "Strikes"), ...rows);
  const rest = suspects.length > rows.length ? `And ${count(suspects.length - rows.length)} more. ` : "";
  const list = rows.length ? table : html("p", {}, "None is avoided or excluded.");
  const sets = new Map(survey.relays.map(({ suspected_set: set }) => [set.join(), set]));
  const shownSets = [...sets.values()].filter((set) => set.length).slice(0, SUSPECTS_MAX);
  update(panel, [...shownSets.map((set) => oneOf(set, labels)), list, hint(`${rest}Pick any relay on the map for its counts and evidence.`)]);
}

export function drawRelay(name, dossier, nowS) {
  if (!dossier) return update(panel, [html("h3", {}, name, closer()), hint("The sender knows nothing of this relay.")]);
  const { label } = dossier;
  const earlier = dossier.exclusions - dossier.offences.length;
  update(panel, [
    html("h3", {}, label?.name ?? name, dossier.standing ? badge(standingOf(dossier)) : "", closer()),
    ...(label ? [hint([dossier.relay, label.region, label.provider].filter(Boolean).join(" · "))] : []),
    html("p", {}, dossier.reason),
    ...(dossier.suspected_set?.length ? [oneOf(dossier.suspected_set, {})] : []),
    html("table", {}, ...(dossier.standing ? counts(dossier) : []), ...contact(dossier, nowS)),
    ...dossier.offences.map((offence) => describe(offence, nowS)),
    ...(earlier ? [hint(`And ${plural(earlier, "earlier exclusion")}.`)] : []),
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
