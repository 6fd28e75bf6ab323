import { ApiError } from "./api.js";

/**
 * @import { TenantApi } from "./api.js"
 * @typedef {{identifier: string, others: string[], redirectedFrom?: string}} Found
 */

const PROFILE_ID = /^p[0-9a-f]{16}$/;
const EMAIL = /[^\s<>()[\]",;:'][^\s<>()[\]",;:]*@[\p{L}\p{N}-]+(?:\.[\p{L}\p{N}-]+)+/gu;
/** The whole text, but for a label. Digits in a sentence are as likely an order's number. */
const PHONE = /^(?:\p{L}+[.:]\s*)?(\(?\+?(?:[\s().\p{Pd}/]*\d){7,15})\.?$/u;
const MOST_EMAILS = 5;

/**
 * Finds what was typed or pasted, as the tenant spells it. `others` are further readings that the tenant knows too.
 * @param {TenantApi} tenant
 * @param {string} typed
 * @returns {Promise<Found>}
 */
export async function search(tenant, typed) {
  if (PROFILE_ID.test(typed)) {
    const profile = await tenant.profile(typed);
    return { identifier: profile.identifiers[0], others: [], redirectedFrom: profile.redirected_from };
  }
  const tried = readings(typed);
  const answers = await Promise.all(tried.map((reading) => tenant.spelling(reading).catch(keepIfInvalid)));
  const [identifier, ...others] = new Set(answers.filter((answer) => typeof answer === "string"));
  if (identifier !== undefined) {
    return { identifier, others };
  }
  const unknown = tried.filter((_, index) => answers[index] === undefined);
  if (unknown.length === 0) {
    throw answers.at(-1);
  }
  const invalid = answers.flatMap((answer) => (answer instanceof ApiError ? [` Not valid: ${answer.message}`] : []));
  throw new ApiError("unknown_identifier", `looked for ${unknown.join(", ")}.${invalid.join("")}`);
}

/** The identifiers that a text may stand for, the most literal first. @param {string} typed */
function readings(typed) {
  const text = typed.replace(/\p{Cf}/gu, "").trim();
  const emails = (text.match(EMAIL) ?? []).slice(0, MOST_EMAILS).map((email) => `email:${email}`);
  const phone = PHONE.exec(text)?.[1]?.replace(/\p{Pd}/gu, "-");
  const contacts = phone ? [`phone:${phone}`] : emails;
  if (typed.includes(":")) {
    // Under any other type, a number or an address is that type's own value.
    const isOtherType = /^(?!(?:e-?mail|mailto|from|to|phone|tel|mobile):)\w+:/i.test(text);
    return [...new Set([typed, ...(isOtherType ? [] : contacts)])];
  }
  const ids = ["login", "device", "cookie"].map((type) => `${type}:${text}`);
  return contacts.length > 0 && /[\s<(+]/.test(text) ? contacts : [...contacts, ...ids];
}

/** @param {unknown} error */
function keepIfInvalid(error) {
  if (error instanceof ApiError && error.code === "malformed") {
    return error;
  }
  throw error;
}
