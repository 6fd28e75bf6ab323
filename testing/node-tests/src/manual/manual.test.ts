import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { Answers } from "./answers.js";
import { stepsOf } from "./page.js";
import { Shell } from "./shell.js";

/** For a command that the page tells its reader to repeat, in a comment. */
const REPEATS_MAX = 300;

for (const page of ["tutorial.md", "recipes.md"]) {
  test(`the commands of ${page} print what it shows`, async () => {
    const steps = stepsOf(await readFile(new URL(`../../../../docs/${page}`, import.meta.url), "utf8"));
    assert.ok(steps.some((step) => step.shown));
    const directory = await mkdtemp(join(tmpdir(), "idgraph-manual-"));
    const shell = new Shell(directory);
    const answers = new Answers();
    try {
      for (const { command, shown } of steps) {
        let repeats = command.includes("# repeat") ? REPEATS_MAX : 0;
        let output = await shell.run(command);
        while (shown !== undefined && !answers.match(shown, output)) {
          assert.ok(repeats-- > 0, `In ${directory},\n${command}\nprinted\n${output}\nbut the page shows\n${shown}`);
          output = await shell.run(command);
        }
      }
    } finally {
      await shell.close();
    }
    await rm(directory, { recursive: true });
  });
}

test("the warehouse recipe takes any value, and no failed export", async () => {
  const steps = stepsOf(await readFile(new URL("../../../../docs/recipes.md", import.meta.url), "utf8"));
  const loading = steps.filter(({ command }) => /^(warehouse|load_export)\(\)/.test(command));
  const directory = await mkdtemp(join(tmpdir(), "idgraph-manual-"));
  const shell = new Shell(directory);
  const profilesOf = (like: string) =>
    shell.run(`sqlite3 warehouse.db "SELECT profile_id FROM ids WHERE identifier >= '${like}' ORDER BY identifier"`);
  try {
    await writeFile(join(directory, "export.csv"), "identifier,profile_id,position\ncookie:a,p1,1\ncookie:a\0x,p2,2\n");
    await shell.run("idgraph() { cp export.csv profiles.csv && echo '--after c1' >&2; }");
    await shell.run(loading.map(({ command }) => command).join("\n"));
    assert.equal(await profilesOf("cookie:a"), "p1\np2");

    const changes = [{ position: 3, moved: { "cookie:b\0x": "p3" }, removed: ["cookie:a\0x"] }];
    await writeFile(join(directory, "page.json"), JSON.stringify({ cursor: "c2", changes }));
    await shell.run("warehouse apply page.json && mv export.csv profiles.csv");
    await assert.rejects(shell.run("load_export"));
    assert.equal(await profilesOf("cookie:a"), "p1\np3");
  } finally {
    await shell.close();
  }
  await rm(directory, { recursive: true });
});

test("an answer may be shortened, but not wrong", () => {
  const [ada, bob] = [`p${"a".repeat(16)}`, `p${"b".repeat(16)}`];
  const answers = new Answers();
  assert.ok(answers.match('{"id": "p1111…"}', `{"id": "${ada}", "size": 2}`));
  assert.ok(!answers.match('{"id": "p1111…"}', `{"id": "${bob}"}`));
  assert.ok(!answers.match('{"id": "p2222…"}', `{"id": "${ada}"}`));
  assert.ok(!answers.match('{"size": 3}', '{"size": 2}'));
  assert.ok(!answers.match('{"size": 3}', '{"size": 3} {"size": 3}'));
  assert.ok(!answers.match('{"identifiers": ["a"]}', '{"identifiers": ["a", "b"]}'));
  assert.ok(!answers.match("2 applied …", "12 applied (1 s)"));
  assert.ok(!answers.match("", "a warning"));
});
