import { address, currentAddress, go, reload } from "./address.js";
import { clusterPage } from "./cluster-page.js";
import { html, setChildren } from "./dom.js";
import { deletedPage, overviewPage } from "./overview-page.js";
import { pathPage } from "./path-page.js";
import { profilePage } from "./profile-page.js";
import { blockedPage, heldPage, refusalsPage } from "./review-pages.js";
import { listTenants, RETRY_MS, signIn, signOut } from "./session.js";
import { trimmed } from "./text.js";
import { View } from "./view.js";
import { badge, button, form, input, loading, notice, row } from "./widgets.js";

/**
 * @import { Child } from "./dom.js"
 * @typedef {{name: string, title: string, content: (view: View) => Promise<Child[]>, unlisted?: boolean,
 *   needsNoTenant?: boolean}} Page
 */

/** @type {[Page, ...Page[]]} */
const PAGES = [
  { name: "overview", title: "Overview", content: overviewPage },
  { name: "profile", title: "Profile", content: profilePage, unlisted: true },
  { name: "path", title: "Path", content: pathPage },
  { name: "held", title: "Held links", content: heldPage },
  { name: "blocked", title: "Blocked", content: blockedPage },
  { name: "refusals", title: "Refusals", content: refusalsPage },
  { name: "cluster", title: "Cluster", content: clusterPage, needsNoTenant: true },
  { name: "deleted", title: "Deletion", content: deletedPage, needsNoTenant: true, unlisted: true },
];

const session = await signIn();
const tenantChoice = html("select", { "aria-label": "Tenant" });
const search = input({
  type: "search",
  "aria-label": "Identifier or profile ID",
  placeholder: "An email, a phone, login:ada, or a profile ID",
});
const tabs = html("nav", { "aria-label": "Pages" });
const main = html("main", { class: "stack" });
let shown = new AbortController();

function showPage() {
  shown.abort();
  shown = new AbortController();
  const isForeign = leaveForeignAddress();
  const { page: name, query } = currentAddress();
  const page = PAGES.find((candidate) => candidate.name === name) ?? PAGES[0];
  const view = new View(session, query.get("tenant") || (session.tenants?.[0] ?? ""), query, shown.signal);
  const heading = html("h1", { tabindex: -1 }, page.title);
  const content = view.tenant.name || page.needsNoTenant ? loading(page.content(view)) : noTenant();

  document.title = `${page.title} · idgraph`;
  showTenants(view);
  showTabs(view, page);
  setChildren(
    main,
    html("div", { class: "row spread" }, heading, button("Refresh", reload)),
    isForeign && foreign(),
    content,
  );
  // Arrow keys change the tenant at each press.
  if (document.activeElement !== tenantChoice) {
    heading.focus();
  }
  if (session.ownTenant === null) {
    void relistTenants(view);
  }
}

/** The tab's history may be that of another key, and an address holds what was looked up. */
function leaveForeignAddress() {
  const tenant = currentAddress().query.get("tenant");
  if (!tenant || session.ownTenant === null || tenant === session.ownTenant) {
    return false;
  }
  history.replaceState(null, "", address("overview", { tenant: session.ownTenant }));
  return true;
}

function foreign() {
  return notice("bad", "This key may not do that", "That address is another tenant's. This is your own.");
}

/** @param {View} view */
async function relistTenants(view) {
  const tenants = view.left.aborted ? undefined : await listTenants(session.api);
  if (view.left.aborted) {
    return;
  }
  if (tenants === undefined) {
    setTimeout(() => relistTenants(view), RETRY_MS);
  } else if (tenants.join() !== session.tenants?.join()) {
    session.tenants = tenants;
    if (view.tenant.name) {
      showTenants(view);
    } else {
      showPage();
    }
  }
}

function noTenant() {
  return session.tenants
    ? notice("neutral", "There is no tenant yet", "Make one with “idgraph tenant create NAME”, then press Refresh.")
    : notice("warning", "The tenants could not be listed", "The Cluster page may say why. This page keeps trying.");
}

/** @param {View} view */
function showTenants(view) {
  const tenants = [...new Set([...(session.tenants ?? []), view.tenant.name])];
  setChildren(tenantChoice, ...tenants.map((name) => html("option", { selected: name === view.tenant.name }, name)));
  tenantChoice.disabled = tenants.length < 2;
}

/** @param {View} view @param {Page} current */
function showTabs(view, current) {
  const links = PAGES.filter((page) => !page.unlisted).map((page) =>
    html("a", { href: view.address(page.name), "aria-current": page === current && "page" }, page.title),
  );
  setChildren(tabs, ...links);
}

function header() {
  const lookUp = () => go(address("profile", { tenant: tenantChoice.value, q: trimmed(search.value) }));
  const admin = session.ownTenant === null ? "Admin of every tenant" : "Tenant admin";
  const role = session.isClusterAdmin ? "Cluster admin" : session.mayChange ? admin : "Read only";
  return html(
    "header",
    {},
    row(
      html("span", { class: "brand" }, "idgraph"),
      tenantChoice,
      form("Look up", lookUp, search),
      badge("neutral", role),
      button("Sign out", signOut),
    ),
    tabs,
  );
}

tenantChoice.addEventListener("change", () => go(address("overview", { tenant: tenantChoice.value })));
addEventListener("hashchange", showPage);
addEventListener("keydown", (event) => {
  if (event.key === "/" && !(event.target instanceof HTMLInputElement)) {
    event.preventDefault();
    search.focus();
    search.select();
  }
});
setChildren(document.body, header(), main);
showPage();
