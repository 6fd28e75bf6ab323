import { execFileSync } from "node:child_process";

const SHOWN_ID = /\bp([0-9a-f]{4})(?:[0-9a-f]{12}|…)/;
const PROFILE_ID = /\bp[0-9a-f]{16}\b/g;

/**
 * Compares outputs with a page's shortened ones. A page may leave out fields of a JSON answer, list a profile's members
 * in any order, and write … for any text. Each of its profile IDs stands for one real ID throughout.
 */
export class Answers {
  /** By the first four digits of the ID that is shown. */
  private realIds = new Map<string, string>();

  match(shown: string, output: string, realIds = this.realIds): boolean {
    const digits = SHOWN_ID.exec(shown)?.[1];
    if (digits === undefined) {
      const matches = shown.startsWith("{") ? matchesJson(shown, output) : matchesText(shown, output);
      if (matches) {
        this.realIds = realIds;
      }
      return matches;
    }
    const known = realIds.get(digits);
    const unclaimed = [...new Set(output.match(PROFILE_ID))].filter((id) => ![...realIds.values()].includes(id));
    return (known ? [known] : unclaimed).some((id) =>
      // The mark keeps a real ID from being taken for a shown one.
      this.match(shown.replace(SHOWN_ID, `_${id}`), output, new Map(realIds).set(digits, id)),
    );
  }
}

function marked(output: string): string {
  return output.replace(PROFILE_ID, "_$&");
}

function matchesText(shown: string, output: string): boolean {
  const pattern = shown.replace(/[.*+?^${}()|[\]\\]/g, "\\$&").replaceAll("…", ".*");
  return new RegExp(`^${pattern}$`, "s").test(marked(output));
}

function matchesJson(shown: string, output: string): boolean {
  const expected = objectsIn(shown);
  const actual = objectsIn(marked(output));
  return (
    expected.length === actual.length &&
    expected.every((object, index) =>
      Object.entries(object).every(([name, value]) => JSON.stringify(value) === JSON.stringify(actual[index]?.[name])),
    )
  );
}

function objectsIn(text: string): Record<string, unknown>[] {
  const filter = "map((.identifiers | arrays) |= sort)";
  return JSON.parse(execFileSync("jq", ["--slurp", "--sort-keys", filter], { input: text, encoding: "utf8" }));
}
