import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { basename, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type Manifests, NAMESPACE, render, run } from "./helm.js";
import { Pod } from "./pod.js";
import { remove, Site } from "./site.js";

const ARCHIVE = process.env.IDGRAPH_ARCHIVE ?? assert.fail("set IDGRAPH_ARCHIVE to an unpacked release archive");
const PORT = Number(process.env.IDGRAPH_TEST_PORT ?? 17400) + 980;
const PATIENCE_MILLIS = 300_000;
const FOUNDERS = [0, 1, 2];
const TENANTS = ["a", "b", "c", "d"].map((name) => `/v1/tenants/${name}`);
const VALUES = [
  "image.repository=idgraph",
  "cores=2,memoryGiB=4,stopDelaySeconds=0",
  `ports.https=${PORT},ports.peer=${PORT + 1}`,
];

interface Overview {
  id: string;
  nodes: { id: string; zone: string }[];
  problems: { kind: string }[];
}

const dockerfile = readFileSync(join(ARCHIVE, "deploy/Dockerfile"), "utf8");
const entrypoint = join(ARCHIVE, /^ENTRYPOINT \["\/opt\/idgraph\/(.*)"\]$/m.exec(dockerfile)?.[1] ?? assert.fail());
const site = new Site();
const pods = new Map<number, Pod>();
let manifests: Manifests;
let clusterId: string;
let acknowledged = 0;
let hasFailed = false;

before(async () => {
  await run(entrypoint, ["credentials", site.credentials, "--hosts", `*.idgraph-nodes.${NAMESPACE}.svc`]);
  remove(join(site.credentials, "ca.key"));
});

after(async () => {
  await deletePods([...pods.keys()], "SIGKILL");
  remove(site.tmpfs);
  if (hasFailed) {
    console.log(`The pods' logs and volumes are in ${site.disk}`);
  } else {
    remove(site.disk);
  }
});

test("the archive has what the Dockerfile copies, and the chart has its version", () => {
  for (const [, source = ""] of dockerfile.matchAll(/^COPY ([^ *]+)/gm)) {
    assert.ok(existsSync(join(ARCHIVE, source)), source);
  }
  const chart = readFileSync(join(ARCHIVE, "deploy/chart/Chart.yaml"), "utf8");
  assert.equal(`idgraph-${/^appVersion: (.*)/m.exec(chart)?.[1]}`, basename(ARCHIVE));
});

test("the chart refuses unsafe values", async () => {
  await assert.rejects(render(ARCHIVE, "install", VALUES), /founding=true for a new cluster/);
  await assert.rejects(render(ARCHIVE, "upgrade", [...VALUES, "founding=true"]), /only an install can found/);
  await assert.rejects(render(ARCHIVE, "upgrade", [...VALUES, "replicas=2"]), /specifications of the schema/);
});

step("a first start forms one cluster, in three zones", async () => {
  await found();
  const { nodes } = await overview(0);
  assert.deepEqual(
    nodes.map(({ id, zone }) => `${id} ${zone}`),
    ["idgraph-0 east", "idgraph-1 west", "idgraph-2 north"],
  );
  assert.match(
    await until("status answers", () =>
      pod(1)
        .exec("status")
        .catch(() => undefined),
    ),
    /idgraph-2/,
  );
});

step("a rollout replaces each pod at a new address", async () => {
  for (const ordinal of FOUNDERS.toReversed()) {
    await deletePods([ordinal], "SIGTERM");
    assert.match(pod(ordinal).log(), /Stopping: handing over/);
    await write((ordinal + 1) % 3);
    await startPods([ordinal]);
    await awaitServing([ordinal]);
  }
});

step("a pod that is killed beside a dead one proves its disk by the note on its host", async () => {
  await deletePods([2], "SIGKILL");
  await write(0);
  await deletePods([1], "SIGKILL");
  await startPods([1]);
  await write(1);
  await startPods([2]);
  await awaitServing(FOUNDERS);
});

step("pods find one another when each takes another's address", async () => {
  const addresses = FOUNDERS.map((ordinal) => pod((ordinal + 1) % 3).address);
  await deletePods(FOUNDERS, "SIGKILL");
  await startPods(FOUNDERS, addresses);
  await write(0);
  await awaitServing(FOUNDERS);
});

step("every volume may be lost in turn, as soon as the probes pass", async () => {
  for (const ordinal of FOUNDERS) {
    await loseVolume(ordinal);
    await startPods([ordinal]);
    await awaitProbes([ordinal]);
  }
  await write(0);
  await awaitServing(FOUNDERS);
});

step("the first pod, alone with an empty volume, founds nothing and later rejoins", async () => {
  await deletePods(FOUNDERS, "SIGKILL");
  await loseVolume(0);
  await startPods([0]);
  await until("it listens", () => pod(0).call("GET", "/healthz"));
  assert.doesNotMatch(pod(0).log(), /Formatted/);
  assert.equal(await pod(0).passes("startupProbe"), false);
  assert.equal(await pod(0).passes("readinessProbe"), false);
  await startPods([1, 2]);
  await awaitServing(FOUNDERS);
});

