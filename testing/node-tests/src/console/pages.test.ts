// What the pages claim, how their forms read text, and where the keyboard's focus stays.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { EVENTS_URL, Tab } from "./browser.js";
import { ADA, browser, cluster, HOUR, NEW_YEAR, resolve, send, withLinks } from "./fixture.js";

const BOB = "bob+shop@example.com";
const PASTED = [`*${BOB}*`, `email=${BOB}`, "mailto:bob%2Bshop@example.com", `10:32 ${BOB} wrote`];

test("a held pair says so once other links join its ends, until they part", async (context) => {
  const links = [...ADA, ["login:bob", `email:${BOB}`, "cookie:c1"], ["login:eve", "cookie:c1"]];
  const { tab } = await withLinks(context, "admin", links);
  await tab.open("Held links");
  await tab.act("Release login:bob and cookie:c1");
  async function joined(card: string): Promise<string[]> {
    const rows = await tab.rows(card);
    assert.match(rows.find((row) => row.includes("login:eve")) ?? "", /too many of one type/);
    return rows.filter((row) => row.includes("Other links join the two")).flatMap((row) => row.split(/\s/, 1));
  }
  assert.deepEqual(await joined("Held pairs"), [`email:${BOB}`]);
  await tab.lookUp("cookie:c1");
  assert.deepEqual(await joined("Held pairs of this identifier"), [`email:${BOB}`]);
  await tab.navigate(() => tab.act("Retract cookie:c1 and login:bob"));
  assert.deepEqual(await joined("Held pairs of this identifier"), []);
});

test("held pairs are listed even when lookups are refused", async (context) => {
  const { tab } = await withLinks(context, "read", [...ADA, ["login:eve", "cookie:c1"]]);
  await tab.page.route("**/resolve*", (route) => route.fulfill({ status: 429, json: { error: "over_quota" } }));
  await tab.open("Held links");
  await tab.sees("Other links may have joined some");
  assert.match((await tab.rows("Held pairs")).join(), /login:eve.*too many of one type/s);
});

test("a person with a held pair is erased even when lookups are refused", async (context) => {
  const { tab } = await withLinks(context, "admin", [...ADA, ["login:eve", "cookie:c1"]]);
  await tab.lookUp("login:ada");
  await tab.page.route("**/resolve*", (route) => route.fulfill({ status: 429, json: { error: "over_quota" } }));
  assert.match(await tab.act("Erase login:ada"), /^Erased \d identifiers.*login:eve/s);
});

test("a filter takes an email in any markup that the search box takes", async (context) => {
  const { tab } = await withLinks(context, "read", [...ADA, [`email:${BOB}`, "cookie:c1"], ["login:eve", "cookie:c1"]]);
  await tab.open("Held links");
  for (const text of PASTED) {
    await tab.page.getByLabel("Filter held pairs").fill(text);
    assert.deepEqual(
      (await tab.rows("Held pairs")).map((row) => row.includes(BOB)),
      [true],
      text,
    );
  }
});

test("the Unsuppress form reads pasted text", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  await send(tenant, {
    op: "erase",
    id: "erasure",
    identifiers: ["login:ada"],
    suppress: true,
    ts: NEW_YEAR + 9 * HOUR,
  });
  await tab.open("Blocked");
  await tab.enter("Identifier to unsuppress", "mailto:ada@example.com");
  await tab.page.getByRole("dialog").getByRole("button", { name: "Unsuppress" }).click();
  await tab.sees("Suppression lifted");
  await send(tenant, { ts: NEW_YEAR + 10 * HOUR, identifiers: ["email:ada@example.com", "cookie:new"] });
  assert.equal((await resolve(tenant, "cookie:new")).size, 2);
});

test("the Unsuppress form says so if a newer suppression stays", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  const ts = Date.now() + 240_000;
  await send(tenant, { op: "erase", id: "erasure", identifiers: ["login:ada"], suppress: true, ts });
  await tab.open("Blocked");
  await tab.enter("Identifier to unsuppress", "login:ada");
  await tab.page.getByRole("dialog").getByRole("button", { name: "Unsuppress" }).click();
  await tab.sees("Still suppressed");
});

