import type { Event, Result } from "../api.js";
import { kindOf, normalise } from "../identifiers.js";
import { PLACEHOLDER } from "../record/traffic.js";
import type { Findings } from "./findings.js";
import { keyOf, type Past } from "./past.js";
import { BROWSER, rankOf, strongest } from "./ranks.js";

/** An identifier remembers so many earlier holders, and takes any before them for gone. */
const HOLDERS_MAX = 4;

/** A stamp is the ID at the link's position, and never that of a later holder. */
export function judgeStamp(found: Findings, past: Past, link: Event, result: Result): void {
  const { position = 0, profile_id: id, profile_of: of, version } = result;
  const wanted = subjectOf(link);
  const evidence = () => ({ link, result, wanted });
  const own = past.profileOf(wanted, position) ?? "";
  const mates = past.membersOf(own, position).filter((member) => keyOf(member) !== keyOf(wanted));
  const least = Math.min(rankOf(wanted), BROWSER - 1);
  const isWithAnother = rankOf(wanted) > 0 && mates.some((mate) => rankOf(mate) <= least);
  const staying = new Set([wanted, ...mates].map(keyOf));
  const hasGone = (member: string) => !staying.has(keyOf(member));
  const ts = link.ts ?? 0;

  if (id === null) {
    const since = past.hasNewTime(link, position) ? 0 : ts;
    const earlier = past.formerProfiles(wanted, position).filter(({ end }) => past.latestTime(end) >= since);
    const hasLeftAnybody = earlier.length >= HOLDERS_MAX || earlier.some(({ members }) => members().some(hasGone));
    const isContradicted = past.latestTime(position - 1) >= since && validOf(link).some(hasGone);
    // The last release kept no holders, and an upgraded tenant's links are all dated before the upgrade.
    const hasPassedOn = rankOf(wanted) > 0 && mates.length > 0 && (hasLeftAnybody || isContradicted || past.isUpgraded);
    found.require("null stamp", of === wanted && hasPassedOn, evidence);
    return;
  }
  found.require("stamp", of === wanted && id === own && version === past.versionOf(own, position), evidence);
  const hasLeftAPerson = () =>
    past
      .formerProfiles(wanted, position)
      .filter(({ end }) => end > past.upgradedAt && past.lastSeen(wanted, end - 1).least >= Math.max(ts, 1))
      .some(({ members }) => ownersAmong(members()).every(hasGone) && ownersAmong(members()).length > 0);
  found.require("later holder", !(isWithAnother && hasLeftAPerson()), evidence);
}

function validOf(link: Event): string[] {
  return link.identifiers.filter((identifier) => identifier !== PLACEHOLDER);
}

function subjectOf(link: Event): string {
  const valid = validOf(link);
  const isEmail = (identifier: string) => kindOf(normalise(identifier)) === "email";
  return strongest([...valid.filter(isEmail), ...valid]) ?? "";
}

/** The owner is one of these. A profile of only browsers is nobody's. */
function ownersAmong(members: string[]): string[] {
  const best = Math.min(...members.map(rankOf));
  return members.filter((member) => best < BROWSER && rankOf(member) === best);
}
