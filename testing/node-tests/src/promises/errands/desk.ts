import { eventually, mayRetry, type Reply, send } from "../http.js";
import type { Nodes } from "../nodes/nodes.js";
import { below } from "../random.js";

/** What one run of an errand works with. No other run uses its `name`, so the right answers need no model. */
export class Desk {
  readonly path: string;

  constructor(
    readonly nodes: Nodes,
    readonly tenant: string,
    readonly name: string,
  ) {
    this.path = `/v1/tenants/${tenant}`;
  }

  anyUrl(): string {
    return this.nodes.url(below(this.nodes.size));
  }

  /** Gives the position of the delivery that was acknowledged. */
  async link(identifiers: string[], ts = Date.now()): Promise<number> {
    type Answer = { results: [{ position: number }] };
    return (await this.nodes.ask<Answer>(`${this.path}/events`, { body: [{ ts, identifiers }] })).results[0].position;
  }

  newKey(scope: string): Promise<{ key: string; key_id: string }> {
    return this.nodes.ask(`${this.path}/keys`, { body: { scope } });
  }

  /** Repeats a call until some node gives a final answer, which may be an error. */
  insist(rest: string, method = "GET"): Promise<Reply> {
    return eventually(`an answer to ${method} ${this.path}${rest}`, async () => {
      const reply = await send(this.anyUrl() + this.path + rest, this.nodes.key, { method });
      return !mayRetry(reply) && reply;
    });
  }

  /** 0 if the identifier is unknown. */
  async sizeOf(identifier: string): Promise<number> {
    const { text } = await this.insist(`/resolve?identifier=${identifier}`);
    const { size, error } = JSON.parse(text);
    if (error !== undefined && error !== "unknown_identifier") {
      throw new Error(`a lookup of ${identifier} gave ${text}`);
    }
    return size ?? 0;
  }

  /** The nodes that show this identifier's profile to that key. */
  async nodesShowing(identifier: string, key: string, options = ""): Promise<string[]> {
    const path = `${this.path}/resolve?identifier=${identifier}${options}`;
    const replies = await Promise.all(this.nodes.all().map((node) => send(this.nodes.url(node) + path, key)));
    return replies.flatMap(({ status }, node) => (status === 200 ? `node-${node}` : []));
  }

  /** Runs a command that the manual calls safe to repeat, until it succeeds. */
  async repeatCommand(...command: string[]): Promise<void> {
    let said = "";
    await eventually(command.join(" "), async () => {
      const { code, stderr } = await this.nodes.operate(below(this.nodes.size), ...command, "-t", this.tenant);
      said = stderr;
      return code === 0;
    }).catch((error) => Promise.reject(new Error(`${error.message}: ${said}`)));
  }
}
