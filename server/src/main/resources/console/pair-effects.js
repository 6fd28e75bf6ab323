// What an action on a pair would do now, which the pair alone does not show.

import { html } from "./dom.js";
import { extentOf, ignoreUnknown } from "./erasure.js";
import { identifierLabel } from "./view.js";

/** @import { TenantApi } from "./api.js" */

/** Whom a release would merge. @param {TenantApi} tenant @param {string[]} pair */
export async function extentOfRelease(tenant, pair) {
  const profiles = await Promise.all(pair.map((end) => tenant.links(end).catch(ignoreUnknown)));
  if (profiles[0]?.profile_id === profiles[1]?.profile_id) {
    return [];
  }
  const sides = ["The profile of the first", "That of the second"];
  return profiles.map((profile, side) => profile && extentOf(profile, pair.slice(side, side + 1), sides[side]));
}

/** An alias leaves on a retraction with any member of its profile. @param {TenantApi} tenant @param {string[]} pair */
export async function extentOfRetraction(tenant, [first = "", second = ""]) {
  const { alias_types: types = [] } = await tenant.summary();
  const alias = [first, second].find((end) => types.includes(typeOf(end)));
  if (!alias || !(await tenant.explain(first, second)).path) {
    return [];
  }
  return [html("p", {}, "The alias ", identifierLabel(alias), " will leave its profile, whatever else links it.")];
}

/**
 * The time raised past the horizons of the pair's types, since an end with an older one would be left out as expired.
 * @param {TenantApi} tenant
 * @param {string[]} pair
 * @param {number} ts
 */
export async function pastHorizons(tenant, pair, ts) {
  const { horizons } = await tenant.summary();
  return Math.max(ts, ...pair.map((end) => (horizons[typeOf(end)] ?? -1) + 1));
}

/** @param {string} identifier */
function typeOf(identifier) {
  return identifier.slice(0, identifier.indexOf(":"));
}