step("an empty volume is turned away if a rollback has let it be formatted", async () => {
  await helm("install", "founding=true");
  await loseVolume(0);
  await deletePods([1], "SIGKILL");
  await startPods([0, 1]);
  await until("it waits", async () => pod(0).log().includes("starts once the chart has founding=false"));
  await write(1);
  assert.equal(await pod(0).call("GET", "/healthz"), undefined);

  await helm("upgrade", "founding=false");
  await until("it is refused", async () => (await overview(1)).problems.some(({ kind }) => kind === "other_cluster"));
  assert.equal(await pod(0).passes("readinessProbe"), false);

  await loseVolume(0);
  await startPods([0]);
  await awaitServing(FOUNDERS);
});

step("a fourth pod joins, with no zone and no directory of its host", async () => {
  await helm("upgrade", "replicas=4,noteHostPath=");
  await startPods([3]);
  await write(3);
  await awaitServing([3]);
  await until("it is listed", async () => (await overview(0)).nodes.length === 4);
});

step("a new cluster is founded on hosts that have the old one's notes", async () => {
  const oldId = clusterId;
  await Promise.all([...pods.keys()].map(loseVolume));
  await found();
  assert.notEqual(clusterId, oldId);
});

/** A test that goes on with the cluster that the last one left. */
function step(name: string, body: () => Promise<void>): void {
  test(name, { timeout: 3 * PATIENCE_MILLIS }, async (context) => {
    if (hasFailed) {
      return context.skip("an earlier step failed");
    }
    hasFailed = true;
    await body();
    hasFailed = false;
  });
}

async function found(): Promise<void> {
  await helm("install", "founding=true");
  await startPods(FOUNDERS);
  await helm("upgrade", "founding=false");
  await awaitProbes(FOUNDERS);
  clusterId = (await overview(0)).id;
  for (const tenant of TENANTS) {
    await until(`${tenant} exists`, () => pod(0).call("PUT", tenant, {}));
  }
  acknowledged = 0;
  await write(0);
  await awaitServing(FOUNDERS);
}

async function helm(action: "install" | "upgrade", values: string): Promise<void> {
  manifests = await render(ARCHIVE, action, [...VALUES, values]);
  site.apply(manifests.ConfigMap);
}

function pod(ordinal: number): Pod {
  return pods.get(ordinal) ?? assert.fail(`there is no pod ${ordinal}`);
}

async function startPods(ordinals: number[], addresses: string[] = []): Promise<void> {
  for (const ordinal of ordinals) {
    const address = addresses[ordinal] ?? site.newAddress();
    pods.set(ordinal, new Pod(site, entrypoint, manifests.StatefulSet.spec, ordinal, address));
    await pod(ordinal).start();
  }
}

async function deletePods(ordinals: number[], signal: NodeJS.Signals): Promise<void> {
  await Promise.all(ordinals.map((ordinal) => pod(ordinal).delete(signal)));
}

async function loseVolume(ordinal: number): Promise<void> {
  await deletePods([ordinal], "SIGKILL");
  remove(site.pathOf("claim", pod(ordinal).name));
}

async function awaitProbes(ordinals: number[]): Promise<void> {
  for (const ordinal of ordinals) {
    await until(`pod ${ordinal} has started`, () => pod(ordinal).passes("startupProbe"));
    await until(`pod ${ordinal} is ready`, () => pod(ordinal).passes("readinessProbe"));
  }
}

/** Waits for the pods' probes, and checks that each is in the cluster and answers for every acknowledged event. */
async function awaitServing(ordinals: number[]): Promise<void> {
  await awaitProbes(ordinals);
  const identifiers = Array.from({ length: acknowledged }, (_, person) => identifiersOf(person)).flat();
  for (const ordinal of ordinals) {
    assert.equal((await overview(ordinal)).id, clusterId);
    for (const tenant of TENANTS) {
      const { profiles } = await until(`pod ${ordinal} answers for ${tenant}`, () =>
        pod(ordinal).call<{ profiles: ({ profile_id: string } | null)[] }>("POST", `${tenant}/resolve`, {
          identifiers,
        }),
      );
      const ids = profiles.map((profile, at) => profile?.profile_id ?? assert.fail(`${identifiers[at]} is lost`));
      assert.equal(new Set(ids).size, acknowledged);
      for (let person = 0; person < acknowledged; person++) {
        assert.equal(ids[2 * person], ids[2 * person + 1]);
      }
    }
  }
}

/** Links the identifiers of ten more people in each tenant. */
async function write(ordinal: number): Promise<void> {
  const events = Array.from({ length: 10 }, (_, at) => ({
    ts: Date.now(),
    identifiers: identifiersOf(acknowledged + at),
  }));
  for (const tenant of TENANTS) {
    await until(`pod ${ordinal} takes events for ${tenant}`, () =>
      pod(ordinal).call("POST", `${tenant}/events`, events),
    );
  }
  acknowledged += events.length;
}

function identifiersOf(person: number): string[] {
  return [`login:user-${person}`, `device:phone-${person}`];
}

function overview(ordinal: number): Promise<Overview> {
  return until(`pod ${ordinal} describes the cluster`, () => pod(ordinal).call<Overview>("GET", "/v1/cluster"));
}

async function until<Result>(what: string, attempt: () => Promise<Result | undefined>): Promise<Result> {
  const end = performance.now() + PATIENCE_MILLIS;
  for (;;) {
    const result = await attempt();
    if (result) {
      return result;
    }
    const crashed = [...pods.values()].find((candidate) => candidate.hasCrashed());
    assert.ok(!crashed, `${crashed?.name} has exited:\n${crashed?.log()}`);
    assert.ok(performance.now() < end, `gave up waiting until ${what}`);
    await sleep(100);
  }
}
