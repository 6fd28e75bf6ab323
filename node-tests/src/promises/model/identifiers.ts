import { createHash } from "node:crypto";

const FIRST_TYPES = ["login", "email", "phone"];
const LAST_TYPES = ["device", "cookie"];
const CASELESS = /^([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}|[0-9a-f]{40}|[0-9a-f]{64})$/i;

const hashesOfEmails = new Map<string, string>();

export const DAY = 86_400_000;

export type Pair = [string, string];

export function typeOf(identifier: string): string {
  return identifier.slice(0, identifier.indexOf(":"));
}

/** The type that it counts as. */
export function kindOf(identifier: string): string {
  const type = typeOf(identifier);
  return type === "email_sha256" ? "email" : type === "phone_sha256" ? "phone" : type;
}

export function isPersonal(identifier: string): boolean {
  return ["login", "email"].includes(kindOf(identifier));
}

export function hashed(identifier: string): string {
  const value = identifier.slice(identifier.indexOf(":") + 1);
  return `${typeOf(identifier)}_sha256:${createHash("sha256").update(value).digest("hex")}`;
}

/** The same for both spellings of an email. */
export function keyOf(identifier: string): string {
  const key = identifier.startsWith("email:") ? (hashesOfEmails.get(identifier) ?? hashed(identifier)) : identifier;
  if (key !== identifier) {
    hashesOfEmails.set(identifier, key);
  }
  return key;
}

/** For valid identifiers whose phones are in E.164. */
export function normalise(identifier: string): string {
  const trim = (text: string) => text.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "");
  const type = trim(typeOf(identifier)).toLowerCase();
  const value = trim(identifier.slice(identifier.indexOf(":") + 1));
  return `${type}:${(type === "email" || CASELESS.test(value) ? value.toLowerCase() : value).normalize("NFC")}`;
}

/** Each once: an address stands for its hash too. */
export function strongestFirst(identifiers: readonly string[]): string[] {
  const replaced = identifiers.filter((identifier) => typeOf(identifier) === "email").map(hashed);
  const kept = new Set(identifiers.filter((identifier) => !replaced.includes(identifier)));
  const bytes = (a: string, b: string) => Buffer.compare(Buffer.from(a), Buffer.from(b));
  return [...kept].sort((a, b) => rank(a) - rank(b) || bytes(typeOf(a), typeOf(b)) || bytes(a, b));
}

export function pairsOf(sorted: readonly string[]): Pair[] {
  return sorted.flatMap((a, index) => sorted.slice(index + 1).map((b): Pair => [a, b]));
}

function rank(identifier: string): number {
  const type = kindOf(identifier);
  return FIRST_TYPES.includes(type) ? FIRST_TYPES.indexOf(type) : FIRST_TYPES.length + 1 + LAST_TYPES.indexOf(type);
}
