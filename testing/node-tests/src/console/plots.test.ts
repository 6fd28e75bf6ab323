// The plots of the Overview and the Cluster page. The last test stops nodes.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { startLoad } from "../load.js";
import { Tab } from "./browser.js";
import { ADA, browser, cluster, withLinks } from "./fixture.js";

const PATIENCE = { timeout: 90_000 };

function bars(tab: Tab, card: string): Promise<string[]> {
  return tab
    .card(card)
    .getByRole("listitem")
    .evaluateAll((rows) => rows.map((row) => `${row.firstChild?.textContent} = ${row.lastChild?.textContent}`));
}

function legend(tab: Tab, card: string, line: string) {
  return tab.card(card).locator("tr", { hasText: line }).locator("td");
}

async function clusterPage(context: TestContext): Promise<Tab> {
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.page.getByRole("button", { name: "Sign out" }).waitFor();
  await tab.page.goto(`${cluster.url(0)}/console/#cluster`);
  return tab;
}

test("the Overview plots identifiers, profiles and held links", async (context) => {
  const { tab } = await withLinks(context, "read", [...ADA, ["login:eve", "cookie:c1"]]);
  await tab.sees("Counted at position");
  assert.deepEqual(await bars(tab, "Identifiers by type"), ["login = 2", "cookie = 1", "device = 1", "email = 1"]);
  assert.deepEqual(await bars(tab, "Profiles by size"), ["1 = 1", "2–3 = 0", "4–7 = 1"]);
  assert.deepEqual(await bars(tab, "Held links by reason"), ["type_limit = 1"]);
});

test("the Overview does not wait for a long count, and says why there is none", async (context) => {
  const { tab } = await withLinks(context, "read", ADA);
  await tab.sees("Counted at position");
  await tab.page.route("**/stats?*", (route) => route.fulfill({ status: 429, json: { error: "overloaded" } }));
  await tab.page.reload();
  await tab.sees("Counting the tenant");
  await tab.sees("Busiest hubs");
  await tab.page.unrouteAll();
  await tab.sees("Counted at position");

  const json = { error: "conflict", message: "<i>finalize</i> first" };
  await tab.page.route("**/stats?*", (route) => route.fulfill({ status: 409, json }));
  await tab.page.reload();
  await tab.sees("<i>finalize</i> first");
});

test("rates and times are worked out for each node by itself, so a restart makes no spike", async (context) => {
  const tab = await clusterPage(context);
  let reading = 0;
  const node = (seconds: number, perSecond: number) => {
    const [answered, none] = [seconds * perSecond, { answered: 0, overloaded: 0, unavailable: 0, within_ms: {} }];
    return {
      ...{ uptime_ms: 1000 * seconds, events_saved: 10 * answered, events_refused: 0, events_handed_back: 0 },
      ...{ bytes: 0.9 * 2 ** 30, limit_bytes: 2 ** 30, replicas: 1, leaderless_replicas: 0, lookups: none },
      writes: { answered, overloaded: 3 * seconds, unavailable: 0, within_ms: { 10: 0, 20: answered } },
    };
  };
  await tab.page.route("**/activity", (route) => {
    reading++;
    const nodes = { a: node(2 * reading, 10), "<b>": node(5 * reading, 20), restarts: node(1000 - reading, 7) };
    return route.fulfill({ json: { nodes, missing_nodes: ["silent"] } });
  });

  await legend(tab, "Rates", "Events").getByText(/^300$/).waitFor();
  assert.equal(await legend(tab, "Refused requests", "429").innerText(), "6");
  assert.equal(await legend(tab, "Write latency", "Median").innerText(), "15 ms");
  assert.equal(await legend(tab, "Write latency", "99th").innerText(), "19.9 ms");
  assert.equal(await legend(tab, "Lookup latency", "Median").innerText(), "–");
  assert.ok((await bars(tab, "Memory")).includes("<b> = 90.0% of 1.0 GiB"));
  await tab.sees("do not answer: silent");
});

test("under load the Cluster page has every plot, also in a narrow window", { timeout: 300_000 }, async (context) => {
  const archive = await mkdtemp(join(tmpdir(), "idgraph-archive-"));
  context.after(await startLoad(cluster));
  await cluster.call(0, "PUT", "/v1/backup", { url: archive });
  context.after(async () => {
    await cluster.call(0, "DELETE", "/v1/backup");
    await rm(archive, { recursive: true, maxRetries: 10 });
  });
  const tab = await clusterPage(context);
  for (const [card, lines] of Object.entries({
    Rates: ["Events", "Lookups"],
    "Refused requests": ["429"],
    "Refused events": ["Invalid", "sent again"],
    "Write latency": ["Median", "99th"],
    "Lookup latency": ["Median", "99th"],
  })) {
    for (const line of lines) {
      await legend(tab, card, line).getByText(/[1-9]/).waitFor(PATIENCE);
    }
  }
  await tab.card("Memory").getByRole("listitem").nth(2).waitFor(PATIENCE);
  await tab
    .card("Backups")
    .getByText(/^(\d+) of \1$/)
    .waitFor(PATIENCE);

  await tab.page.setViewportSize({ width: 360, height: 700 });
  await tab.page.waitForFunction(
    () =>
      document.documentElement.scrollWidth <= innerWidth &&
      [...document.querySelectorAll("canvas")].every((plot) => plot.clientWidth > 250 && plot.clientWidth < 360),
  );
});

test("with two of three nodes stopped the cluster is unavailable, and each remedy is given once", async (context) => {
  const tab = await clusterPage(context);
  await tab.card("Memory").getByRole("listitem").nth(2).waitFor(PATIENCE);
  await Promise.all([cluster.kill(1), cluster.kill(2)]);

  const verdict = tab.page.getByRole("alert").filter({ hasText: /^Unavailable.*served by [^:]*, [^:]*: too few/s });
  await verdict.waitFor(PATIENCE);
  const starts = (await verdict.innerText()).match(/Start node-\d(?:, node-\d)*, or repair/g) ?? [];
  const remedies = starts.map((start) => start.match(/\d/g)?.sort().join());
  assert.deepEqual(remedies, [...new Set(remedies)]);
  await tab.sees("do not answer: node-1, node-2");
});
