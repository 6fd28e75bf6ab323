// An action reaches only what its page showed, and what was typed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { expectedToFail } from "../expected-to-fail.js";
import { Tab } from "./browser.js";
import { ADA, browser, cluster, event, NEW_YEAR, resolve, send, withLinks } from "./fixture.js";

function link(...identifiers: string[]) {
  return { ts: NEW_YEAR, identifiers };
}

function press(tab: Tab, name: string): Promise<void> {
  return tab.page.getByRole("button", { name, exact: true }).last().click();
}

async function answer(tab: Tab, name: string): Promise<string> {
  await press(tab, name);
  return tab.page.getByRole("dialog").last().locator(".notice").innerText();
}

test(`an erasure spares the person who has got the cookie since`, { timeout: 120_000 }, async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [
    ["login:ann", "cookie:shared"],
    ["login:ben", "cookie:shared"],
  ]);
  await tab.lookUp("cookie:shared");
  await press(tab, "Erase cookie:shared");
  await send(tenant, event("unlink", "login:ann", "cookie:shared"));
  while ((await resolve(tenant, "login:ben")).size < 2) {
    await sleep(50, null, { signal: context.signal });
  }
  assert.match(await answer(tab, "Erase"), /^The profile has changed/);
  assert.equal((await resolve(tenant, "login:ben")).size, 2);
});

test(`an erasure removes no more than the page said`, async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [...ADA, ["cookie:guest1", "cookie:guest2"]]);
  await tab.lookUp("login:ada");
  await press(tab, "Erase and suppress login:ada");
  await send(tenant, link("login:ada", "cookie:guest1"));
  assert.match(await answer(tab, "Erase and suppress"), /^The profile has changed/);
  await tab.navigate(() => tab.closeDialog());
  await tab.sees("An erasure removes 6 identifiers");
  assert.match(await tab.act("Erase login:ada"), /^Erased 6 identifiers/);
});

