import assert from "node:assert/strict";
import type { EventEntry, PolicyChange, Profile, Result, TenantInfo } from "../api.js";
import { type Call, type Reply, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below } from "../random.js";

export type Statements = Record<string, (user: User) => Promise<unknown>>;

let tenantsMade = 0;

/** Somebody with a new tenant, whose every call goes to a node picked at random. */
export class User {
  readonly tenant = `t${tenantsMade++}`;
  private eventsSent = 0;

  private constructor(readonly nodes: Nodes) {}

  static async create(nodes: Nodes): Promise<User> {
    const user = new User(nodes);
    await nodes.ask(`/v1/tenants/${user.tenant}`, { method: "PUT", body: {} });
    return user;
  }

  /** A path is taken below the tenant's own, or from the root if it starts with `~`. */
  call(path: string, call?: Call, key: string | null = this.nodes.key): Promise<Reply> {
    const full = path.startsWith("~") ? path.slice(1) : `/v1/tenants/${this.tenant}${path}`;
    return send(this.nodes.url(below(this.nodes.size)) + full, key, call);
  }

  async ok<Answer = Record<string, unknown>>(path: string, call?: Call, key?: string): Promise<Answer> {
    const { status, text } = await this.call(path, call, key);
    assert.equal(status, 200, `${path}: ${text}`);
    return JSON.parse(text);
  }

  async fails(status: number, path: string, call?: Call, key?: string | null): Promise<Record<string, unknown>> {
    const reply = await this.call(path, call, key);
    const what = `${path.slice(0, 100)} ${JSON.stringify(call)?.slice(0, 150)}: ${reply.text.slice(0, 200)}`;
    assert.equal(reply.status, status, `${reply.status} for ${what}`);
    const answer = JSON.parse(reply.text);
    assert.deepEqual([typeof answer.error, typeof answer.message], ["string", "string"], what);
    return answer;
  }

  put(change: PolicyChange): Promise<TenantInfo> {
    return this.ok("", { method: "PUT", body: change });
  }

  info(): Promise<TenantInfo> {
    return this.ok("");
  }

  async post(body: unknown, key?: string): Promise<Result[]> {
    return (await this.ok<{ results: Result[] }>("/events", { body }, key)).results;
  }

  async event(op: string, identifiers: unknown[], fields: object = {}): Promise<Result> {
    const [result] = await this.post([{ op, id: `e${this.eventsSent++}`, identifiers, ...fields }]);
    assert.ok(result);
    return result;
  }

  link(identifiers: unknown[], ts: unknown = 1): Promise<Result> {
    return this.event("link", identifiers, { ts });
  }

  resolve(identifier: string): Promise<Profile> {
    return this.ok(`/resolve?members=true&identifier=${encodeURIComponent(identifier)}`);
  }

  async logged({ position = 0 }: Result): Promise<EventEntry | undefined> {
    return (await this.ok<{ events: EventEntry[] }>(`/log?after=${position - 1}&limit=1`)).events[0];
  }

  newKey(scope: string): Promise<{ key: string; key_id: string }> {
    return this.ok("/keys", { body: { scope } });
  }
}

/** Runs every case, so that one failure does not hide the next. */
export async function each<Case>(cases: readonly Case[], check: (given: Case) => Promise<unknown>): Promise<void> {
  const failures: string[] = [];
  for (const given of cases) {
    await check(given).catch((error) => failures.push(`${JSON.stringify(given)?.slice(0, 150)}: ${error.message}`));
  }
  assert.ok(failures.length === 0, failures.join("\n"));
}
