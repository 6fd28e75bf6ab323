import { ActivityCards } from "./activity-cards.js";
import { html, setChildren } from "./dom.js";
import { table } from "./tables.js";
import { count, mebibytes, number, time } from "./text.js";
import { announce, badge, card, errorNotice, facts, hint, notice, row } from "./widgets.js";

/**
 * @import { Activity, Backups, Cluster, Group, Problem, Shard } from "./api.js"
 * @import { View } from "./view.js"
 * @import { Tone } from "./widgets.js"
 */

const REFRESH_MS = 2000;
const BACKUPS_REFRESH_MS = 5000;
const MOST_TENANTS_LISTED = 3;
const MOST_NAMES_LISTED = 8;
const LATE_MS = 3000;
const MOST_SHARDS_LISTED = 200;

/** @type {Record<string, Tone>} */
const NODE_TONES = { up: "good", down: "bad" };

/** @param {View} view */
export async function clusterPage(view) {
  if (!view.session.isClusterAdmin) {
    return [notice("neutral", "This page needs the cluster's admin key", "Other keys see only tenants.")];
  }
  const verdict = html("div", {}, hint("Loading…"));
  const backups = html("div");
  const archive = html("div");
  const figures = html("div");
  const plots = new ActivityCards(view.left);
  const details = html("div", { class: "stack" });
  /** @type {Activity | undefined} */
  let activity;
  /** @type {number | undefined} */
  let level;

  async function refresh() {
    if (view.left.aborted) {
      return;
    }
    const late = setTimeout(() => {
      announce(verdict, notice("warning", "This node is slow to answer", "Anything shown below may be out of date."));
    }, LATE_MS);
    try {
      const cluster = await view.session.api.cluster();
      level = cluster.level;
      announce(verdict, judge(cluster, activity));
      setChildren(figures, summary(cluster));
      setChildren(details, nodes(cluster), shards(cluster), hint(`Read at ${time(Date.now())} UTC.`));
    } catch (error) {
      announce(verdict, errorNotice(error));
      setChildren(figures);
      setChildren(details);
    }
    clearTimeout(late);
    setTimeout(refresh, REFRESH_MS);
  }

  /** Apart from the rest, since it needs no control group. */
  async function refreshActivity() {
    activity = await view.session.api.activity().catch(() => undefined);
    if (!view.left.aborted) {
      plots.add(activity, level);
      setTimeout(refreshActivity, REFRESH_MS);
    }
  }

  /** Apart from the rest, since it waits for the control group and every shard. */
  async function refreshBackups() {
    if (!view.left.aborted) {
      const unknown = () => notice("warning", "The state of backups is unknown", "The cluster did not tell it.");
      const status = await view.session.api.backups().catch(() => undefined);
      announce(backups, status ? judgeBackups(status) : unknown());
      setChildren(archive, status?.state === "on" && backupFacts(status));
      setTimeout(refreshBackups, BACKUPS_REFRESH_MS);
    }
  }

  void refresh();
  void refreshActivity();
  void refreshBackups();
  return [verdict, backups, figures, plots.element, archive, details];
}

/** @param {Backups} backups */
function judgeBackups({ state, url, keys_archived, tenants }) {
  if (state !== "on") {
    const why = state === "off" ? "The cluster has no archive." : `The cluster only reads ${url}, since its restore.`;
    return notice("warning", "Not backed up", why, "Run “idgraph backup set URL”.");
  }
  const lacking = tenants.filter(({ archived_to, error }) => archived_to === null || error !== null);
  if (keys_archived && lacking.length === 0) {
    return notice("good", "Backups are on", `The archive is ${url}.`);
  }
  return notice(
    "warning",
    "Backups are incomplete",
    !keys_archived && "Names, keys and revocations are not archived yet.",
    ...lacking.slice(0, MOST_TENANTS_LISTED).map(({ tenant, error }) => `${tenant}: ${error ?? "no snapshot yet"}.`),
    "“idgraph backup status” has each tenant.",
  );
}

/** @param {Backups} backups */
function backupFacts({ keys_archived, tenants }) {
  const snapshots = tenants.flatMap(({ snapshot_at }) => snapshot_at ?? []);
  const unarchived = tenants.map(({ position, archived_to }) =>
    position === null || archived_to === null ? null : Math.max(0, position - archived_to),
  );
  const values = {
    "Tenants that can be restored": `${number(tenants.filter(({ archived_to }) => archived_to !== null).length)} of ${number(tenants.length)}`,
    "Log entries not yet archived": unarchived.includes(null)
      ? "unknown"
      : number(unarchived.reduce((/** @type {number} */ sum, entries) => sum + (entries ?? 0), 0)),
    "Oldest of their last snapshots (UTC)":
      snapshots.length > 0 ? time(snapshots.reduce((a, b) => Math.min(a, b))) : "none yet",
    "Names and keys": keys_archived ? "archived" : "not yet archived",
  };
  return card("Backups", facts(values, "settings"));
}

