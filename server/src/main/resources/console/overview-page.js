import { actionButton } from "./actions.js";
import { address } from "./address.js";
import { leavesDoubt } from "./api.js";
import { html, setChildren } from "./dom.js";
import { statsCards } from "./stats-cards.js";
import { table } from "./tables.js";
import { count, number, time } from "./text.js";
import { badge, card, facts, failedWriteNotice, field, form, hint, input, notice, row } from "./widgets.js";

/**
 * @import { Hub, Tenant } from "./api.js"
 * @import { View } from "./view.js"
 */

const JUST_DELETED = "idgraph-deleted";

/** @param {View} view */
export async function overviewPage(view) {
  const [tenant, hotspots] = await Promise.all([view.tenant.summary(), view.tenant.hotspots()]);
  return [
    quotaNotice(tenant),
    ...tenant.notices.map(({ message }) => notice("warning", "Many links are being held", message)),
    facts({
      Identifiers: number(tenant.identifiers),
      Profiles: number(tenant.profiles),
      "Held links": number(tenant.held),
      Shards: number(tenant.shards.length),
      Position: String(tenant.position),
    }),
    statsCards(view, tenant.position),
    html("div", { class: "columns" }, hubs(view, hotspots.busiest_hubs), largest(view, hotspots.largest_profiles)),
    policy(tenant),
    quota(tenant),
    view.session.isClusterAdmin && deletion(view),
  ];
}

/** @param {Tenant} tenant */
export function quotaNotice({ identifiers, quota: { identifiers: most } }) {
  return (
    most !== null &&
    identifiers >= most &&
    notice("warning", "Links are refused", `The tenant has reached its quota of ${count(most, "identifier")}.`)
  );
}

/** A page of its own, since any other would be about another tenant. */
export async function deletedPage() {
  /** @type {{name: string, unconfirmed: string[]} | null} */
  const last = JSON.parse(sessionStorage.getItem(JUST_DELETED) ?? "null");
  if (last === null) {
    return [hint("This tab has deleted no tenant.")];
  }
  const risk =
    last.unconfirmed.length > 0 &&
    `But ${last.unconfirmed.join(", ")} did not confirm it, and may serve it and accept its keys until reached by a node that knows.`;
  return [notice(risk ? "warning" : "good", "The tenant has been deleted", `It was ${last.name}.`, risk)];
}

/** @param {View} view @param {Hub[]} rows */
function hubs(view, rows) {
  return card(
    "Busiest hubs",
    hint("An identifier paired with many others is often a shared device or a placeholder."),
    table(
      [
        { title: "Identifier", cell: (hub) => row(view.link(hub.identifier), hub.blocked && badge("bad", "blocked")) },
        { title: "Partners", look: "number", cell: (hub) => number(hub.partners) },
        {
          title: "",
          look: "actions",
          cell: (hub) => actionButton(view, hub.blocked ? "unblock" : "block", [hub.identifier]),
        },
      ],
      rows,
      "No identifier stands out.",
    ),
  );
}

/** @param {View} view @param {{profile_id: string, size: number}[]} rows */
function largest(view, rows) {
  return card(
    "Largest profiles",
    hint("A very large profile may be several people."),
    table(
      [
        {
          title: "Profile",
          cell: ({ profile_id }) => html("a", { href: view.profileAddress(profile_id) }, html("code", {}, profile_id)),
        },
        { title: "Identifiers", look: "number", cell: ({ size }) => number(size) },
      ],
      rows,
      "No profile stands out.",
    ),
  );
}

/** @param {Tenant} tenant */
function policy(tenant) {
  const limits = Object.entries(tenant.limits).map(([type, most]) => `${type} ${most}`);
  const expiries = Object.entries(tenant.expire_after_days).map(([type, days]) => `${type} ${number(days)}`);
  const horizons = Object.entries(tenant.horizons).map(([type, ts]) => `${type} ${time(ts)}`);
  const settings = {
    "Most identifiers in a profile": number(tenant.max_profile_size),
    "Most of a type": limits.join(", ") || "no limits",
    "Confirm emails": tenant.confirm_emails ? "on" : "off",
    "Hashed emails": tenant.hashed_emails ? "on" : "off",
    "Weak types": tenant.weak_types.join(", ") || "none",
    "Weak joins": tenant.weak_joins,
    "Alias types": tenant.alias_types?.join(", ") || "none",
    "Days until expiry": expiries.join(", ") || "nothing expires",
    ...(horizons.length > 0 && { "Forgotten before": horizons.join(", ") }),
    "Hours until a purge": number(tenant.purge_after_hours),
    ...(tenant.purged_to > 0 && {
      "Purged to": `${tenant.purged_to}, and ${tenant.archive_purged_to} in the archive`,
    }),
    "Automatic repair": tenant.auto_repair ? "on" : "off",
    "Phone region": tenant.phone_region ?? "none",
  };
  return card("Policy", facts(settings, "settings"));
}

/** @param {Tenant} tenant */
function quota(tenant) {
  /** @param {number | null} most */
  const limit = (most) => (most === null ? "no limit" : number(most));
  const limits = {
    "Events a second": limit(tenant.quota.events_per_second),
    "Lookups a second": limit(tenant.quota.lookups_per_second),
    "Most identifiers": limit(tenant.quota.identifiers),
  };
  return card("Quota", facts(limits, "settings"));
}

/** @param {View} view */
function deletion(view) {
  const name = input({});
  const outcome = html("div");
  let inDoubt = false;
  let isSending = false;

  async function submit() {
    if (isSending) {
      return;
    }
    if (name.value !== view.tenant.name) {
      setChildren(outcome, notice("warning", "That is not this tenant's name"));
      return;
    }
    isSending = true;
    setChildren(outcome, hint("Deleting…"));
    try {
      const { unconfirmed_nodes: unconfirmed = [] } = await view.tenant.delete(name.value);
      sessionStorage.setItem(JUST_DELETED, JSON.stringify({ name: view.tenant.name, unconfirmed }));
      // The list of tenants and the address both name it.
      history.replaceState(null, "", address("deleted", {}));
      location.reload();
    } catch (error) {
      isSending = false;
      inDoubt ||= leavesDoubt(error);
      setChildren(outcome, failedWriteNotice(error, inDoubt));
    }
  }

  return card(
    "Deletion",
    hint("This ends the tenant, with its graph, its keys and its backups. It cannot be undone."),
    form("Delete for good", submit, field("Its name, to confirm", name)),
    outcome,
  );
}
