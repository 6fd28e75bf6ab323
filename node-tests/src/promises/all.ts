import { run } from "node:test";
import { spec } from "node:test/reporters";
import { fileURLToPath } from "node:url";

/** The longest first, so that they all end at about the same time. `node --test` would sort them by name. */
const PARTS = [
  "outages",
  "forgetting",
  "load",
  "rebalancing",
  "disks",
  "losses",
  "lanes",
  "loops",
  "field",
  "statements",
];

const files = PARTS.map((part) => fileURLToPath(new URL(`${part}.check.js`, import.meta.url)));
run({ files, concurrency: 6 })
  .on("test:fail", () => {
    process.exitCode = 1;
  })
  .compose(new spec())
  .pipe(process.stdout);