test("an unsuppress whose answer was lost claims no outcome", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  const ts = Date.now() + 240_000;
  await send(tenant, { op: "erase", id: "erasure", identifiers: ["login:ada"], suppress: true, ts });
  await tab.page.route(EVENTS_URL, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tab.open("Blocked");
  await tab.enter("Identifier to unsuppress", "login:ada");
  const confirm = tab.page.getByRole("dialog").getByRole("button", { name: "Unsuppress" });
  await confirm.click();
  await tab.sees("This node did not answer");
  await confirm.click();
  await tab.sees("An earlier attempt was saved");
  assert.match(await tab.page.getByRole("dialog").innerText(), /Its outcome was lost/);
});

test("an email that was never seen is not blocked with its markup, and pasted text finds its block", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.open("Blocked");
  await tab.enter("Identifier to block", `*${BOB}*`);
  await tab.sees(`This could be email:*${BOB} or email:${BOB}`);
  for (const identifier of ["email:a=b@example.com", `email:${BOB}`]) {
    await tab.enter("Identifier to block", identifier);
    assert.equal(await tab.page.locator("dialog li").textContent(), identifier);
    await tab.page.getByRole("dialog").getByRole("button", { name: "Block" }).click();
    await tab.navigate(() => tab.closeDialog());
  }
  for (const text of [BOB, ...PASTED]) {
    await tab.lookUp(text);
    const shown = await tab.page.locator(".subject, .subject ~ *").allTextContents();
    assert.deepEqual(shown, [`email:${BOB}`, "blocked", "Unblock"], text);
  }
});

test("a filter over a part of the held pairs says so, and the last Show more keeps the focus", async (context) => {
  const kiosk = Array.from({ length: 3500 }, (_, index) => [`login:u${index}`, `device:kiosk-${index % 100}`]);
  const { tab } = await withLinks(context, "read", kiosk, { auto_repair: false });
  await tab.open("Held links");
  await tab.page.getByLabel("Filter held pairs").fill("nobody");
  await tab.sees("No match among those read so far");
  await tab.page.getByRole("button", { name: "Show more" }).press("Enter");
  await tab.sees("No pair matches");
  assert.equal(await tab.page.locator(":focus").innerText(), "No pair matches.");
});

test("a deletion that got no clear answer says that it may have been saved", async (context) => {
  await cluster.newTenant("doubtful");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=doubtful`));
  await tab.page.route(/confirm=/, (route) => route.fulfill({ status: 503, json: { error: "set_aside" } }));
  await tab.enter("Its name, to confirm", "doubtful");
  await tab.sees("It may have been saved");
});

test("Refusals says that it is kept in memory, with or without rows", { timeout: 120_000 }, async (context) => {
  const { tenant, tab } = await withLinks(context, "read", ADA);
  await tab.open("Refusals");
  await tab.sees("kept in memory");
  await cluster.call(1, "POST", `${tenant}/events`, [{ ts: 1, identifiers: ["no type"] }]);
  // Refusals reach other nodes a little later.
  while ((await tab.rows("Recent refusals")).length === 0) {
    await tab.navigate(() => tab.page.getByRole("button", { name: "Refresh" }).click());
  }
  await tab.sees("kept in memory");
});

test("an admin key for every tenant is named so, and arrows move through its tenants", async (context) => {
  for (const name of ["arrow-1", "arrow-2", "arrow-3"]) {
    await cluster.newTenant(name);
  }
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.newKey("/v1", "admin"));
  await tab.sees("Admin of every tenant");
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#cluster?tenant=arrow-1`));
  await tab.sees("Other keys see only tenants");
  await tab.page.getByLabel("Tenant", { exact: true }).focus();
  for (const next of ["arrow-2", "arrow-3"]) {
    await tab.navigate(() => tab.page.keyboard.press("ArrowDown"));
    assert.ok(tab.page.url().endsWith(next), tab.page.url());
  }
});

test("pasted text that finds nobody is answered in words", async (context) => {
  const { tab } = await withLinks(context, "read", ADA);
  await tab.lookUp(`10:32 ${BOB} wrote`);
  assert.ok((await tab.page.getByRole("alert").innerText()).includes(`Looked for email:${BOB}`));
  await tab.lookUp("10:32 Bob wrote");
  await tab.sees("a type is a letter and up to 31 more");
});

