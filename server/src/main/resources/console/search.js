import { ApiError } from "./api.js";
import { trimmed } from "./text.js";

/**
 * @import { TenantApi } from "./api.js"
 * @typedef {{identifier: string, others: string[], redirectedFrom?: string, lacksTypes?: boolean}} Found
 */

const PROFILE_ID = /^p[0-9a-f]{16}$/;
const EMAIL = /[^\s<>()[\]",;:'\p{Pi}\p{Pf}„‚][^\s<>()[\]",;:“”„«»]*@[\p{L}\p{M}\p{N}_-]+(?:\.[\p{L}\p{M}\p{N}_-]+)+/gu;
/** Japanese and Chinese put no space around an address. The end of a name in Latin letters is somebody else's. */
const ASCII_EMAIL =
  /(?<![\w.%+\p{sc=Latin}\p{M}-]|[\d\p{sc=Latin}]['‘’ʼ´`])[\w.%+-]{1,64}@[a-z\d-]+(?:\.[a-z\d-]+)+/giu;
const CURLY_APOSTROPHE = /(?<=\p{L})[‘’ʼ´](?=\p{L})/gu;
const SHA_256 = /\b[\da-f]{64}\b/i;
/** The whole text, but for a label. Digits in a sentence are as likely an order's number. */
const PHONE = /^(?:\p{L}+[.:]\s*)?(\(?\+?(?:[\s().\p{Pd}/]*\d){7,15})\.?$/u;
const CONTACT_LABEL = /^(?:e-?mail|mailto|from|to|phone|tel|mobile)\s*:/i;
/** Every character of it may belong to the address. */
const EXACT_EMAIL = /^email\s*:\s*[^\s\p{Cf}<>@:]+@[\p{L}\p{M}\p{N}_.-]*[\p{L}\p{M}\p{N}]$/iu;
const ID_TYPES = ["login", "device", "cookie"];
const CONTACT_TYPE = /^(?:email|phone)(?:_sha256)?$/;
const MOST_EMAILS = 5;

/** The likeliest reading of a text is unknown, though others may be known. */
export class NotFound extends ApiError {
  /** @param {string} message @param {string[]} suggestions */
  constructor(message, suggestions) {
    super("unknown_identifier", message);
    this.suggestions = suggestions;
  }
}

/**
 * Finds the likeliest reading of what was typed or pasted, as the tenant spells it. `others` are further readings that
 * the tenant knows too. None of those takes its place, or a text would lead to a stranger once its person is erased.
 * @param {TenantApi} tenant
 * @param {string} typed
 * @returns {Promise<Found>}
 */
export async function search(tenant, typed) {
  if (PROFILE_ID.test(typed)) {
    const profile = await tenant.profile(typed);
    return { identifier: profile.identifiers[0], others: [], redirectedFrom: profile.redirected_from };
  }
  const { tried, answers, known, lacksTypes } = await lookUp(tenant, typed);
  const likeliest = answers.findIndex((answer) => !(answer instanceof ApiError));
  const identifier = answers[likeliest];
  if (typeof identifier === "string") {
    return { identifier, others: known.filter((other) => other !== identifier), lacksTypes };
  }
  const guessed = await Promise.all(guesses(typed).map((guess) => tenant.spelling(guess).catch(keepIfInvalid)));
  const suggestions = [...new Set([...known, ...guessed.filter((answer) => typeof answer === "string")])];
  if (likeliest < 0 && suggestions.length === 0) {
    throw answers.at(-1);
  }
  const unknown = tried.filter((_, index) => answers[index] === undefined);
  const invalid = answers.flatMap((answer) => (answer instanceof ApiError ? [` Not valid: ${answer.message}`] : []));
  throw new NotFound(`looked for ${unknown.join(", ") || typed}.${invalid.join("")}`, suggestions);
}

/** Readings that are too loose to act on, and are only ever offered. @param {string} typed */
function guesses(typed) {
  const text = withoutInvisibles(typed).replace(CURLY_APOSTROPHE, "'");
  const emails = [...text.split("|").flatMap((part) => part.match(EMAIL) ?? []), ...(text.match(ASCII_EMAIL) ?? [])];
  const hash = SHA_256.exec(text)?.[0];
  return [
    ...[...new Set(emails)].slice(0, MOST_EMAILS).map((email) => `email:${email}`),
    ...(hash ? [`email_sha256:${hash}`, `phone_sha256:${hash}`] : []),
  ];
}

/**
 * The one identifier that a text stands for, whether or not it has been seen.
 * @param {TenantApi} tenant
 * @param {string} typed
 */
export async function oneIdentifier(tenant, typed) {
  const { tried, answers, known } = await lookUp(tenant, typed);
  const literal = answers[tried.indexOf(typed)];
  if (typeof literal === "string") {
    return literal;
  }
  const contacts = contactsIn(typed);
  const isWhole = typed.includes(":") && (!CONTACT_LABEL.test(typed) || /^(?:email|phone):/i.test(typed));
  const unseen = (contacts.length === 0 && isWhole) || contacts.includes(typed) ? [typed] : contactReadings(typed);
  const isGuess = contacts.some(
    (contact) => contact !== withoutMarkup(contact) && answers[tried.indexOf(contact)] === undefined,
  );
  const meant = known.length > 0 && contacts.length < 2 && !isGuess ? known : unseen;
  const [identifier] = meant;
  if (identifier === undefined) {
    throw new ApiError("malformed", "give a type and a value, as in device:kiosk-7, or a whole email or phone");
  }
  if (meant.length > 1) {
    throw new ApiError("malformed", `this could be ${meant.join(" or ")}. Enter one of them`);
  }
  const answer = answers[tried.indexOf(identifier)];
  if (answer instanceof ApiError) {
    throw answer;
  }
  return identifier;
}

/** The first reading that is blocked, which it can be without ever being seen. @param {TenantApi} tenant @param {string} typed */
export async function blockedReading(tenant, typed) {
  const tried = readings(typed);
  const answers = await Promise.all(tried.map((reading) => tenant.isBlocked(reading).catch(keepIfInvalid)));
  return tried[answers.indexOf(true)];
}

/** Each reading's answer is its spelling, undefined, or why it is not valid. @param {TenantApi} tenant @param {string} typed */
async function lookUp(tenant, typed) {
  const types = /[:@]/.test(typed) ? [] : await tenant.types().catch(() => undefined);
  const tried = [...new Set(readings(typed, types))];
  const answers = await Promise.all(tried.map((reading) => tenant.spelling(reading).catch(keepIfInvalid)));
  const known = [...new Set(answers.filter((answer) => typeof answer === "string"))];
  return { tried, answers, known, lacksTypes: !types };
}

/** The identifiers that a text may stand for, the likeliest first. @param {string} typed @param {string[]} types */
function readings(typed, types = []) {
  const contacts = contactReadings(typed);
  if (typed.includes(":")) {
    // A label has a space after its colon, and a type has none.
    return /^[^:]*:\s/.test(typed) || /^mailto:/i.test(typed) ? [...contacts, typed] : [typed, ...contacts];
  }
  const text = withoutInvisibles(typed);
  const isProse = contacts.length > 0 && /[\s<(+]/.test(text);
  const idTypes = [...ID_TYPES, ...types.filter((type) => !CONTACT_TYPE.test(type))];
  const ids = (/** @type {string} */ value) => (isProse ? [] : idTypes.map((type) => `${type}:${value}`));
  const exact = text === typed ? [] : [...(/^\S+@\S+$/.test(typed) ? [`email:${typed}`] : []), ...ids(typed)];
  return [...exact, ...contacts, ...ids(text)];
}

/** Each contact with and without its markup, since an address may really have those characters. @param {string} typed */
function contactReadings(typed) {
  return [...new Set(contactsIn(typed).flatMap((contact) => [contact, withoutMarkup(contact)]))];
}

/** @param {string} contact */
function withoutMarkup(contact) {
  return contact.replace(/^email:(?:[*_~`]+|.*=)/, "email:").replaceAll(/%2B/gi, "+");
}

/** Whether either end contains a filter's text, or the phone or email in it. @param {string[]} pair @param {string} filter */
export function passesFilter(pair, filter) {
  const contacts = contactReadings(filter).map((each) =>
    each.startsWith("phone:") ? each.replace(/^\D*0?|\D/g, "") : each,
  );
  const wanted = [trimmed(filter), ...contacts].map((each) => each.toLowerCase());
  return pair.some((end) => wanted.some((each) => end.toLowerCase().includes(each)));
}

/** The phone or the emails that a text gives. @param {string} typed */
function contactsIn(typed) {
  if (EXACT_EMAIL.test(typed)) {
    return [];
  }
  const text = withoutInvisibles(typed);
  const emails = [...new Set(text.match(EMAIL))].slice(0, MOST_EMAILS).map((email) => `email:${email}`);
  const [, type = "", space] = /^([a-z]\w*):(\s)?/i.exec(text) ?? [];
  if (type && !CONTACT_LABEL.test(text)) {
    // Under any other type, a number or an address is that type's own value. "Customer: " is a label, not a type.
    return space && !ID_TYPES.includes(type.toLowerCase()) ? emails : [];
  }
  const phone = PHONE.exec(text)?.[1]?.replace(/\p{Pd}/gu, "-");
  return phone ? [`phone:${phone}`] : emails;
}

/** @param {string} text */
function withoutInvisibles(text) {
  return text.replace(/\p{Cf}/gu, "").trim();
}

/** @param {unknown} error */
function keepIfInvalid(error) {
  if (error instanceof ApiError && error.code === "malformed") {
    return error;
  }
  throw error;
}
