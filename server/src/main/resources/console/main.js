import { address, currentAddress, go, reload } from "./address.js";
import { clusterPage } from "./cluster-page.js";
import { html, setChildren } from "./dom.js";
import { overviewPage } from "./overview-page.js";
import { pathPage } from "./path-page.js";
import { privacyPage } from "./privacy-page.js";
import { profilePage } from "./profile-page.js";
import { blockedPage, heldPage, refusalsPage } from "./review-pages.js";
import { signIn, signOut } from "./session.js";
import { View } from "./view.js";
import { badge, button, form, input, loading, notice, row } from "./widgets.js";

/**
 * @import { Child } from "./dom.js"
 * @typedef {{name: string, title: string, content: (view: View) => Promise<Child[]>, unlisted?: boolean}} Page
 */

/** @type {[Page, ...Page[]]} */
const PAGES = [
  { name: "overview", title: "Overview", content: overviewPage },
  { name: "profile", title: "Profile", content: profilePage, unlisted: true },
  { name: "path", title: "Path", content: pathPage },
  { name: "held", title: "Held links", content: heldPage },
  { name: "blocked", title: "Blocked", content: blockedPage },
  { name: "refusals", title: "Refusals", content: refusalsPage },
  { name: "privacy", title: "Privacy", content: privacyPage },
  { name: "cluster", title: "Cluster", content: clusterPage },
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
  const { page: name, query } = currentAddress();
  const page = PAGES.find((candidate) => candidate.name === name) ?? PAGES[0];
  const view = new View(session, query.get("tenant") || (session.tenants?.[0] ?? ""), query, shown.signal);
  const heading = html("h1", { tabindex: -1 }, page.title);
  const content = view.tenant.name || page.name === "cluster" ? loading(page.content(view)) : noTenant();

  document.title = `${page.title} · idgraph`;
  showChoices(view, page);
  setChildren(main, html("div", { class: "row spread" }, heading, button("Refresh", reload)), content);
  heading.focus();
}

function noTenant() {
  return session.tenants
    ? notice("neutral", "There is no tenant yet", "Make one with “idgraph tenant create NAME”, then reload this page.")
    : notice("warning", "The tenants could not be listed", "The Cluster page may say why. Reload to try again.");
}

/** @param {View} view @param {Page} current */
function showChoices(view, current) {
  const tenants = [...new Set([...(session.tenants ?? []), view.tenant.name])];
  setChildren(tenantChoice, ...tenants.map((name) => html("option", { selected: name === view.tenant.name }, name)));
  tenantChoice.disabled = tenants.length < 2;
  const links = PAGES.filter((page) => !page.unlisted).map((page) =>
    html("a", { href: view.address(page.name), "aria-current": page === current && "page" }, page.title),
  );
  setChildren(tabs, ...links);
}

function header() {
  const lookUp = () => go(address("profile", { tenant: tenantChoice.value, q: search.value.trim() }));
  const role = session.isClusterAdmin ? "Cluster admin" : session.mayChange ? "Tenant admin" : "Read only";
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
