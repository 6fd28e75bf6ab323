import { count } from "./text.js";
import { notice } from "./widgets.js";

/** @import { TenantApi } from "./api.js" */

/** Whether a block once held some of the identifier's pairs. @param {TenantApi} tenant @param {string} identifier */
export async function mayRejoin(tenant, identifier) {
  return (await tenant.allHeld(identifier)).some(({ reason }) => reason === "blocked");
}

/**
 * The outcome is read from the graph, since an earlier attempt may have done part of it.
 * @param {TenantApi} tenant
 * @param {string} identifier
 */
export async function rejoin(tenant, identifier) {
  await tenant.rejoin(identifier);
  const [{ size }, held] = await Promise.all([tenant.resolve(identifier), tenant.allHeld(identifier)]);
  const profile = `Its profile has ${count(size, "identifier")}.`;
  return held.length === 0
    ? notice("good", "Rejoined", profile)
    : notice("warning", `Rejoined, but for ${count(held.length, "pair")}`, profile, "See Held links for the reasons.");
}
