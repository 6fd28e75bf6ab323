import assert, { AssertionError } from "node:assert/strict";

/** Marks the demand of an open bug's test. The test fails once the demand holds, so that the mark goes. */
export function expectedToFail(reason: string, demand: () => void): void {
  assert.throws(demand, AssertionError, `this now holds, though ${reason}`);
}