for (const verb of ["Erase", "Block", "Delete for good"]) {
  test(`${verb} spares a tenant that was made again`, async (context) => {
    const name = `remade-${verb[0]?.toLowerCase()}`;
    const { tenant } = await cluster.newTenant(name);
    await send(tenant, link("login:ada", "cookie:c1"));
    const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
    await tab.sees("Busiest hubs");
    await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=${name}`));
    if (verb === "Delete for good") {
      await tab.page.getByLabel("Its name, to confirm").fill(name);
    } else {
      await tab.lookUp("login:ada");
      await press(tab, `${verb} login:ada`);
    }
    await cluster.call(0, "DELETE", `${tenant}?confirm=${name}`);
    await cluster.newTenant(name);
    await send(tenant, link("login:ada", "cookie:c1"));

    await press(tab, verb);
    assert.match(await tab.page.locator(".notice").last().innerText(), /^The tenant was deleted/);
    assert.equal((await resolve(tenant, "login:ada")).size, 2);
  });
}

test("after erasing several people the page says that they are gone", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:ada", "login:bob"]]);
  await send(tenant, event("release", "login:ada", "login:bob"));
  await tab.lookUp("login:ada");
  await tab.confirm("Erase login:ada");
  assert.match(await tab.confirm("Erase them all login:ada"), /^Erased 2/);
  await tab.closeDialog();
  await tab.sees("No such identifier");
});

test("erasing several people spares one who joined them after the page was read", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:ada", "login:bob"]]);
  await send(tenant, event("release", "login:ada", "login:bob"));
  await tab.lookUp("login:ada");
  await tab.confirm("Erase login:ada");
  await send(tenant, event("release", "login:ada", "login:cy"));
  assert.match(await tab.confirm("Erase them all login:ada"), /^The profile has changed/);
  assert.equal((await resolve(tenant, "login:cy")).size, 3);
});

test("a release from the Path page brings back nobody who was erased since", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [...ADA, ["login:bob"]]);
  await tab.open("Path");
  await tab.page.getByLabel("From").fill("email:ada@example.com");
  await tab.navigate(() => tab.enter("To", "login:bob"));
  await send(tenant, event("erase", "login:ada"));
  assert.match(await tab.confirm("Release email:ada@example.com and login:bob"), /^Not linked.*erased/s);
  await assert.rejects(resolve(tenant, "email:ada@example.com"), /404/);
});

test("nor does one that undoes a retraction", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [["login:bob", "email:ada@example.com"]]);
  await tab.lookUp("login:bob");
  await tab.confirm("Retract login:bob and email:ada@example.com");
  await send(tenant, event("erase", "email:ada@example.com"));
  assert.match(await tab.confirm("Release login:bob and email:ada@example.com"), /^Not linked.*erased/s);
  await assert.rejects(resolve(tenant, "email:ada@example.com"), /404/);
});

test("a form takes a valid identifier as typed, and asks about a text that could be two", async (context) => {
  const { tab } = await withLinks(context, "admin", [["login:sam", "email:sam@example.com"]]);
  await tab.open("Blocked");
  for (const op of ["block", "unsuppress"]) {
    for (const text of [
      "email:bounce=sam@example.com",
      "email:~sam@example.com",
      "Email: _sam@example.com",
      "email:'sam@example.com",
    ]) {
      await tab.enter(`Identifier to ${op}`, text);
      assert.equal(await tab.page.locator("dialog li").textContent(), text);
      await press(tab, "Cancel");
      await tab.page.locator("dialog").waitFor({ state: "detached" });
    }
  }
  await tab.enter("Identifier to block", "_sam@example.com");
  await tab.sees("could be email:_sam@example.com or email:sam@example.com");
});

for (const typed of ["email:_sam@example.com", "_sam@example.com"]) {
  test(`the page of ${typed} does not become another person's after its erasure`, async (context) => {
    const { tab } = await withLinks(context, "admin", [["email:sam@example.com"], ["email:_sam@example.com"]]);
    await tab.lookUp(typed);
    await tab.navigate(() => tab.act("Erase email:_sam@example.com"));
    assert.match(await tab.page.locator("main").innerText(), /No such identifier/);
  });
}

test("an erasure whose answer was lost still warns of what stays", async (context) => {
  const { tab } = await withLinks(context, "admin", [...ADA, ["login:ada", "email:second@example.com"]]);
  await tab.lookUp("cookie:c1");
  assert.match(await tab.actTwice("Erase cookie:c1"), /^Erased.*else's:\s+email:second@example.com\s+An earlier/s);
});

test("nor does it name her own login, which has returned since", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", [...ADA, ["login:ada", "email:second@example.com"]]);
  await tab.lookUp("cookie:c1");
  const comeBack = () => send(tenant, { ts: Date.now(), identifiers: ["login:ada"] });
  assert.match(await tab.actTwice("Erase cookie:c1", comeBack), /else's:\s+email:second@example.com\s+An earlier/s);
  assert.equal((await resolve(tenant, "login:ada")).size, 1);
});

test("a person whom a colleague has just erased can still be suppressed", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  await tab.lookUp("login:ada");
  await press(tab, "Erase and suppress login:ada");
  await send(tenant, event("erase", "login:ada"));
  const outcome = await answer(tab, "Erase and suppress");
  expectedToFail("the erasure names a profile that has ended", () => assert.doesNotMatch(outcome, /has changed/));
});

test("the block of an erased identifier is listed, and can be lifted", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  await send(tenant, event("erase", "login:ada"));
  await tab.open("Blocked");
  await tab.enter("Identifier to block", "email:ada@example.com");
  await tab.page.getByRole("dialog").waitFor();
  assert.match(await answer(tab, "Block"), /^Blocked/);
  await tab.navigate(() => tab.closeDialog());
  assert.deepEqual(
    (await tab.rows("Blocked identifiers")).map((row) => row.trim()),
    ["An erased identifier"],
  );
  await tab.enter("Identifier to unblock", "email:ada@example.com");
  await tab.page.getByRole("dialog").waitFor();
  assert.match(await answer(tab, "Unblock"), /^Unblocked/);
  await tab.closeDialog();
  await tab.sees("Nothing is blocked");
});

