import assert from "node:assert/strict";
import { createWriteStream } from "node:fs";
import { pipeline } from "node:stream/promises";
import type { TestContext } from "node:test";
import type { Trial } from "../trial.js";

/** What a judge found wrong, and how often it looked at each thing. */
export class Findings {
  readonly counts: Record<string, number> = {};
  readonly wrong: string[] = [];

  require(topic: string, holds: boolean, evidence: () => unknown): void {
    this.count(topic);
    if (!holds && this.wrong.length < 10_000) {
      this.wrong.push(`${topic}: ${JSON.stringify(evidence()).slice(0, 1500)}`);
    }
  }

  count(what: string): void {
    this.counts[what] = (this.counts[what] ?? 0) + 1;
  }
}

/** A record of one kind, its judge, and ways to falsify it, each under the topic that must notice. */
export interface Case<Record> {
  name: string;
  record: Record;
  judge(record: Record): Findings;
  forgeries: [topic: string, forge: (record: Record) => Record][];
  mustOccur: string[];
}

/** Saves the record and judges it. The forgeries show that the judge can fail. */
export async function hear<Record extends object>(
  context: TestContext,
  trial: Trial,
  { name, record, judge, forgeries, mustOccur }: Case<Record>,
): Promise<void> {
  await pipeline(
    function* () {
      for (const [field, value] of Object.entries(record)) {
        for (const item of [value].flat()) {
          yield `${JSON.stringify({ [field]: item })}\n`;
        }
      }
    },
    createWriteStream(`${trial.access.nodes.directory}/${name}.jsonl`),
  );
  const { counts, wrong } = judge(record);
  context.diagnostic(`${name}: ${JSON.stringify(counts)}`);
  const summary = `${wrong.length} findings in ${trial.access.nodes.directory}:\n${wrong.slice(0, 8).join("\n")}`;
  await trial.check(name, {}, () => assert.ok(wrong.length === 0, summary));
  await trial.check(`${name}: everything occurred`, {}, () =>
    assert.deepEqual(
      mustOccur.filter((what) => !(what in counts)),
      [],
    ),
  );
  await trial.check(`${name}: ${forgeries.length} forgeries are noticed`, {}, () => {
    const under = (topic: string, found: string[]) => found.filter((text) => text.startsWith(`${topic}:`)).length;
    for (const [topic, forge] of forgeries) {
      assert.ok(under(topic, judge(forge(record)).wrong) > under(topic, wrong), `${topic}: ${forge}`);
    }
  });
}
