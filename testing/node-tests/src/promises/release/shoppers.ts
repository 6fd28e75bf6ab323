import type { Clients } from "../record/clients.js";
import { crowd, villages } from "../record/traffic.js";
import type { Trial } from "../trial.js";
import { ALIAS, withAliases, withRepeats } from "./regulars.js";

/** Whole and spread tenants with aliases and repeats. Those with hot households have the default rules of a new tenant. */
export async function addShoppers(trial: Trial): Promise<Clients[]> {
  const tenants: Clients[] = [];
  for (const [name, partitions] of Object.entries({ whole: 1, spread: 4 })) {
    const policy = { partitions, alias_types: [ALIAS] };
    tenants.push(await trial.addTenant(name, policy, withRepeats(withAliases(villages(false)))));
    const hot = withRepeats(withAliases(crowd()));
    tenants.push(await trial.addTenant(`hot-${name}`, { ...policy, weak_joins: "none" }, hot));
  }
  return tenants;
}
