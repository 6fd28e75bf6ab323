// Every query of the Grafana dashboard, against a real Prometheus that scrapes a cluster under load.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "../cluster.js";
import { startLoad } from "../load.js";

interface Dashboard {
  templating: { list: { name: string; type: string; query: string }[] };
  panels: { title: string; type: string; targets?: { expr: string; legendFormat: string }[] }[];
}
type Series = { metric: Record<string, string>; value: [number, string] };

const PATIENCE_MS = 120_000;
const VARIABLES = { $job: "idgraph", $instance: ".*", $__rate_interval: "30s" };
/** The load cannot be relied on to raise these above 0. Every other query must rise. */
const MAY_STAY_AT_ZERO = ["Waiting at the door", "Replicas behind", "Internal errors", "Loop held by long tasks"];
/** These rise once nodes are stopped. */
const OF_OUTAGES = ["Nodes down", "Degraded shards", "Replicas without a leader", "Problems"];

const dashboard: Dashboard = JSON.parse(
  await readFile(new URL("../../../../deploy/dashboard.json", import.meta.url), "utf8"),
);
const queries = dashboard.panels.flatMap(({ title, targets = [] }) => targets.map((query) => ({ title, ...query })));

/** Gives the way to ask it. */
async function startPrometheus(context: TestContext, cluster: Cluster) {
  const directory = await mkdtemp(join(tmpdir(), "idgraph-prometheus-"));
  // A node that is left alone takes any other key for only 25 seconds.
  const key = await cluster.adminKey();
  const job = {
    job_name: VARIABLES.$job,
    scrape_interval: "2s",
    authorization: { credentials: key },
    static_configs: [{ targets: [0, 1, 2].map((node) => new URL(cluster.url(node)).host) }],
  };
  await writeFile(join(directory, "config.yml"), JSON.stringify({ scrape_configs: [job] }));
  // The port of a node that the cluster does not have.
  const url = new URL(cluster.url(9));
  const options = ["--config.file=config.yml", "--storage.tsdb.path=data", `--web.listen-address=${url.host}`];
  const prometheus = spawn("prometheus", [...options, "--log.level=warn"], { cwd: directory, stdio: "inherit" });
  const exited = once(prometheus, "exit");
  context.after(async () => {
    prometheus.kill();
    await exited;
    await rm(directory, { recursive: true });
  });

  return async (expr: string): Promise<Series[]> => {
    const query = Object.entries(VARIABLES).reduce((text, [name, value]) => text.replaceAll(name, value), expr);
    const answer = await fetch(new URL(`/api/v1/query?${new URLSearchParams({ query })}`, url)).catch(() => undefined);
    if (answer === undefined || answer.status === 503) {
      return [];
    }
    assert.ok(answer.ok, `${query}: ${await answer.clone().text()}`);
    return ((await answer.json()) as { data: { result: Series[] } }).data.result;
  };
}

test("every query of the dashboard shows something", { timeout: 600_000 }, async (context) => {
  const cluster = await Cluster.create();
  context.after(() => cluster.remove());
  await cluster.up();
  const ask = await startPrometheus(context, cluster);
  context.after(await startLoad(cluster));

  async function shows({ title, expr, legendFormat }: (typeof queries)[number]) {
    const labels = [...legendFormat.matchAll(/{{(\w+)}}/g)].map(([, label = ""]) => label);
    // One mistyped name of several can leave a result that only looks right.
    const names = await Promise.all([...new Set(expr.match(/\b(?:idgraph|process|jvm)_\w+/g))].map(ask));
    return (
      names.every((series) => series.length > 0) &&
      (await ask(expr)).some(
        ({ metric, value: [, value] }) =>
          labels.every((label) => label in metric) &&
          Number.isFinite(Number(value)) &&
          (Number(value) > 0 || MAY_STAY_AT_ZERO.includes(title)),
      )
    );
  }

  async function untilAllShow(wanted: typeof queries) {
    const end = performance.now() + PATIENCE_MS;
    let left = wanted;
    while (left.length > 0 && performance.now() < end) {
      await sleep(500);
      const shown = await Promise.all(left.map(shows));
      left = left.filter((_, index) => !shown[index]);
    }
    assert.deepEqual(left, []);
  }

  const variables = dashboard.templating.list.flatMap(({ name, type, query }) => {
    const [, expr = "", label] = /^label_values\((.*), (\w+)\)$/.exec(query) ?? [];
    return type === "query" ? [{ title: name, expr, legendFormat: `{{${label}}}` }] : [];
  });
  const titled = (titles: string[]) => queries.filter(({ title }) => titles.includes(title));
  assert.ok(OF_OUTAGES.every((title) => titled([title]).length > 0));
  await untilAllShow([...variables, ...queries.filter(({ title }) => !OF_OUTAGES.includes(title))]);
  await cluster.kill(2);
  await untilAllShow(titled(OF_OUTAGES.slice(0, 2)));
  await cluster.kill(1);
  await untilAllShow(titled(OF_OUTAGES.slice(2)));
});
