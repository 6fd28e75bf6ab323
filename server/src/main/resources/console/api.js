/**
 * @typedef {[string, string]} Pair
 * @typedef {{pair: Pair, ts: number | null}} Link
 * @typedef {{pair: Pair, reason: string}} HeldPair
 * @typedef {HeldPair & {ts: number | null, was_linked: boolean, by_last_block?: boolean}} Hold
 * @typedef {{profile_id: string, version: number, as_of: number, size: number}} Profile
 * @typedef {Profile & {links: Link[], truncated: boolean}} LinkedProfile
 * @typedef {{identifier: string, partners: number, blocked: boolean}} Hub
 * @typedef {{received_at: number, source: string, id: string | null, reason: string, identifier?: string}} Refusal
 * @typedef {"unlink" | "release" | "retry" | "block" | "unblock" | "erase" | "unsuppress"} Op
 * @typedef {{op: Op, id: string, identifiers: string[], ts?: number, suppress?: boolean,
 *   if_one_person?: boolean, if_profile?: string, if_version?: number}} Event
 * @typedef {{status: string, position?: number, held?: HeldPair[], reason?: string, message?: string, removed?: number,
 *   held_partners?: string[], suppressed?: string[]}} Result The console itself adds `suppressed`
 * @typedef {{state: "on" | "read_only" | "off", url: string | null, keys_archived: boolean,
 *   tenants: {tenant: string, position: number | null, archived_to: number | null, snapshot_at: number | null,
 *   error: string | null}[]}} Backups
 * @typedef {{answered: number, overloaded: number, unavailable: number, within_ms: Record<string, number>}} Requests
 * @typedef {{uptime_ms: number, events_saved: number, events_refused: number, events_handed_back: number,
 *   bytes: number, limit_bytes: number, replicas: number, leaderless_replicas: number, writes: Requests,
 *   lookups: Requests}} NodeActivity
 * @typedef {{nodes: Record<string, NodeActivity>, missing_nodes: string[]}} Activity
 * @typedef {{as_of: number} &
 *   Record<"identifiers_by_type" | "profiles_by_size" | "held_by_reason", Record<string, number>>} Stats
 * @typedef {{id: string, url: string, state: string, zone: string, bytes: number}} ClusterNode
 * @typedef {{leader: string | null, replicas: string[]}} Group
 * @typedef {Group & {id: number, bytes: number}} Shard
 * @typedef {{node: string, kind: string, message: string}} Problem
 * @typedef {{level: number, nodes: ClusterNode[], shards: Shard[], problems: Problem[], control: Group}} Cluster
 * @typedef {{position: number, identifiers: number, profiles: number, held: number, shards: number[],
 *   max_profile_size: number, limits: Record<string, number>, weak_types: string[], auto_repair: boolean,
 *   confirm_emails: boolean, hashed_emails: boolean, weak_joins: string, notices: {message: string}[],
 *   alias_types?: string[], purge_after_hours: number, purged_to: number, archive_purged_to: number,
 *   quota: Record<"events_per_second" | "lookups_per_second" | "identifiers", number | null>,
 *   phone_region: string | null, expire_after_days: Record<string, number>,
 *   horizons: Record<string, number>, tenant_id: string}} Tenant
 */

/** A node answers within 8 seconds; the rest is for downloading a large profile. */
const TIMEOUT_MS = 20_000;
/** By then the nodes have given up a request that said when it was sent. */
const EXPIRY_MS = 8000;
const LARGEST_PAGE = "1000";
const LOOKUPS_PER_REQUEST = 1000;
/** Listing a tenant's types reads all of it, so the list is kept this many times as long as that took. */
const TYPES_KEPT_TIMES = 20;

/** @type {Map<string, {names: string[], until: number}>} By the tenant's ID. */
const keptTypes = new Map();

export class ApiError extends Error {
  /** @param {string} code @param {string} message @param {number} status */
  constructor(code, message, status = 0) {
    super(message);
    this.code = code;
    this.status = status;
  }
}

/** @param {unknown} error */
export function isAboutKey(error) {
  return error instanceof ApiError && ["unauthorized", "forbidden"].includes(error.code);
}

/** Whether a write that failed so may have been saved. @param {unknown} error */
export function leavesDoubt(error) {
  return error instanceof ApiError && ["no_answer", "unavailable", "set_aside"].includes(error.code);
}

/** The HTTP API of the node that served this page. */
export class Api {
  #key;

  /** @param {string} key */
  constructor(key) {
    this.#key = key;
  }

