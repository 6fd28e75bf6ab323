import { Api, ApiError } from "./api.js";
import { html, setChildren } from "./dom.js";
import { button, errorNotice, field, form, hint, input } from "./widgets.js";

/** @typedef {{api: Api, tenants?: string[], isClusterAdmin: boolean, mayChange: boolean}} Session */

/** In sessionStorage, so that the key survives a reload but not the tab. */
const STORED_KEY = "idgraph-key";
const RETRY_MS = 2000;

/** Asks for a key until one works, unless this tab already has one. @returns {Promise<Session>} */
export function signIn() {
  return new Promise((resolve) => {
    const key = input({ type: "password" });
    const problem = html("div");
    const page = html(
      "main",
      { class: "sign-in card" },
      html("h1", { class: "brand" }, "idgraph"),
      form("Sign in", () => attempt(key.value.trim()), field("Key", key)),
      problem,
      hint("Use a tenant's read or admin key, or the cluster's admin key. It is kept in this tab only."),
    );

    function ask() {
      setChildren(document.body, page);
      key.focus();
    }

    /** @param {string} candidate */
    async function attempt(candidate) {
      try {
        const session = await open(candidate);
        sessionStorage.setItem(STORED_KEY, candidate);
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
  return error instanceof ApiError && !["unauthorized", "forbidden"].includes(error.code);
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
  sessionStorage.removeItem(STORED_KEY);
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
      `a ${scope} key ${scope === "write" ? "can only send links" : "sees too little"}, so use a read or admin key`,
    );
  }
  // The Cluster page is needed most when the control group is down and cannot list the tenants.
  const tenants = tenant === null ? (await api.tenants().catch(() => undefined))?.tenants : [tenant];
  return { api, tenants, isClusterAdmin: cluster_admin, mayChange: scope === "admin" };
}
