import { address } from "./address.js";
import { TenantApi } from "./api.js";
import { html } from "./dom.js";
import { shorten, splitIdentifier, visible } from "./text.js";

/** @import { Session } from "./session.js" */

const LISTED_CHARACTERS = 64;

/** What one showing of a page works with. */
export class View {
  /**
   * @param {Session} session
   * @param {string} tenant
   * @param {URLSearchParams} query
   * @param {AbortSignal} left fires when another page replaces this one
   */
  constructor(session, tenant, query, left) {
    this.session = session;
    this.tenant = new TenantApi(session.api, tenant);
    this.query = query;
    this.left = left;
  }

  /** @param {string} page @param {Record<string, string>} query */
  address(page, query = {}) {
    return address(page, { tenant: this.tenant.name, ...query });
  }

  /** @param {string} identifierOrId */
  profileAddress(identifierOrId) {
    return this.address("profile", { q: identifierOrId });
  }

  /** An identifier that leads to its profile. @param {string} identifier */
  link(identifier) {
    const attributes = { href: this.profileAddress(identifier), title: visible(identifier) };
    return html("a", attributes, identifierLabel(identifier, LISTED_CHARACTERS));
  }
}

/** @param {string} identifier @param {number} mostCharacters */
export function identifierLabel(identifier, mostCharacters = Number.POSITIVE_INFINITY) {
  const { type, value } = splitIdentifier(visible(identifier));
  return html(
    "span",
    { class: "identifier", "data-type": type },
    type && html("span", { class: "type" }, `${type}:`),
    html("bdi", {}, shorten(value, mostCharacters)),
  );
}