for (const [erased, other, typed] of [
  ["email:_ada@x.io", "email:ada@x.io", "_ada@x.io"],
  ["mobile:+14155552671", "phone:+14155552671", "mobile:+14155552671"],
  ["email:ada@x.io", "email:bob@x.io", "ada@x.io, bob@x.io"],
  ["login:4711", "device:4711", "4711"],
] as const) {
  test(`once its person is erased, ${typed} only suggests ${other}`, async (context) => {
    const { tab } = await withLinks(context, "admin", [[erased], [other]]);
    await tab.lookUp(typed);
    await tab.navigate(() => tab.act(`Erase ${erased}`));
    assert.deepEqual(await tab.drawn(), []);

    await tab.lookUpAndFollow(typed, other);
    assert.deepEqual(await tab.drawn(), [other]);
  });
}

test("the Path page only suggests another reading too", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.open("Path");
  await tab.page.getByLabel("From").fill("_ada@example.com");
  await tab.navigate(() => tab.enter("To", "cookie:c1"));
  assert.equal(await tab.card("Shortest chain").count(), 0);

  await tab.navigate(() => tab.page.getByRole("alert").getByRole("link").click());
  assert.equal(await tab.card("Shortest chain").getByRole("link").first().innerText(), "email:ada@example.com");
});

test("Blocked has no form while it cannot tell which tenant of its name it shows", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.sees("Busiest hubs");
  await tab.page.route(/\/v1\/tenants\/[^/?]+$/, (route) => route.abort(), { times: 1 });
  await tab.open("Blocked");
  await tab.sees("This node did not answer");
  assert.equal(await tab.page.locator("main form").count(), 0);
});

test("an erasure lists what it suppressed, and an unsuppress says what it lifted", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.lookUp("device:tablet");
  const erased = await tab.act("Erase and suppress device:tablet");
  assert.deepEqual(erased.match(/^\w+:\S+$/gm)?.sort(), ["device:tablet", "email:ada@example.com", "login:ada"]);

  await tab.open("Blocked");
  for (const [typed, title] of [
    ["email:ada@exmaple.com", "Nothing was lifted"],
    ["email:ada@example.com", "Suppression lifted"],
    ["email:ada@example.com", "Nothing was lifted"],
  ] as const) {
    await tab.enter("Identifier to unsuppress", typed);
    await tab.page.getByRole("dialog").getByRole("button", { name: "Unsuppress" }).click();
    const outcome = await tab.page.getByRole("dialog").locator(".notice").innerText();
    assert.ok(outcome.startsWith(title) && outcome.includes("logins and emails"), outcome);
    await tab.navigate(() => tab.closeDialog());
  }
});

test("the Cluster page says whether the cluster is backed up", { timeout: 120_000 }, async (context) => {
  const archive = await mkdtemp(join(tmpdir(), "idgraph-archive-"));
  context.after(() => rm(archive, { recursive: true }));
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.page.goto(`${cluster.url(0)}/console/#cluster`);
  await tab.sees("Not backed up");

  await cluster.call(0, "PUT", "/v1/backup", { url: archive });
  await tab.sees("Backups are on");

  await cluster.call(0, "DELETE", "/v1/backup");
  await tab.sees("Not backed up");
});

test("an address is offered from a chat's link, a row of a table, a sentence without spaces or its hash", async (context) => {
  const ada = "email:ada@example.com";
  const { tab } = await withLinks(context, "read", [[ada]], { hashed_emails: true });
  for (const text of [
    "Login: ada@example.com",
    "Ada|ada@example.com|VIP",
    "メールはada@example.comです",
    "我的邮箱是ada@example.com，谢谢",
    createHash("sha256").update("ada@example.com").digest("hex"),
  ]) {
    await tab.lookUpAndFollow(text, ada);
    assert.deepEqual(await tab.drawn(), [ada], text);
  }
  await tab.lookUp("<mailto:ada@example.com|ada@example.com>");
  await tab.page.getByRole("main").getByText(ada).first().waitFor();
});

test("a value of wide characters fits its box, or is cut with an ellipsis", async (context) => {
  const { tab } = await withLinks(context, "read", [[`login:${"漢".repeat(10)}`, `cookie:${"字".repeat(12)}`]]);
  await tab.lookUp(`login:${"漢".repeat(10)}`);
  const values = tab.page.locator(".vertex text:last-child");
  assert.deepEqual(await values.allTextContents(), ["漢".repeat(10), "字字字字字…字字字字字"]);
  // Not measured, since a machine may have no font for them. Each is as wide as the font is high.
  for (const box of await tab.page.locator(".vertex > rect").all()) {
    assert.ok(Number(await box.getAttribute("width")) > 11 * 13);
  }
});
