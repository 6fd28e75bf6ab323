import { ApiError } from "./api.js";

/** @import { Event, Profile, Result, TenantApi } from "./api.js" */

/** The attempts to erase the profile that a page showed, and no other. */
export class Erasure {
  #tenant;
  #shown;
  /** @type {string[] | undefined} Read beforehand, since only the first answer names them, and it may be lost. */
  #heldEnds;
  #wasSentUnchecked = false;

  /** @param {TenantApi} tenant @param {Profile} shown */
  constructor(tenant, shown) {
    this.#tenant = tenant;
    this.#shown = shown;
  }

  /** @param {Event} event @returns {Promise<Result>} */
  async send(event) {
    const [identifier = ""] = event.identifiers;
    this.#heldEnds ??= await this.#heldPartnersOf(identifier);
    const [checked] = await this.#tenant.send([
      { ...event, if_profile: this.#shown.profile_id, if_version: this.#shown.version },
    ]);
    const result = checked.reason === "unknown_field" ? await this.#checkAndSend(event, identifier) : checked;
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

  /**
   * Until its upgrade is finalized, a cluster cannot make the check itself.
   * @param {Event} event
   * @param {string} identifier
   * @returns {Promise<Result>}
   */
  async #checkAndSend(event, identifier) {
    const now = await this.#tenant.resolve(identifier).catch(ignoreUnknown);
    if (now?.profile_id === this.#shown.profile_id && now.version === this.#shown.version) {
      this.#wasSentUnchecked = true;
    } else if (!this.#wasSentUnchecked) {
      return { status: "refused", reason: "profile_changed" };
    } else if (now) {
      throw new ApiError("profile_changed", "nothing was sent this time");
    }
    return (await this.#tenant.send([event]))[0];
  }
}

/** @param {unknown} error */
function ignoreUnknown(error) {
  if (error instanceof ApiError && error.code === "unknown_identifier") {
    return undefined;
  }
  throw error;
}
