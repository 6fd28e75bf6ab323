import { ApiError } from "./api.js";
import { html } from "./dom.js";
import { count, number } from "./text.js";
import { identifierLabel } from "./view.js";

/** @import { Event, LinkedProfile, Profile, Result, TenantApi } from "./api.js" */

/** @typedef {{members: string[], heldEnds: string[]}} Before */

const PERSONAL = /^(?:login|email|email_sha256):/;

const MOST_NAMED = 12;

/** Who is in a profile, for the question before an action. @param {LinkedProfile} shown @param {string[]} named */
export function extentOf({ size, links, truncated }, named, whose = "The profile") {
  const members = [...new Set([...named, ...links.flatMap(({ pair }) => pair)])];
  const logins = members.filter((member) => member.startsWith("login:"));
  const emails = members.filter((member) => PERSONAL.test(member) && !member.startsWith("login:"));
  const personal = [...logins, ...emails];
  const among = `${truncated ? "at least " : ""}${count(logins.length, "login")} and ${count(emails.length, "email")}`;
  return html(
    "div",
    { class: "extent" },
    html("p", {}, `${whose} has ${count(size, "identifier")}, with ${among}.`),
    ...personal.slice(0, MOST_NAMED).map((member) => html("p", {}, identifierLabel(member, 64))),
    personal.length > MOST_NAMED && html("p", {}, `And ${number(personal.length - MOST_NAMED)} more.`),
  );
}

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
export function ignoreUnknown(error) {
  if (error instanceof ApiError && error.code === "unknown_identifier") {
    return undefined;
  }
  throw error;
}