  /** @returns {Promise<{tenant: string | null, scope: string, cluster_admin: boolean, now?: number, now_unconfirmed?: boolean}>} */
  ownKey() {
    return this.call("/v1/key");
  }

  /** @returns {Promise<{tenants: string[]}>} */
  tenants() {
    return this.call("/v1/tenants");
  }

  /** @returns {Promise<Cluster>} */
  cluster() {
    return this.call("/v1/cluster");
  }

  /** @returns {Promise<Activity>} */
  activity() {
    return this.call("/v1/cluster/activity");
  }

  /** @returns {Promise<Backups>} */
  backups() {
    return this.call("/v1/backup");
  }

  /**
   * @template Answer
   * @param {string} path
   * @param {unknown} [body] makes the call a POST
   * @param {string} [method]
   * @returns {Promise<Answer>}
   */
  async call(path, body, method = body ? "POST" : "GET") {
    let response;
    let answer;
    try {
      response = await fetch(path, {
        method,
        headers: { authorization: `Bearer ${this.#key}` },
        body: JSON.stringify(body),
        cache: "no-store",
        signal: AbortSignal.timeout(TIMEOUT_MS),
      });
      answer = await response.json();
    } catch {
      throw new ApiError("no_answer", "check that it is running, or open the console on another node");
    }
    if (!response.ok) {
      throw new ApiError(answer.error, answer.message ?? `HTTP status ${response.status}`, response.status);
    }
    return answer;
  }
}

/** The calls on one tenant: the one that had the name at the first call, and never a later one. */
export class TenantApi {
  #api;
  #path;
  /** @type {Promise<string> | undefined} */
  #id;

  /** @param {Api} api @param {string} name */
  constructor(api, name) {
    this.#api = api;
    this.#path = `/v1/tenants/${encodeURIComponent(name)}`;
    this.name = name;
  }

  /** @param {string} confirm @returns {Promise<{unconfirmed_nodes?: string[]}>} */
  delete(confirm) {
    return this.#write("DELETE", "", { confirm });
  }

  /** @returns {Promise<Tenant>} */
  summary() {
    return this.#get("");
  }

  /** @param {string} id @returns {Promise<Profile & {identifiers: [string, ...string[]], redirected_from?: string}>} */
  profile(id) {
    return this.#get(`profiles/${encodeURIComponent(id)}`, { members: "true" });
  }

  /** An identifier as the tenant spells it, or undefined if it is unknown. @param {string} identifier */
  async spelling(identifier) {
    // The path from an identifier to itself is its normalised form.
    return (await this.explain(identifier, identifier)).path?.[0];
  }

  /** @param {string} identifier @returns {Promise<Profile>} */
  resolve(identifier) {
    return this.#get("resolve", { identifier });
  }

  /** @param {string} identifier @returns {Promise<LinkedProfile>} */
  links(identifier) {
    return this.#get("links", { identifier });
  }

  /** @param {string} identifier @returns {Promise<LinkedProfile & {held: HeldPair[], identifiers?: string[]}>} */
  subject(identifier) {
    return this.#get("subject", { identifier });
  }

  /**
   * @param {string} from
   * @param {string} to
   * @returns {Promise<{as_of: number, path: string[] | null, links: Link[]}>}
   */
  explain(from, to) {
    return this.#get("explain", { from, to });
  }

  /**
   * Reads pages of held pairs until it has enough.
   * @param {string | undefined} identifier only this one's
   * @param {number} enough
   */
  async held(identifier, enough) {
    /** @type {Hold[]} */
    const holds = [];
    /** @type {string | null | undefined} */
    let cursor;
    while (cursor !== null && holds.length < enough) {
      /** @type {{held: Hold[], cursor: string | null}} */
      const page = await this.#get("held", { identifier, cursor, details: "true", limit: LARGEST_PAGE });
      holds.push(...page.held);
      cursor = page.cursor;
    }
    return { holds, isWhole: cursor === null };
  }

  /** @param {string} identifier */
  async allHeld(identifier) {
    return (await this.held(identifier, Number.POSITIVE_INFINITY)).holds;
  }

  /** @param {string} identifier in any spelling, and perhaps never seen */
  async isBlocked(identifier) {
    /** @type {{blocked: boolean}} */
    const { blocked } = await this.#get("held", { identifier, details: "true", limit: "1" });
    return blocked;
  }

  /** The pairs that have no blocked end. It reads no more of the blocks than it must. @param {Hold[]} holds */
  async freeOfBlocks(holds) {
    let free = holds;
    /** @type {string | null | undefined} */
    let cursor;
    while (cursor !== null && free.length > 0) {
      const page = await this.blocked({ cursor, limit: LARGEST_PAGE });
      const blocked = new Set(page.blocked);
      free = free.filter(({ pair }) => !pair.some((end) => blocked.has(end)));
      cursor = page.cursor;
    }
    return new Set(free);
  }

