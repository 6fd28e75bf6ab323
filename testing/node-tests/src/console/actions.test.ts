import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Route } from "playwright-core";
import { EVENTS_URL, type Tab } from "./browser.js";
import { ADA, cluster, event, NEW_YEAR, resolve, send, withLinks } from "./fixture.js";

const MANUAL = { auto_repair: false };

async function blocked(tenant: string): Promise<string[]> {
  return (await cluster.call<{ blocked: string[] }>(0, "GET", `${tenant}/blocked`)).blocked;
}

/** Confirms an action, and returns its request, which waits until the test lets it go. */
async function begin(tab: Tab, name: string): Promise<Route> {
  let hold: (route: Route) => void = () => {};
  const request = new Promise<Route>((resolve) => {
    hold = resolve;
  });
  await tab.page.route(EVENTS_URL, hold, { times: 1 });
  await tab.page.getByRole("button", { name, exact: true }).click();
  await tab.page.getByRole("dialog").getByRole("button").last().click();
  return request;
}

test("the Block form blocks what the search box would find, or refuses", async (context) => {
  const links = [["login:ada", "email:spam@example.com", "cookie:c1"], ["device:twin"], ["cookie:twin"]];
  const { tenant, tab } = await withLinks(context, "admin", links, { phone_region: "US" });
  await tab.open("Blocked");
  const meanings = {
    "mailto:spam@example.com": "email:spam@example.com",
    "Tel: (415) 555-2672": "phone:+14155552672",
    c1: "cookie:c1",
    "crm:new@example.com": "crm:new@example.com",
  };
  for (const [text, identifier] of Object.entries(meanings)) {
    await tab.enter("Identifier to block", text);
    await tab.page.getByRole("dialog").getByRole("button", { name: "Block" }).click();
    assert.match(await tab.page.locator("dialog .notice").innerText(), /^Blocked/, text);
    await tab.navigate(() => tab.closeDialog());
    assert.equal((await blocked(tenant)).at(-1), identifier);
  }
  const { profile_id } = await resolve(tenant, "login:ada");
  for (const text of ["Tel: 555", "twin", "unseen", "To: a@example.com, b@example.com", profile_id]) {
    await tab.enter("Identifier to block", text);
    assert.match(await tab.page.locator("dialog, [role=alert]").innerText(), /^That is not valid/, text);
  }
  assert.deepEqual(await blocked(tenant), Object.values(meanings));
});

test("a retraction's outcome follows an identifier into the profile that repair gives it", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [
    ["login:ada", "cookie:shared"],
    ["login:bob", "cookie:shared"],
  ]);
  const { profile_id } = await resolve(tenant, "login:bob");
  await tab.lookUp("cookie:shared");
  await tab.confirm("Retract cookie:shared and login:ada");
  await tab.sees(`cookie:shared is in ${profile_id}, of 2 identifiers, with login:bob`);
});

test("a block that was lifted before its answer came is not called blocked", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  await tab.lookUp("device:tablet");
  const unblock = () => send(tenant, event("unblock", "device:tablet"));
  assert.match(await tab.actTwice("Block device:tablet", unblock), /^Unblocked since/);
});

test("an action that was given up does nothing when a paused node reads it", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  await tab.lookUp("device:tablet");
  const inSocket = await begin(tab, "Block device:tablet");
  await sleep(7500);
  assert.equal((await inSocket.fetch()).status(), 503);
  assert.deepEqual(await blocked(tenant), []);
});

test("a failure that leaves an action in doubt is shown only once it has expired", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA, MANUAL);
  await tab.lookUp("device:tablet");
  const began = performance.now();
  const request = await begin(tab, "Block device:tablet");
  await request.fulfill({ status: 503, json: { error: "unavailable" } });
  await tab.sees("The cluster cannot answer now");
  assert.ok(performance.now() - began > 7000);
});

test("an action that got no clear answer says that it may have been saved, until one comes", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [...ADA, ["login:bob", "device:tablet"]], MANUAL);
  await tab.lookUp("login:bob");
  const request = await begin(tab, "Release login:bob and device:tablet");
  await request.fetch();
  await request.fulfill({ status: 503, json: { error: "unavailable" } });
  await tab.sees("It may have been saved");
  assert.equal((await resolve(tenant, "login:bob")).size, 5);

  await tab.page.route(EVENTS_URL, (route) => route.fulfill({ status: 429, json: { error: "overloaded" } }));
  await tab.page.getByRole("dialog").getByRole("button", { name: "Release" }).click();
  await tab.sees("The tenant is overloaded");
  await tab.sees("It may have been saved");
});

test("a retraction can be undone at once, or later from the Path page", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [...ADA, ["login:bob", "device:tablet"]]);
  const pair = "login:bob and device:tablet";
  await tab.lookUp("login:bob");
  await tab.act(`Release ${pair}`);
  await tab.confirm(`Retract ${pair}`);
  await tab.page
    .getByRole("dialog")
    .getByRole("button", { name: `Release ${pair}` })
    .click();
  await tab.page.getByRole("dialog").last().getByRole("button", { name: "Release" }).click();
  await tab.sees("They are in one profile");
  await tab.page.getByRole("button", { name: "Close" }).last().click();
  await tab.navigate(() => tab.page.getByRole("button", { name: "Close" }).first().click());

  await tab.act(`Retract ${pair}`);
  assert.equal((await resolve(tenant, "login:bob")).size, 1);
  await tab.open("Path");
  await tab.page.getByLabel("From").fill("login:bob");
  await tab.navigate(() => tab.enter("To", "device:tablet"));
  assert.match(await tab.act(`Release ${pair}`), /^Linked/);
  assert.equal((await resolve(tenant, "login:bob")).size, 5);
});

