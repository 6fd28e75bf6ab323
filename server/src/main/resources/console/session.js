import { Api, ApiError, isAboutKey } from "./api.js";
import { html, setChildren } from "./dom.js";
import { button, errorNotice, field, form, hint, input } from "./widgets.js";

/**
 * @typedef {object} Session
 * @property {Api} api
 * @property {string | null} ownTenant null for a key for every tenant
 * @property {string[] | undefined} tenants as last listed
 * @property {boolean} isClusterAdmin
 * @property {boolean} mayChange
 */

/** In sessionStorage, so that the key survives a reload but not the tab. */
const STORED_KEY = "idgraph-key";
export const RETRY_MS = 2000;

// A page that the browser keeps for its Back button still has its key, which may be signed out meanwhile.
addEventListener("pagehide", () => setChildren(document.body));
addEventListener("pageshow", (event) => {
  if (event.persisted) {
    // Nothing that the kept page had under way may show while it reloads.
    document.documentElement.hidden = true;
    location.reload();
  }
});

/** Asks for a key until one works, unless this tab already has one. @returns {Promise<Session>} */
export function signIn() {
  return new Promise((resolve) => {
    const key = input({ type: "password" });
    const problem = html("div");
    const page = html(
      "main",
      { class: "sign-in card" },
      html("h1", { class: "brand" }, "idgraph"),
      form("Sign in", () => attempt(key.value.trim(), true), field("Key", key)),
      problem,
      hint("Use a tenant's read or admin key, or the cluster's admin key. It is kept in this tab only."),
    );

    function ask() {
      setChildren(document.body, page);
      key.focus();
    }

    /** @param {string} candidate @param {boolean} isTyped */
    async function attempt(candidate, isTyped = false) {
      try {
        const session = await open(candidate);
        // Storing a key again could undo a sign-out that came during the attempt.
        if (isTyped) {
          sessionStorage.setItem(STORED_KEY, candidate);
        }
        resolve(session);
      } catch (error) {
        if (isOutage(error) && candidate === sessionStorage.getItem(STORED_KEY)) {
          showWaiting(errorNotice(error, "You are still signed in. This page keeps trying."));
          setTimeout(() => attempt(candidate), RETRY_MS);
          return;
        }
        sessionStorage.removeItem(STORED_KEY);
        setChildren(problem, errorNotice(error));
        ask();
      }
    }

    const stored = sessionStorage.getItem(STORED_KEY);
    if (stored) {
      showWaiting(hint("Loading…"));
      void attempt(stored);
    } else {
      ask();
    }
  });
}

/** Whether an error says nothing about the key. @param {unknown} error */
function isOutage(error) {
  return error instanceof ApiError && !isAboutKey(error);
}

/** @param {Element} reason */
function showWaiting(reason) {
  const brand = html("h1", { class: "brand" }, "idgraph");
  const page = html("main", { class: "sign-in card" }, brand, reason, button("Sign out", signOut));
  if (document.body.textContent !== page.textContent) {
    setChildren(document.body, page);
  }
}

export function signOut() {
  sessionStorage.clear();
  location.replace("/console/");
}

/** @param {string} key @returns {Promise<Session>} */
async function open(key) {
  // fetch() rejects other characters in a header, which would look like a node that is down.
  if (!/^[ -~]+$/.test(key)) {
    throw new Error("a key has only ASCII characters");
  }
  const api = new Api(key);
  const { tenant, scope, cluster_admin } = await api.ownKey();
  if (scope !== "read" && scope !== "admin") {
    throw new Error(
      `${scope === "write" ? "a write key can only send links" : `this ${scope} key sees too little`}, so use a read or admin key`,
    );
  }
  const tenants = tenant === null ? await listTenants(api) : [tenant];
  return { api, ownTenant: tenant, tenants, isClusterAdmin: cluster_admin, mayChange: scope === "admin" };
}

/** Undefined in an outage, since the Cluster page is needed most when the tenants cannot be listed. @param {Api} api */
export async function listTenants(api) {
  return (await api.tenants().catch(() => undefined))?.tenants;
}
