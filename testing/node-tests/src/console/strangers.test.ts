// The console must not lead an operator to act on the wrong person, or say that it did what it did not.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Tab } from "./browser.js";
import { cluster, event, HOUR, resolve, send, withLinks } from "./fixture.js";

const DAY = 24 * HOUR;

/** Opens an action's dialog, and returns its text once it can be confirmed. */
async function question(tab: Tab, name: string): Promise<string> {
  await tab.page.getByRole("button", { name, exact: true }).click();
  const dialog = tab.page.getByRole("dialog").last();
  await dialog.getByRole("button").last().click({ trial: true });
  return dialog.innerText();
}

test("a bare value is tried as every type of the tenant", async (context) => {
  const links = [["login:zoe", "legacy:48211"], ["login:48211"], ["login:bob", "card:B1"]];
  const { tab } = await withLinks(context, "read", links, { alias_types: ["legacy"] });
  await tab.lookUp("48211");
  assert.match(await tab.page.getByRole("status").innerText(), /also matches\s+legacy:48211/);
  await tab.lookUpAndFollow("B1", "card:B1");
});

test("a name with an apostrophe leads to no address that is only its end", async (context) => {
  const { tab } = await withLinks(context, "read", [["email:brien@example.ie"], ["email:o'brien@example.ie"]]);
  for (const text of ["D'Brien@example.ie", "O’Brien@example.ie"]) {
    await tab.lookUp(text);
    assert.doesNotMatch(await tab.page.getByRole("alert").innerText(), /email:\s*brien/, text);
  }
  await tab.lookUpAndFollow("O’Brien@example.ie", "email:o'brien@example.ie");
});

test("an erasure that did nothing is not called done", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:ada", "email:a1@example.org"]]);
  await tab.lookUp("email:a1@example.org");
  await send(tenant, { ...event("erase", "email:a1@example.org"), scope: "identifier" });
  assert.doesNotMatch(await tab.act("Erase email:a1@example.org"), /^Erased/);
  await tab.sees("No such identifier");
  assert.equal(await tab.page.getByText("is erased").count(), 0);
});

test("a pair that was last seen before the horizon can be released", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:own"]], { auto_repair: false });
  const seen = (days: number, login: string) => ({ ts: Date.now() - days * DAY, identifiers: [login, "cookie:x"] });
  await send(tenant, seen(300, "login:own"), seen(1, "login:own"), seen(200, "login:old"));
  await cluster.call(0, "PUT", tenant, { expire_after_days: { cookie: 180 } });
  while (!(await cluster.call<{ horizons: { cookie?: number } }>(0, "GET", tenant)).horizons.cookie) {
    await sleep(200);
  }
  await tab.lookUp("login:old");
  assert.match(await tab.act("Release login:old and cookie:x"), /^Linked/);
});

test("a retraction says that it will detach an alias", async (context) => {
  const links = [
    ["login:zoe", "legacy:7"],
    ["email:zoe@example.org", "legacy:7"],
    ["login:zoe", "email:zoe@example.org"],
  ];
  const { tab } = await withLinks(context, "admin", links, { alias_types: ["legacy"], auto_repair: false });
  await tab.lookUp("email:zoe@example.org");
  const said = await question(tab, "Retract email:zoe@example.org and legacy:7");
  assert.match(said, /legacy:\s*7 will leave its profile/);
});

test("a release names whom it would merge", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [
    ["login:ada", "cookie:shared"],
    ["login:bob", "cookie:shared"],
  ]);
  const { profile_id } = await resolve(tenant, "login:bob");
  await tab.lookUp("cookie:shared");
  await tab.confirm("Retract cookie:shared and login:ada");
  await tab.sees(`cookie:shared is in ${profile_id}`);
  assert.match(await question(tab, "Release cookie:shared and login:ada"), /login:\s*bob/);
});