/** @param {Cluster} cluster @param {Activity | undefined} activity */
function judge(cluster, activity) {
  const unwell = cluster.nodes.filter((node) => node.state !== "up").length;
  const leaderless = cluster.shards.filter((shard) => shard.leader === null).length;
  const problems = [
    !knowsLeaders(cluster) && "The control group has no leader, so the state of nodes and shards is unknown.",
    knowsLeaders(cluster) && leaderless > 0 && `No leader for ${count(leaderless, "shard")}.`,
    knowsLeaders(cluster) && unwell > 0 && `Not up: ${unwell} of ${count(cluster.nodes.length, "node")}.`,
    ...eachOnce(cluster.problems),
  ];
  if (!problems.some(Boolean)) {
    return notice("good", "Healthy", "Every node is up, and every shard has a leader.");
  }
  // Shards serve without the control group, so then only their replicas can tell.
  const reached = Object.values(activity?.nodes ?? {}).filter(({ replicas }) => replicas > 0);
  const servesNothing = knowsLeaders(cluster)
    ? leaderless > 0 && leaderless === cluster.shards.length
    : reached.length > 0 && reached.every((node) => node.leaderless_replicas === node.replicas);
  if (servesNothing) {
    return notice("bad", "Unavailable", "No shard that this node can reach has a leader.", ...problems);
  }
  return notice(leaderless > 0 || !knowsLeaders(cluster) ? "bad" : "warning", "Degraded", ...problems);
}

/** Many nodes report the same problem, and many shards stall for one reason. @param {Problem[]} problems */
function eachOnce(problems) {
  /** @type {Map<string, {nodes: Set<string>, groups: Set<string>}>} */
  const byText = new Map();
  for (const { node, message } of problems) {
    const [, group, text = message] = /^(Shard \d+|The control group) serves nothing: (.*)$/s.exec(message) ?? [];
    const found = byText.get(text) ?? { nodes: new Set(), groups: new Set() };
    found.nodes.add(node);
    if (group) {
      found.groups.add(group.toLowerCase());
    }
    byText.set(text, found);
  }
  return [...byText].map(([text, { nodes, groups }]) =>
    groups.size > 0 ? `Nothing is served by ${some([...groups])}: ${text}.` : `On ${some([...nodes])}: ${text}.`,
  );
}

/** @param {string[]} names */
function some(names) {
  const more = names.length - MOST_NAMES_LISTED;
  return names.slice(0, MOST_NAMES_LISTED).join(", ") + (more > 0 ? ` and ${number(more)} more` : "");
}

/** Only a shard's leader reports its size. @param {number} bytes @param {Shard[]} shards those that it counts */
function size(bytes, shards) {
  return shards.every((shard) => shard.leader !== null) ? mebibytes(bytes) : "unknown";
}

/** Without the control group's leader nobody knows who leads. @param {Cluster} cluster */
function knowsLeaders(cluster) {
  return cluster.control.leader !== null;
}

/** @param {Cluster} cluster */
function summary(cluster) {
  return facts({
    Nodes: number(cluster.nodes.length),
    Shards: number(cluster.shards.length),
    "Data, all replicas": size(
      cluster.nodes.reduce((sum, node) => sum + node.bytes, 0),
      cluster.shards,
    ),
    "Control leader": cluster.control.leader ?? "none",
  });
}

/** @param {Cluster} cluster */
function nodes(cluster) {
  /** @param {(shard: Group) => boolean} test */
  const shardsWhere = (test) => number(cluster.shards.filter(test).length);
  return card(
    "Nodes",
    table(
      [
        { title: "Node", cell: ({ id }) => id },
        { title: "State", cell: ({ state }) => badge(NODE_TONES[state] ?? "warning", state) },
        { title: "Address", cell: ({ url }) => url },
        { title: "Zone", cell: ({ zone }) => zone || "none" },
        { title: "Replicas", look: "number", cell: ({ id }) => shardsWhere((shard) => shard.replicas.includes(id)) },
        {
          title: "Leading",
          look: "number",
          cell: ({ id }) => (knowsLeaders(cluster) ? shardsWhere((shard) => shard.leader === id) : "unknown"),
        },
        {
          title: "Data",
          look: "number",
          cell: ({ id, bytes }) =>
            size(
              bytes,
              cluster.shards.filter((shard) => shard.replicas.includes(id)),
            ),
        },
      ],
      cluster.nodes,
      "No nodes.",
    ),
  );
}

/** @param {Cluster} cluster */
function shards(cluster) {
  const states = new Map(cluster.nodes.map((node) => [node.id, node.state]));
  /** @param {string} id */
  const replica = (id) =>
    states.get(id) === "up" ? badge("neutral", id) : badge("warning", `${id} (${states.get(id) ?? "gone"})`);
  /** @param {Group} shard */
  const health = (shard) =>
    shard.leader === null ? -1 : shard.replicas.filter((id) => states.get(id) === "up").length;
  const worstFirst = cluster.shards.toSorted((a, b) => health(a) - health(b));
  return card(
    "Shards",
    worstFirst.length > MOST_SHARDS_LISTED && hint(`The ${MOST_SHARDS_LISTED} least healthy.`),
    table(
      [
        { title: "Shard", cell: ({ id }) => String(id) },
        { title: "Leader", cell: ({ leader }) => leader ?? badge("bad", knowsLeaders(cluster) ? "none" : "unknown") },
        { title: "Replicas", cell: ({ replicas }) => row(...replicas.map(replica)) },
        {
          title: "Data",
          look: "number",
          cell: (shard) => size(shard.bytes, [shard]),
        },
      ],
      worstFirst.slice(0, MOST_SHARDS_LISTED),
      "No shards.",
    ),
  );
}
