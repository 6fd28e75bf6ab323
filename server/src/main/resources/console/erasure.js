import { ApiError } from "./api.js";

/** @import { Event, Profile, Result, TenantApi } from "./api.js" */

/** @typedef {{members: string[], heldEnds: string[]}} Before */

const PERSONAL = /^(?:login|email|email_sha256):/;

/** The attempts to erase the profile that a page showed, and no other. */
export class Erasure {
  #tenant;
  #shown;
  /** @type {Before | undefined} Read beforehand, since only the first answer names held ends, and it may be lost. */
  #before;

  /** @param {TenantApi} tenant @param {Profile} shown */
  constructor(tenant, shown) {
    this.#tenant = tenant;
    this.#shown = shown;
  }

  /** @param {Event} event @returns {Promise<Result>} */
  async send(event) {
    const [identifier = ""] = event.identifiers;
    this.#before ??= await this.#read(identifier);
    const [answer] = await this.#tenant.send([
      { ...event, if_profile: this.#shown.profile_id, if_version: this.#shown.version },
    ]);
    const suppressed = event.suppress
      ? [...new Set([identifier, ...this.#before.members.filter((member) => PERSONAL.test(member))])]
      : [];
    const result = { ...answer, suppressed };
    if (result.status !== "duplicate") {
      return result;
    }
    const left = await this.#tenant.profileIds(this.#before.heldEnds).catch((error) => {
      throw new ApiError("unavailable", `the erasure is saved, but what it left could not be read: ${error.message}`);
    });
    return { ...result, held_partners: [...left.keys()] };
  }

  /** @param {string} identifier @returns {Promise<Before>} */
  async #read(identifier) {
    // Not by lookups, since no quota may hold up an erasure.
    const subject = await this.#tenant.subject(identifier).catch(ignoreUnknown);
    const members = new Set(subject?.identifiers);
    const heldEnds = subject?.held.flatMap(({ pair }) => pair).filter((end) => !members.has(end)) ?? [];
    return { members: [...members], heldEnds };
  }
}

/** @param {unknown} error */
function ignoreUnknown(error) {
  if (error instanceof ApiError && error.code === "unknown_identifier") {
    return undefined;
  }
  throw error;
}
