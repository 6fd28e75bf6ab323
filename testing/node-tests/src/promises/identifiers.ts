import { createHash } from "node:crypto";

const CASELESS = /^([0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}|[0-9a-f]{32}|[0-9a-f]{40}|[0-9a-f]{64})$/i;

export function typeOf(identifier: string): string {
  return identifier.slice(0, identifier.indexOf(":"));
}

/** The type that it counts as. */
export function kindOf(identifier: string): string {
  return typeOf(identifier).replace(/^(email|phone)_sha256$/, "$1");
}

export function hashed(identifier: string): string {
  const value = identifier.slice(identifier.indexOf(":") + 1);
  return `${typeOf(identifier)}_sha256:${createHash("sha256").update(value).digest("hex")}`;
}

/** For valid identifiers whose phones are in E.164. */
export function normalise(identifier: string): string {
  const trim = (text: string) => text.replace(/^\p{White_Space}+|\p{White_Space}+$/gu, "");
  const type = trim(typeOf(identifier)).toLowerCase();
  const value = trim(identifier.slice(identifier.indexOf(":") + 1));
  return `${type}:${(type === "email" || CASELESS.test(value) ? value.toLowerCase() : value).normalize("NFC")}`;
}

/** In one event an address stands for its hash too. */
export function withoutReplacedHashes(identifiers: string[]): string[] {
  const replaced = identifiers.filter((identifier) => typeOf(identifier) === "email").map(hashed);
  return identifiers.filter((identifier) => !replaced.includes(identifier));
}
