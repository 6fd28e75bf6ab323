import { ApiError } from "./api.js";

/** @import { Event, Profile, Result, TenantApi } from "./api.js" */

/** The attempts to erase the profile that a page showed, and no other. */
export class Erasure {
  #tenant;
  #shown;
  /** @type {string[] | undefined} Read beforehand, since only the first answer names them, and it may be lost. */
  #heldEnds;

  /** @param {TenantApi} tenant @param {Profile} shown */
  constructor(tenant, shown) {
    this.#tenant = tenant;
    this.#shown = shown;
  }

  /** @param {Event} event @returns {Promise<Result>} */
  async send(event) {
    const [identifier = ""] = event.identifiers;
    this.#heldEnds ??= await this.#heldPartnersOf(identifier);
    const [result] = await this.#tenant.send([
      { ...event, if_profile: this.#shown.profile_id, if_version: this.#shown.version },
    ]);
    if (result.status !== "duplicate") {
      return result;
    }
    const left = await this.#tenant.profileIds(this.#heldEnds).catch((error) => {
      throw new ApiError("unavailable", `the erasure is saved, but what it left could not be read: ${error.message}`);
    });
    return { ...result, held_partners: [...left.keys()] };
  }

  /** @param {string} identifier */
  async #heldPartnersOf(identifier) {
    // Not by lookups, since no quota may hold up an erasure.
    const subject = await this.#tenant.subject(identifier).catch(ignoreUnknown);
    const members = new Set(subject?.identifiers);
    return subject?.held.flatMap(({ pair }) => pair).filter((end) => !members.has(end)) ?? [];
  }
}

/** @param {unknown} error */
function ignoreUnknown(error) {
  if (error instanceof ApiError && error.code === "unknown_identifier") {
    return undefined;
  }
  throw error;
}
