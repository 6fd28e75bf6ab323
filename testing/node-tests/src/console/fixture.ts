// A browser and a cluster for the test file that imports this.

import { after, before, type TestContext } from "node:test";
import { Cluster } from "../cluster.js";
import { launchChromium, Tab } from "./browser.js";

export const NEW_YEAR = Date.UTC(2026, 0, 1);
export const HOUR = 3_600_000;
export const ADA = [
  ["login:ada", "email:ada@example.com"],
  ["login:ada", "device:tablet"],
  ["device:tablet", "cookie:c1"],
];

export const browser = await launchChromium();
after(() => browser.close());
export const cluster = await Cluster.create();
before(() => cluster.up());
after(() => cluster.remove());
let tenants = 0;
let events = 0;

/** Makes a tenant whose links are an hour apart, and opens the console with a key of it. */
export async function withLinks(context: TestContext, scope: "read" | "admin", links: string[][], policy = {}) {
  const tenant = `/v1/tenants/shop-${++tenants}`;
  await cluster.call(0, "PUT", tenant, policy);
  const events = links.map((identifiers, index) => ({ ts: NEW_YEAR + index * HOUR, identifiers }));
  await cluster.call(0, "POST", `${tenant}/events`, events);
  return { tenant, tab: await Tab.signIn(context, browser, cluster.url(1), await cluster.newKey(tenant, scope)) };
}

export async function resolve(tenant: string, identifier: string): Promise<{ profile_id: string; size: number }> {
  return cluster.call(2, "GET", `${tenant}/resolve?${new URLSearchParams({ identifier })}`);
}

export function event(op: string, ...identifiers: string[]) {
  return { op, id: `colleague-${++events}`, identifiers };
}

/** Sends events as a colleague would. */
export async function send(tenant: string, ...events: object[]): Promise<void> {
  await cluster.call(0, "POST", `${tenant}/events`, events);
}
