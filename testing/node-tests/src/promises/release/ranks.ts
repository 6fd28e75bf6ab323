import { kindOf, normalise } from "../identifiers.js";
import { ALIAS } from "./regulars.js";

export const BROWSER = 3;
const RANKS: Record<string, number> = { login: 0, phone: 2, device: BROWSER, cookie: BROWSER, [ALIAS]: 4 };

/** For the default `weak_types`. An email ranks with a type of one's own, and lower is stronger. */
export function rankOf(identifier: string): number {
  return RANKS[kindOf(normalise(identifier))] ?? 1;
}

export function strongest(identifiers: string[]): string | undefined {
  return identifiers.toSorted((a, b) => rankOf(a) - rankOf(b))[0];
}
