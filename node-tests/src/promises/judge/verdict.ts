import { isDeepStrictEqual } from "node:util";

/** Only `serving` and `timing` can be blamed on a busy machine. */
export const TOPICS = [
  "saved",
  "once",
  "prefix",
  "fresh",
  "stable",
  "explicit",
  "forgetting",
  "history",
  "repair",
  "serving",
  "timing",
] as const;
export type Topic = (typeof TOPICS)[number];

/** What was found wrong, and a count of what was looked at, so that an empty run cannot pass. */
export class Verdict {
  readonly findings: { topic: Topic; text: string }[] = [];
  readonly counts = new Map<string, number>();
  tenant = "";

  require(topic: Topic, holds: boolean, describe: () => string): void {
    if (!holds) {
      this.findings.push({ topic, text: `${this.tenant}: ${describe()}`.slice(0, 900) });
    }
  }

  same(topic: Topic, what: string, actual: unknown, expected: unknown): void {
    const show = (value: unknown) => String(JSON.stringify(value)).slice(0, 400);
    this.require(topic, isDeepStrictEqual(actual, expected), () => `${what}: ${show(actual)}, not ${show(expected)}`);
  }

  count(what: string): void {
    this.counts.set(what, (this.counts.get(what) ?? 0) + 1);
  }
}
