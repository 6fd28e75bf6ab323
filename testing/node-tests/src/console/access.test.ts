import assert from "node:assert/strict";
import { test } from "node:test";
import { Tab } from "./browser.js";
import { ADA, browser, cluster, withLinks } from "./fixture.js";

for (const next of ["nobody", "a reader"]) {
  test(`Back does not bring a signed-out admin's page to ${next}`, async (context) => {
    const { tenant } = await cluster.newTenant(`back-${next.length}`);
    const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
    await tab.open("Blocked");
    await tab.page.evaluate(() =>
      addEventListener("pageshow", (event) => sessionStorage.setItem("cached", String(event.persisted))),
    );
    await tab.page.goto(`${cluster.url(0)}/console`);
    await tab.sees("Busiest hubs");
    await tab.signOut();
    if (next === "a reader") {
      await tab.enter("Key", await cluster.newKey(tenant, "read"));
      await tab.sees("Busiest hubs");
    }
    await tab.page.evaluate(() => history.back());
    await tab.page.waitForURL(/#/, { waitUntil: "commit" });
    await tab.sees(next === "nobody" ? "It is kept in this tab only" : "Read only");
    assert.equal(await tab.page.getByText("Cluster admin").count(), 0);
    assert.equal(await tab.page.evaluate(() => sessionStorage.getItem("cached")), "true");
  });
}

test("an address from another tenant shows nothing of that tenant", async (context) => {
  const { tab } = await withLinks(context, "read", ADA);
  await tab.sees("Busiest hubs");
  for (const page of ["path?from=login:secret&to=cookie:secret&", "profile?q=login:secret&", "cluster?"]) {
    await tab.navigate(() => tab.page.goto(`${cluster.url(1)}/console/#${page}tenant=secret-shop`));
    assert.doesNotMatch((await tab.page.content()) + tab.page.url(), /secret/);
    await tab.sees("This key may not do that");
  }
});

test("the list of tenants comes back after an outage, and gains new tenants", async (context) => {
  await cluster.newTenant("listed-1");
  await cluster.newTenant("listed-2");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await tab.page.route("**/v1/tenants", (route) => route.fulfill({ status: 503, json: { error: "unavailable" } }));
  await tab.page.reload();
  await tab.sees("The tenants could not be listed");
  await tab.page.unroute("**/v1/tenants");
  await tab.sees("Busiest hubs");
  await tab.navigate(() => tab.page.getByLabel("Tenant", { exact: true }).selectOption("listed-2"));
});

test("Refresh lists a tenant that was made since signing in", async (context) => {
  await cluster.newTenant("early");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await cluster.newTenant("late");
  await tab.page.getByRole("button", { name: "Refresh" }).click();
  await tab.navigate(() => tab.page.getByLabel("Tenant", { exact: true }).selectOption("late"));
});

test("an action with a revoked key does not advise sending it again", async (context) => {
  const { tenant, tab } = await withLinks(context, "admin", ADA);
  await tab.lookUp("device:tablet");
  const { keys } = await cluster.call<{ keys: { key_id: string }[] }>(0, "GET", `${tenant}/keys`);
  await cluster.call(1, "DELETE", `${tenant}/keys/${keys[0]?.key_id}`);
  const outcome = await tab.confirm("Block device:tablet");
  assert.match(outcome, /^The key is not valid.*sign in with another key/s);
  assert.doesNotMatch(outcome, /safe to send/);
});

test("the cluster's admin deletes a tenant by typing its name", async (context) => {
  await cluster.newTenant("staying");
  await cluster.newTenant("leaving");
  const tab = await Tab.signIn(context, browser, cluster.url(0), await cluster.adminKey());
  await tab.sees("Busiest hubs");
  await tab.navigate(() => tab.page.goto(`${cluster.url(0)}/console/#overview?tenant=leaving`));
  await tab.enter("Its name, to confirm", "staying");
  await tab.sees("That is not this tenant's name");
  await Promise.all([tab.page.waitForEvent("load"), tab.enter("Its name, to confirm", "leaving")]);
  await tab.sees("The tenant has been deleted");
  await tab.open("Overview");
  await tab.sees("Busiest hubs");
  assert.doesNotMatch(await tab.page.content(), /leaving/);
  assert.match(await tab.page.content(), /staying/);
});