test("with automatic repair an unblock offers no rejoin, and needs none", { timeout: 120_000 }, async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  await send(tenant, event("block", "device:tablet"));
  await tab.lookUp("device:tablet");
  await tab.confirm("Unblock device:tablet");
  assert.equal(await tab.page.getByRole("button", { name: "Rejoin all" }).count(), 0);
  while ((await resolve(tenant, "device:tablet")).size < 4) {
    await sleep(50, null, { signal: context.signal });
  }
});

test("Rejoin all says so when the identifier has been blocked again", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  await send(tenant, event("block", "device:tablet"), event("unblock", "device:tablet"));
  await tab.lookUp("device:tablet");
  await send(tenant, event("block", "device:tablet"));
  assert.match(await tab.act("Rejoin all device:tablet"), /^Blocked again/);
});

test("Rejoin all links a value that links leave out", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:ada"]], MANUAL);
  const odd = 'cookie:"abc"';
  await send(tenant, event("release", "login:ada", odd), event("block", odd), event("unblock", odd));
  await tab.lookUp(odd);
  assert.match(await tab.act(`Rejoin all ${odd}`), /^Linked 1 of 1 pair/);
  assert.equal((await resolve(tenant, odd)).size, 2);
});

test("Rejoin all neither undoes nor counts a pair that is retracted meanwhile", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  await send(tenant, event("block", "device:tablet"), event("unblock", "device:tablet"));
  await tab.lookUp("device:tablet");
  const request = await begin(tab, "Rejoin all device:tablet");
  await send(tenant, { ...event("unlink", "login:ada", "device:tablet"), ts: NEW_YEAR });
  await request.continue();
  assert.match(await tab.page.locator("dialog .notice").innerText(), /^Linked 1 of 2 pairs/);
  assert.equal((await resolve(tenant, "login:ada")).size, 2);
});

test("Rejoin all does not count a pair that was retracted before its second attempt", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  await send(tenant, event("block", "device:tablet"), event("unblock", "device:tablet"));
  await tab.lookUp("device:tablet");
  const retract = () => send(tenant, event("unlink", "login:ada", "device:tablet"));
  assert.match(await tab.actTwice("Rejoin all device:tablet", retract), /^Linked 1 of 2 pairs/);
});

test("Rejoin all leaves the pairs that another identifier's block cut", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  for (const identifier of ["cookie:c1", "device:tablet"]) {
    await send(tenant, event("block", identifier), event("unblock", identifier));
  }
  await tab.lookUp("device:tablet");
  assert.match(await tab.act("Rejoin all device:tablet"), /^Linked 1 of 1 pair/);
  assert.equal((await resolve(tenant, "cookie:c1")).size, 1);
});

test("a block shows among more blocks than fit on a page", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, MANUAL);
  const others = Array.from({ length: 1100 }, (_, index) => event("block", `device:d${index}`));
  await send(tenant, ...others, event("block", "device:tablet"));
  const state = () => tab.page.locator(".subject ~ *").allInnerTexts();
  await tab.lookUp("device:tablet");
  assert.deepEqual(await state(), ["blocked", "Unblock"]);
  await tab.open("Held links");
  assert.match((await tab.rows("Held pairs")).join(), /One end is blocked.*One end is blocked/s);
  await tab.lookUp("device:tablet");
  await tab.act("Unblock device:tablet");
  assert.deepEqual(await state(), ["Block"]);
  assert.match((await tab.rows("Held pairs of this identifier")).join(), /has been lifted.*has been lifted/s);
});

test("a release keeps its pair's time", async (context) => {
  const { tab } = await withLinks(context, "admin", [...ADA, ["login:bob", "device:tablet"]], MANUAL);
  await tab.lookUp("login:bob");
  await tab.act("Release login:bob and device:tablet");
  assert.match((await tab.rows("Links")).find((row) => row.includes("login:bob")) ?? "", /2026-01-01 03:00:00/);
});

test("a link without a date gets none from a rejoin", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:ada"]], MANUAL);
  const links = [0, 1].map((ts) => ({ ts, identifiers: ["login:ada", `cookie:c${ts}`] }));
  await send(tenant, ...links, event("block", "login:ada"), event("unblock", "login:ada"));
  await tab.lookUp("login:ada");
  await tab.act("Rejoin all login:ada");
  assert.match((await tab.rows("Links")).join(), /no time.*no time/s);
});

for (const [name, leave] of Object.entries({
  Escape: (tab: Tab) => tab.page.keyboard.press("Escape").then(() => tab.page.keyboard.press("Escape")),
  Back: (tab: Tab) => tab.navigate(() => tab.page.goBack()),
})) {
  test(`${name} does not hide the outcome of a slow action`, async (context) => {
    const { tab } = await withLinks(context, "admin", ADA, MANUAL);
    await tab.lookUp("cookie:c1");
    await tab.lookUp("device:tablet");
    const request = await begin(tab, "Retract device:tablet and cookie:c1");
    await leave(tab);
    await request.fulfill({ status: 503, json: { error: "unavailable" } });
    await tab.sees("The cluster cannot answer now");
    await tab.page.getByRole("dialog").getByRole("button", { name: "Retract" }).click();
    await tab.sees("They are in two profiles");
    await tab.navigate(() => tab.closeDialog());
    assert.equal((await tab.drawn()).length, name === "Back" ? 1 : 3);
  });
}
