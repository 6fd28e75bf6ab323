import assert from "node:assert/strict";
import type { Change, ChangePage, Profile } from "../api.js";
import { eventually, jsonLines, mayRetry, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below, chance } from "../random.js";
import { query } from "./requests.js";

export interface Export {
  asOf: number;
  cursor: string;
  /** Each identifier's profile ID. */
  ids: Map<string, string>;
}

export function exportOf(nodes: Nodes, tenant: string): Promise<Export> {
  return eventually(`an export of ${tenant}`, async () => {
    const { status, text } = await send(
      `${nodes.url(below(nodes.size))}/v1/tenants/${tenant}/export?end=true`,
      nodes.key,
    );
    const [head, ...rest] = status === 200 ? jsonLines<Profile & { cursor: string; end?: boolean }>(text) : [];
    const ids = rest
      .slice(0, -1)
      .flatMap((line) => line.identifiers?.map((each) => [each, line.profile_id] as const) ?? []);
    return head && rest.at(-1)?.end && { asOf: head.as_of, cursor: head.cursor, ids: new Map(ids) };
  });
}

/** A copy that is kept as the manual says, through any node, and that remembers each of its states. */
export class Mirror {
  readonly changes: Change[] = [];
  /** The error that ended its feed. */
  refusal: string | undefined;
  asOf: number;
  private cursor: string;

  constructor(
    private readonly nodes: Nodes,
    readonly tenant: string,
    readonly start: Export,
  ) {
    this.asOf = start.asOf;
    this.cursor = start.cursor;
  }

  /** Asks for one page, by either call. */
  async poll(): Promise<void> {
    const { nodes, tenant, cursor } = this;
    const [url, limit, isOfMany] = [nodes.url(below(nodes.size)), 1 + below(500), chance(0.5)];
    const reply = await (isOfMany
      ? send(`${url}/v1/changes`, nodes.key, { body: { after: { [tenant]: cursor }, limit, wait: 1 } })
      : send(`${url}/v1/tenants/${tenant}/changes${query({ cursor, limit, wait: 1 })}`, nodes.key));
    const answer = mayRetry(reply) ? undefined : JSON.parse(reply.text);
    const page: ChangePage | undefined = answer?.tenants ? answer.tenants[tenant] : answer;
    if (!page || page.error === "unavailable" || page.error === "overloaded") {
      return;
    }
    if (page.error) {
      this.refusal = page.error;
      return;
    }
    this.changes.push(...page.changes);
    [this.cursor, this.asOf] = [page.cursor, page.as_of];
  }

  /** The export must be the copy as it was at that position, and no change may have come twice. */
  async assertEquals({ ids, asOf }: Export, position = asOf, amend = (_: Export["ids"]) => {}): Promise<void> {
    await eventually(
      `the copy of ${this.tenant} to reach ${position}`,
      async () => this.asOf >= position || this.refusal,
    );
    assert.ok(this.asOf >= position, `the feed of ${this.tenant} ended with ${this.refusal}`);
    const copy = new Map(this.start.ids);
    const changes = this.changes.filter((change) => change.position <= position);
    assert.equal(new Set(changes.map((change) => JSON.stringify(change))).size, changes.length);
    for (const { moved, removed } of changes) {
      for (const identifier of removed ?? []) {
        copy.delete(identifier);
      }
      for (const [identifier, id] of Object.entries(moved)) {
        copy.set(identifier, id);
      }
    }
    amend(copy);
    const differing = [...copy.keys(), ...ids.keys()].filter((each) => copy.get(each) !== ids.get(each));
    assert.deepEqual(differing.slice(0, 8), [], `${this.tenant} differs at ${position}: ${differing.slice(0, 8)}`);
  }
}
