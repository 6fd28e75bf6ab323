import assert from "node:assert/strict";
import { test } from "node:test";
import { EVENTS_URL, Tab } from "./browser.js";
import { ADA, browser, cluster, HOUR, NEW_YEAR, resolve, send, withLinks } from "./fixture.js";

test("a key must be able to read, and lasts until signing out", async (context) => {
  const { tenant, writeKey } = await cluster.newTenant("keys");
  const tab = await Tab.signIn(context, browser, cluster.url(0), "not-a-key");
  await tab.sees("The key is not valid");
  await tab.enter("Key", writeKey);
  await tab.sees("A write key can only send links");
  await tab.enter("Key", await cluster.newKey(tenant, "read"));
  await tab.sees("Busiest hubs");
  await tab.page.reload();
  await tab.sees("Busiest hubs");
  assert.deepEqual(await tab.page.context().storageState(), { cookies: [], origins: [] });

  await tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=another`);
  await tab.sees("This key may not do that");
  await tab.page.getByRole("button", { name: "Sign out" }).click();
  await tab.page.getByRole("button", { name: "Sign in" }).waitFor();
  assert.equal(await tab.page.evaluate(() => sessionStorage.length), 0);
});

test("a read key sees profiles, times and paths, and is offered no action", async (context) => {
  const { tenant, tab } = await withLinks(context, "read", [...ADA, ["login:bob", "device:tablet"]]);
  const members = ["cookie:c1", "device:tablet", "email:ada@example.com", "login:ada"];
  for (const wanted of ["Email: ADA@example.com", (await resolve(tenant, "cookie:c1")).profile_id, "device:tablet"]) {
    await tab.lookUp(wanted);
    assert.deepEqual(await tab.drawn(), members);
  }
  const times = await tab.page.locator(".graph .label:visible").allTextContents();
  assert.deepEqual(times.sort(), ["2026-01-01 00:00", "2026-01-01 01:00", "2026-01-01 02:00"]);
  assert.match((await tab.rows("Held pairs of this identifier")).join(), /login:bob.*too many of one type/s);
  const buttons = await tab.page.getByRole("main").getByRole("button").allInnerTexts();
  assert.deepEqual(buttons, ["Refresh", "Download this person's data"]);

  await tab.open("Path");
  await tab.page.getByLabel("From").fill("email:ada@example.com");
  await tab.navigate(() => tab.enter("To", "cookie:c1"));
  const chain = await tab.card("Shortest chain").getByRole("link").allInnerTexts();
  assert.deepEqual(chain, ["email:ada@example.com", "login:ada", "device:tablet", "cookie:c1"]);
  await tab.enter("To", "login:bob");
  await tab.sees("Not the same person");
  await tab.enter("To", "login:bop");
  await tab.sees("No such identifier");

  const mistakes = {
    "login:nobody": "No such identifier",
    "email:null": "That is not valid",
    p0123456789abcdef: "No such profile",
    "bob@example.com": "Looked for email:bob@example.com",
  };
  for (const [typed, error] of Object.entries(mistakes)) {
    await tab.lookUp(typed);
    await tab.sees(error);
  }
  await tab.open("Cluster");
  await tab.sees("needs the cluster's admin key");
});

test("the keyboard alone retracts a link, and Escape changes nothing", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  const { keyboard } = tab.page;
  await tab.navigate(async () => {
    await keyboard.type("/cookie:c1");
    await keyboard.press("Enter");
  });
  const focused = () => tab.page.evaluate(() => document.activeElement?.ariaLabel);
  for (let presses = 0; !(await focused())?.startsWith("Retract"); presses++) {
    assert.ok(presses < 20, "Tab never reached a Retract button");
    await keyboard.press("Tab");
  }
  await keyboard.press("Enter");
  await keyboard.press("Escape");
  assert.equal((await resolve(tenant, "cookie:c1")).size, 4);

  for (const key of ["Enter", "Tab", "Enter"]) {
    await keyboard.press(key);
  }
  await tab.sees("Saved at position");
  await tab.navigate(() => keyboard.press("Enter"));
  assert.deepEqual(await tab.drawn(), ["cookie:c1"]);
  assert.equal((await resolve(tenant, "login:ada")).size, 3);
});

test("an operator blocks, unblocks, retries and releases", async (context) => {
  const links = [...ADA, ["login:bob", "email:ada@example.com"], ["login:ada", "cookie:c1"]];
  const { tenant, tab } = await withLinks(context, "admin", links, { auto_repair: false });
  const bob = (await resolve(tenant, "login:bob")).profile_id;
  await tab.lookUp("device:tablet");
  assert.match(await tab.act("Retract device:tablet and cookie:c1"), /still one profile/);
  assert.match(await tab.act("Block device:tablet"), /^Blocked/);
  assert.deepEqual(await tab.drawn(), ["device:tablet"]);
  assert.match(await tab.act("Retry login:ada and device:tablet"), /^Still held\s+One end is blocked/);

  await tab.open("Blocked");
  assert.match(await tab.act("Unblock device:tablet"), /^Unblocked/);
  await tab.sees("Nothing is blocked");
  await tab.open("Held links");
  assert.match(await tab.act("Retry login:ada and device:tablet"), /^Linked/);
  assert.match(await tab.act("Release login:bob and email:ada@example.com"), /^Linked/);
  await tab.sees("Nothing is held");
  await tab.lookUp(bob);
  await tab.sees("This ID was merged away");
  assert.equal((await tab.drawn()).length, 5);
});

test("an operator answers an access request, erases, and lifts the suppression", async (context) => {
  const { tab } = await withLinks(context, "admin", [
    ["login:ada", "device:tablet"],
    ["login:bob", "device:tablet"],
  ]);
  await tab.lookUp("login:ada");
  const download = tab.page.waitForEvent("download");
  await tab.page.getByRole("button", { name: "Download" }).click();
  assert.match((await download).suggestedFilename(), /^p\w+\.json$/);
  assert.match(await tab.act("Erase and suppress login:ada"), /^Erased 2 identifiers.*login:bob/s);
  await tab.open("Blocked");
  await tab.enter("Identifier to unsuppress", "login:ada");
  await tab.page.getByRole("dialog").getByRole("button", { name: "Unsuppress" }).click();
  await tab.sees("Suppression lifted");
});

test("a profile of several people is erased only after a second question", async (context) => {
  const { tab } = await withLinks(context, "admin", [["login:ada", "login:bob"]]);
  await tab.open("Held links");
  await tab.act("Release login:ada and login:bob");
  await tab.lookUp("login:ada");
  await tab.page.getByRole("button", { name: "Erase login:ada" }).click();
  const inDialog = (name: string) => tab.page.getByRole("dialog").getByRole("button", { name, exact: true });
  await inDialog("Erase").click();
  await tab.sees("Nothing was erased");
  await inDialog("Erase them all login:ada").click();
  await inDialog("Erase them all").click();
  await tab.sees("Erased 2 identifiers");
});

test("an action whose answer was lost is sent again and counts once", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.page.route(EVENTS_URL, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await tab.open("Blocked");
  await tab.enter("Identifier to block", "device:tablet");
  const confirm = tab.page.getByRole("dialog").getByRole("button", { name: "Block" });
  await confirm.click();
  await tab.sees("This node did not answer");
  await confirm.click();
  await tab.sees("An earlier attempt was saved");
});

test("an action that is sent twice shows its real outcome", async (context) => {
  const links = [...ADA, ["login:ada", "cookie:c1"], ["login:bob", "device:tablet"]];
  const { tenant, tab } = await withLinks(context, "admin", links, { max_profile_size: 4, auto_repair: false });
  await tab.lookUp("device:tablet");
  assert.match(await tab.actTwice("Release login:bob and device:tablet"), /^Still held\s+.*too many identifiers/);
  assert.match(await tab.actTwice("Retract device:tablet and cookie:c1"), /^Retracted, but still one profile/);
  assert.equal((await resolve(tenant, "device:tablet")).size, 4);
});

test("an outcome names the resulting profiles, or the links that still join them", async (context) => {
  const links = [...ADA, ["login:ada", "cookie:c1"], ["login:bob", "device:tablet"]];
  const { tenant, tab } = await withLinks(context, "admin", links, { auto_repair: false });
  async function assertNames(outcome: string, identifier: string, size: number): Promise<void> {
    const { profile_id } = await resolve(tenant, identifier);
    assert.ok(outcome.includes(`${identifier} is in ${profile_id}, of ${size} identifier`), outcome);
  }
  await tab.lookUp("device:tablet");
  assert.match(await tab.act("Retract device:tablet and cookie:c1"), /device:tablet — login:ada — cookie:c1/);
  const split = await tab.act("Retract device:tablet and login:ada");
  await assertNames(split, "login:ada", 3);
  await assertNames(split, "device:tablet", 1);
  await assertNames(await tab.act("Release login:bob and device:tablet"), "login:bob", 2);
});

test("the search box takes an email or a phone as a ticket has it", async (context) => {
  const jane = ["login:jane", "email:jane.smith@example.com", "phone:+14155552671"];
  const { tab } = await withLinks(context, "read", [jane, ["login:4155552671"]], { phone_region: "US" });
  const emails = ["  Jane.Smith@Example.COM ", "Jane <jane.smith@example.com>", "mailto:jane.smith@example.com"];
  const readings = {
    "email:jane.smith@example.com": [...emails, "From: Smith, Jane <Jane.Smith@example.com>."],
    "phone:+14155552671": ["(415) 555-2671", "\u202A+1 415‑555‑2671\u202C", "Tel: 415.555.2671", "4155552671"],
  };
  for (const [identifier, texts] of Object.entries(readings)) {
    for (const text of texts) {
      await tab.lookUp(text);
      assert.deepEqual(await tab.drawn(), [...jane].sort(), text);
      assert.ok((await tab.page.getByText("Looked up").innerText()).endsWith(` as ${identifier}.`), text);
    }
  }
  assert.match(await tab.page.getByRole("status").innerText(), /also matches\s+login:4155552671/);
  await tab.lookUp("login:jane.smith@example.com");
  await tab.sees("No such identifier");
});

test("the search box finds an email under any label, in curly quotes and in any script", async (context) => {
  const { tab } = await withLinks(context, "read", [["email:bob@example.com"], ["email:राम@उदाहरण.भारत"]]);
  for (const text of ["Customer: bob@example.com", "“bob@example.com”", "‘bob@example.com’", "«bob@example.com»"]) {
    await tab.lookUp(text);
    assert.deepEqual(await tab.drawn(), ["email:bob@example.com"], text);
  }
  for (const text of ["राम@उदाहरण.भारत", "Ram <राम@उदाहरण.भारत>"]) {
    await tab.lookUp(text);
    assert.deepEqual(await tab.drawn(), ["email:राम@उदाहरण.भारत"], text);
  }
  await tab.lookUp("login: bob@example.com");
  await tab.sees("No such identifier");
});

test("the search box, the Path form and the filters all read pasted text", async (context) => {
  const [email, phone] = ["email:bob+shop@example.com", "phone:+14155550163"];
  const { tab } = await withLinks(
    context,
    "read",
    [
      [email, phone],
      ["email:eve@example.com", phone],
    ],
    { phone_region: "US" },
  );
  const address = "bob+shop@example.com";
  for (const text of [`*${address}*`, `email=${address}`, "mailto:bob%2Bshop@example.com"]) {
    await tab.lookUpAndFollow(text, email);
    assert.deepEqual(await tab.drawn(), [email, phone], text);
  }
  await tab.lookUp(`10:32 ${address} wrote`);
  assert.deepEqual(await tab.drawn(), [email, phone]);
  await tab.open("Path");
  await tab.page.getByLabel("From").fill(`Bob <${address}>`);
  await tab.navigate(() => tab.enter("To", "(415) 555-0163"));
  assert.deepEqual(await tab.card("Shortest chain").getByRole("link").allInnerTexts(), [email, phone]);
  await tab.open("Held links");
  await tab.page.getByLabel("Filter held pairs").fill("(415) 555-0163");
  assert.equal((await tab.rows("Held pairs")).length, 1);
});

test("a block of something never seen warns of that, and has a page", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.open("Blocked");
  await tab.enter("Identifier to block", "devcie:tablet");
  await tab.page.getByRole("dialog").getByRole("button", { name: "Block" }).click();
  await tab.sees("Check its type");
  await tab.navigate(() => tab.closeDialog());
  await tab.navigate(() => tab.card("Blocked identifiers").getByRole("link").click());
  assert.deepEqual(await tab.page.locator(".subject ~ *").allInnerTexts(), ["blocked", "Unblock"]);
});

test("a value is looked up as it was typed before its invisible characters are dropped", async (context) => {
  const { tenant, tab } = await withLinks(context, "read", [["cookie:ab"]]);
  await send(tenant, { op: "release", id: "r", identifiers: ["cookie:a\u200Cb", "cookie:\uFEFFab"] });
  for (const [text, shown] of Object.entries({ "a\u200Cb": "a‹U+200C›b", "\uFEFFab": "‹U+FEFF›ab" })) {
    await tab.lookUp(text);
    assert.deepEqual(await tab.page.getByRole("alert").getByRole("link").allTextContents(), [
      `cookie:${shown}`,
      "cookie:ab",
    ]);
    await tab.lookUpAndFollow(text, `cookie:${shown}`);
    assert.equal(await tab.page.locator(".subject").textContent(), `cookie:${shown}`);
  }
});

test("the filter on links ignores spaces around its text", async (context) => {
  const star = Array.from({ length: 20 }, (_, index) => ["login:ada", `cookie:c${index}`]);
  const { tab } = await withLinks(context, "read", star);
  await tab.lookUp("login:ada");
  await tab.page.getByLabel("Filter links").fill(" cookie:c19 ");
  assert.equal((await tab.rows("Links")).length, 1);
  await tab.page.getByLabel("Filter links").fill("cookie:c20");
  await tab.sees("No link matches");
});

test("the overview gives the remedy when most of a type's pairs are held as shared", async (context) => {
  const visits = Array.from({ length: 200 }, (_, index) => [
    [`login:u${index}`, `cookie:c${index}`],
    [`phone:+14155550${100 + index}`, `cookie:c${index}`],
  ]);
  const { tab } = await withLinks(context, "read", visits.flat());
  await tab.sees("Many links are being held");
  assert.match(await tab.page.getByRole("status").innerText(), /phone.*weak_joins/);
  assert.match(await tab.card("Policy").innerText(), /Weak joins\s+none/);
});

test("the overview says what expires", async (context) => {
  const { tab } = await withLinks(context, "read", [["login:ada"]], { expire_after_days: { cookie: 180 } });
  await tab.sees("Days until expiry");
  assert.match(await tab.card("Policy").innerText(), /Days until expiry\s+cookie 180/);
});

test("a link's Path ends with that link", async (context) => {
  const { tab } = await withLinks(context, "read", [...ADA, ["login:ada", "cookie:c1"]]);
  await tab.lookUp("login:ada");
  await tab.navigate(() => tab.card("Links").getByRole("link", { name: "Path" }).click());
  const chain = await tab.page.locator(".chain").getByRole("link").allInnerTexts();
  assert.deepEqual([chain[0], ...chain.slice(1).sort()], ["login:ada", "cookie:c1", "device:tablet"]);
});

test("after an unblock its pairs give a true reason, and one action rejoins them, owner first", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA, { auto_repair: false });
  const block = (id: string) => ({ op: "block", id, identifiers: ["device:tablet"] });
  await cluster.call(0, "POST", `${tenant}/events`, [
    block("first"),
    { ts: NEW_YEAR - HOUR, identifiers: ["login:aaron", "device:tablet"] },
  ]);
  await tab.lookUp("device:tablet");
  await tab.sees("One end is blocked");
  await tab.act("Unblock device:tablet");
  const reasons = (await tab.rows("Held pairs of this identifier")).map((row) => row.includes("has been lifted"));
  assert.deepEqual(reasons, [true, true, true]);
  assert.match(await tab.actTwice("Rejoin all device:tablet"), /^Linked 2 of 3 pairs/);
  assert.deepEqual(await tab.drawn(), ["cookie:c1", "device:tablet", "email:ada@example.com", "login:ada"]);

  await cluster.call(0, "POST", `${tenant}/events`, [block("second")]);
  await tab.open("Blocked");
  await tab.confirm("Unblock device:tablet");
  assert.match(await tab.act("Rejoin all device:tablet"), /Its profile has 4 identifiers/);
});

test("a long list of held pairs has times and filters, and keeps its place after an action", async (context) => {
  const kiosk = Array.from({ length: 201 }, (_, index) => [`login:u${index}`, "device:kiosk"]);
  const { tab } = await withLinks(context, "admin", kiosk, { auto_repair: false });
  await tab.open("Held links");
  assert.match((await tab.rows("Held pairs"))[0] ?? "", /login:u200.*2026-01-09 08:00:00/s);
  await tab.page.getByRole("button", { name: "Show more" }).click();
  const retract = (user: number) => `Retract login:u${user} and device:kiosk`;
  await tab.page.getByRole("button", { name: retract(50) }).scrollIntoViewIfNeeded();
  const place = await tab.page.evaluate(() => scrollY);
  await tab.act(retract(50));
  assert.equal((await tab.rows("Held pairs")).length, 199);
  assert.ok(place > 1000);
  assert.equal(await tab.page.evaluate(() => scrollY), place);
  assert.equal(await tab.page.evaluate(() => document.activeElement?.ariaLabel), "Retry login:u49 and device:kiosk");

  await tab.page.getByLabel("Filter held pairs").fill("U19");
  await tab.act(retract(19));
  assert.equal((await tab.rows("Held pairs")).length, 10);
  await tab.page.getByLabel("Reason").selectOption("blocked");
  await tab.sees("No pair matches");
});

test("on a phone, every button is on the screen with its pair", async (context) => {
  const { tab } = await withLinks(context, "admin", [...ADA, ["login:bob", "device:tablet"]]);
  await tab.page.setViewportSize({ width: 390, height: 800 });
  for (const visit of [() => tab.open("Held links"), () => tab.lookUp("device:tablet")]) {
    await visit();
    const edges = await tab.page
      .locator("td a, td button")
      .evaluateAll((all) => all.map((element) => element.getBoundingClientRect().right));
    assert.ok(edges.length >= 5 && edges.every((right) => right <= 390), String(edges));
  }
});

test("a reload during an outage keeps the key, and a revoked key is dropped", async (context) => {
  const { tenant, tab } = await withLinks(context, "read", ADA);
  await tab.sees("Busiest hubs");
  await tab.page.route("**/v1/**", (route) => route.fulfill({ status: 503, json: { error: "unavailable" } }));
  await tab.page.reload();
  await tab.sees("You are still signed in");
  await tab.page.unroute("**/v1/**");
  await tab.sees("Busiest hubs");

  const { keys } = await cluster.call<{ keys: { key_id: string }[] }>(0, "GET", `${tenant}/keys`);
  await cluster.call(0, "DELETE", `${tenant}/keys/${keys[0]?.key_id}`);
  await tab.page.reload();
  await tab.sees("The key is not valid");
  assert.equal(await tab.page.evaluate(() => sessionStorage.length), 0);
});

test("hostile text stays text, in its place", async (context) => {
  const long = `device:${"W".repeat(512)}`;
  const markup = `cookie:<img src=x onerror=alert(1)>"'&amp;`;
  const hostile = [
    long,
    markup,
    "cookie:</title></svg><script>alert(1)</script>",
    "cookie:a\u202Egnp.\u200Bexe\nb",
    "cookie:../?a=1&b=%2F+#x",
  ];
  const { tenant, tab } = await withLinks(context, "admin", [
    ...hostile.map((other) => ["login:eve", other]),
    ["login:bob", markup],
  ]);
  // A link leaves out a value with invisible characters, but a release takes it.
  await cluster.call(1, "POST", `${tenant}/events`, [
    { op: "release", id: "r", identifiers: ["login:eve", hostile[3]] },
  ]);
  await cluster.call(1, "POST", `${tenant}/events`, [{ id: "<img src=x>\u202E", identifiers: ["login:eve"] }]);
  await fetch(`${cluster.url(1)}/v1/identify`, {
    method: "POST",
    headers: { authorization: `Basic ${btoa(`${await cluster.newKey(tenant, "write")}:`)}` },
    body: JSON.stringify({ userId: "eve", traits: { email: `<img src=x>\u202E${"y".repeat(5000)}` } }),
  });
  async function assertHarmless(): Promise<void> {
    assert.equal(await tab.page.locator("body img, body script").count(), 0);
    assert.doesNotMatch((await tab.page.locator("body").textContent()) ?? "", /[\u202E\u200B]/);
    assert.ok(await tab.page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  }

  await tab.lookUp("login:eve");
  for (const identifier of hostile) {
    const name = identifier.includes("\u202E") ? "cookie:a‹U+202E›gnp.‹U+200B›exe‹U+000A›b" : identifier;
    await tab.navigate(() => tab.card("Graph").getByRole("link", { name, exact: true }).click());
    assert.equal(await tab.page.locator(".subject").textContent(), name);
    await assertHarmless();
  }
  await tab.page.getByRole("button", { name: `Retract login:eve and ${markup}` }).click();
  assert.deepEqual(await tab.page.locator("dialog li").allTextContents(), ["login:eve", markup]);
  await tab.page.keyboard.press("Escape");
  await tab.act("Retract login:eve and cookie:a‹U+202E›gnp.‹U+200B›exe‹U+000A›b");
  assert.equal((await resolve(tenant, "login:eve")).size, hostile.length);

  await tab.open("Held links");
  await tab.sees(markup);
  await assertHarmless();
  await tab.open("Refusals");
  const refusals = await tab.rows("Recent refusals");
  assert.equal(refusals.filter((row) => row.includes("<img src=x>‹U+202E›")).length, 2);
  await assertHarmless();
  await tab.lookUp(`<img src=x>\u202E:${"z".repeat(2000)}`);
  await tab.sees("That is not valid");
  await assertHarmless();
});

test("large and dense profiles stay legible, and long lists come in pages", async (context) => {
  const star = Array.from({ length: 2500 }, (_, index) => ["login:crawler", `cookie:c${index}`]);
  const clique = Array.from({ length: 16 }, (_, index) => `device:0f8fad5b-d9cb-469f-a165-${index}`);
  const kiosk = Array.from({ length: 131 }, (_, index) => [`login:u${index}`, "device:kiosk"]);
  const policy = { max_profile_size: 5000, auto_repair: false };
  const { tab } = await withLinks(context, "read", [...star, clique, ...kiosk], policy);
  await tab.open("Overview");
  assert.match((await tab.rows("Busiest hubs")).join(), /device:kiosk\s+131/);
  await tab.navigate(() => tab.card("Largest profiles").getByRole("link").first().click());
  await tab.sees("The nearest 16 of 2,501 identifiers");
  await tab.sees("Only the nearest 2,000 links");
  assert.equal(await tab.overlaps(), 0);
  assert.equal((await tab.rows("Links")).length, 50);
  await tab.page.getByLabel("Filter links").fill("c123");
  assert.ok((await tab.rows("Links")).every((row) => row.includes("cookie:c123")));
  await tab.page.getByLabel("Filter links").fill("no such text");
  await tab.sees("No match among those listed");

  await tab.lookUp(clique[0] ?? "");
  assert.equal(await tab.overlaps(), 0);
  await tab.page.locator(".vertex").last().focus();
  assert.equal(await tab.page.locator(".label.picked:visible").count(), 15);

  await tab.open("Held links");
  await tab.page.getByRole("button", { name: "Show more" }).click();
  await tab.page.getByRole("button", { name: "Show more" }).waitFor({ state: "hidden" });
  assert.equal(new Set(await tab.rows("Held pairs")).size, 130);
  assert.ok(await tab.page.evaluate(() => document.activeElement?.closest("tr:last-child") !== null));
});

test("the cluster's admin picks a tenant, and sees nodes pause and go down", async (context) => {
  const { tenant } = await cluster.newTenant("zoo");
  await cluster.call(0, "POST", `${tenant}/events`, [{ ts: 1, identifiers: ["login:keeper"] }]);
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.page.getByLabel("Tenant", { exact: true }).focus();
  await tab.navigate(() => tab.page.getByLabel("Tenant", { exact: true }).selectOption("zoo"));
  assert.equal(await tab.page.evaluate(() => document.activeElement?.ariaLabel), "Tenant");
  await tab.lookUp("login:keeper");
  assert.deepEqual(await tab.drawn(), ["login:keeper"]);

  await tab.open("Cluster");
  await tab.sees("Every node is up");
  await cluster.kill(0, "SIGSTOP");
  await tab.sees("This node is slow to answer").finally(() => cluster.kill(0, "SIGCONT"));
  await tab.sees("Every node is up");
  await cluster.kill(2);
  await tab.sees("Degraded");
  await tab.card("Nodes").getByRole("row", { name: "node-2 down" }).waitFor();

  await cluster.kill(1);
  await tab.sees("The control group has no leader");
  await tab.page.reload();
  await tab.sees("The control group has no leader");
  assert.doesNotMatch(await tab.page.getByRole("main").innerText(), /MiB|Not up|No leader for/);
  assert.match(await tab.page.locator(".figures").innerText(), /all replicas\s+unknown/);
});