  /** The pairs whose ends are in one profile all the same. @param {Hold[]} holds */
  async withinProfiles(holds) {
    const ids = await this.profileIds(holds.flatMap(({ pair }) => pair));
    return holds.filter(({ pair: [one, other] }) => ids.has(one) && ids.get(one) === ids.get(other));
  }

  /** Of those that are known. @param {string[]} wanted */
  async profileIds(wanted) {
    const ends = [...new Set(wanted)];
    /** @type {Map<string, string>} */
    const ids = new Map();
    for (let from = 0; from < ends.length; from += LOOKUPS_PER_REQUEST) {
      const identifiers = ends.slice(from, from + LOOKUPS_PER_REQUEST);
      /** @type {{profiles: (Profile | null)[]}} */
      const { profiles } = await this.#api.call(await this.#url("resolve"), { identifiers });
      for (const [index, identifier] of identifiers.entries()) {
        const profile = profiles[index];
        if (profile) {
          ids.set(identifier, profile.profile_id);
        }
      }
    }
    return ids;
  }

  /** @param {{cursor?: string, limit?: string}} query @returns {Promise<{blocked: string[], cursor: string | null}>} */
  blocked(query) {
    return this.#get("blocked", query);
  }

  /** @returns {Promise<{largest_profiles: {profile_id: string, size: number}[], busiest_hubs: Hub[]}>} */
  hotspots() {
    return this.#get("hotspots");
  }

  /** @param {number} atLeast @returns {Promise<Stats>} */
  stats(atLeast) {
    return this.#get("stats", { at_least: String(atLeast) });
  }

  /** The types that its policy names, and those of which it lately had identifiers. */
  async types() {
    const began = performance.now();
    const { tenant_id: id, alias_types: aliases = [], weak_types: weak } = await this.summary();
    let kept = keptTypes.get(id);
    if (!kept || kept.until < began) {
      const names = Object.keys((await this.stats(0)).identifiers_by_type);
      kept = { names, until: began + TYPES_KEPT_TIMES * (performance.now() - began) };
      keptTypes.set(id, kept);
    }
    return [...kept.names, ...aliases, ...weak];
  }

  /** @returns {Promise<{refusals: Refusal[]}>} */
  refusals() {
    return this.#get("refusals");
  }

  /** @param {Event[]} events */
  async send(events) {
    /** @type {{results: [Result, ...Result[]]}} */
    const { results } = await this.#write("POST", "events", {}, events);
    return results;
  }

  /**
   * A request that lies in a paused node's socket, or between two nodes, must not undo what the operator then does at
   * another node. So it expires, and a failure that leaves it in doubt is shown only then.
   * @template Answer
   * @param {string} method
   * @param {string} call
   * @param {Record<string, string>} query
   * @param {unknown} [body]
   * @returns {Promise<Answer>}
   */
  async #write(method, call, query, body) {
    const { now } = await this.#api.ownKey();
    const expiry = performance.now() + EXPIRY_MS;
    const url = await this.#url(call, { ...query, sent_at: now?.toString() });
    try {
      return await this.#api.call(url, body, method);
    } catch (error) {
      if (leavesDoubt(error)) {
        await new Promise((resolve) => setTimeout(resolve, expiry - performance.now()));
      }
      throw error;
    }
  }

  /**
   * @template Answer
   * @param {string} call
   * @param {Record<string, string | undefined>} [query]
   * @returns {Promise<Answer>}
   */
  async #get(call, query) {
    return this.#api.call(await this.#url(call, query));
  }

  /** @param {string} call @param {Record<string, string | undefined>} [query] */
  async #url(call, query) {
    const id = await this.#identify();
    const given = Object.entries({ ...query, tenant_id: id }).flatMap(([name, value]) =>
      value === undefined ? [] : [[name, value]],
    );
    // A node refuses a bare plus where it could be part of a phone number or an address.
    const encoded = new URLSearchParams(given).toString().replaceAll("+", "%20");
    return `${this.#path}${call && `/${call}`}${encoded && `?${encoded}`}`;
  }

  #identify() {
    this.#id ??= this.#api.call(this.#path).then(
      (/** @type {Tenant} */ tenant) => tenant.tenant_id,
      (error) => {
        this.#id = undefined;
        throw error;
      },
    );
    return this.#id;
  }
}