test("a tenant at its quota of identifiers is said to refuse links", async (context) => {
  const { tenant, tab } = await withLinks(context, "read", ADA);
  await tab.sees("Busiest hubs");
  assert.equal(await tab.page.getByText("Links are refused").count(), 0);
  await cluster.call(0, "PUT", `${tenant}/quota`, { identifiers: 3 });
  for (const title of ["Refusals", "Overview"]) {
    await tab.open(title);
    await tab.sees("Links are refused");
  }
});

test("a double click deletes a tenant once, and says that it did", async (context) => {
  await cluster.newTenant("beside");
  await cluster.newTenant("clicked");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=clicked`));
  const methods: string[] = [];
  tab.page.on("request", (request) => methods.push(request.method()));
  await tab.page.getByLabel("Its name, to confirm").fill("clicked");
  await tab.page.getByRole("button", { name: "Delete for good" }).dblclick();
  await tab.sees("The tenant has been deleted");
  assert.equal(methods.filter((method) => method === "DELETE").length, 1);
});

test("a deletion names the nodes that may still serve the tenant", async (context) => {
  await cluster.newTenant("remaining");
  await cluster.newTenant("half-gone");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=half-gone`));
  await tab.page.route(/confirm=/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, json: { ...(await response.json()), unconfirmed_nodes: ["b", "c"] } });
  });
  await Promise.all([tab.page.waitForEvent("load"), tab.enter("Its name, to confirm", "half-gone")]);
  await tab.sees("b, c did not confirm it");
});

test("after a deletion the page names that tenant, and shows no other", async (context) => {
  await cluster.newTenant("a-neighbour");
  await cluster.newTenant("doomed");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=doomed`));
  await Promise.all([tab.page.waitForEvent("load"), tab.enter("Its name, to confirm", "doomed")]);
  await tab.sees("The tenant has been deleted");
  assert.match(await tab.page.getByRole("main").innerText(), /^Deletion\s+Refresh\s+[^\n]+\s+It was doomed\.$/);
});

test("each question before an erasure says who goes, and the second keeps the suppression", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  // Links leave out such a value.
  await send(tenant, event("release", "login:<b>bob</b>", "email:bob@example.com"));
  await send(tenant, event("release", "login:ada", "login:<b>bob</b>"));
  await tab.lookUp("cookie:c1");
  await tab.confirm("Erase and suppress cookie:c1");
  await tab.page.getByRole("button", { name: "Erase them all cookie:c1" }).click();
  const questions = await tab.page.getByRole("dialog").allInnerTexts();
  assert.equal(questions.length, 2);
  for (const question of questions) {
    assert.match(question, /6 identifiers, with 2 logins and 2 emails.*logins and emails, are dropped/s);
    for (const member of ["login:ada", "login:<b>bob</b>", "email:ada@example.com", "email:bob@example.com"]) {
      assert.ok(question.includes(member), member);
    }
  }
});

test("an erasure that worked leaves no error, and its identifier is not said to be unseen", async (context) => {
  const { tab } = await withLinks(context, "admin", ADA);
  await tab.lookUp("login:ada");
  await tab.navigate(() => tab.act("Erase login:ada"));
  assert.match(await tab.page.getByRole("status").innerText(), /login:ada is erased/);
  assert.equal(await tab.page.getByRole("alert").count(), 0);

  await tab.open("Blocked");
  await tab.enter("Identifier to block", "login:ada");
  await tab.page.getByRole("dialog").waitFor();
  assert.match(await answer(tab, "Block"), /^Blocked, but it has no profile.*unless it was erased/s);
});
