import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once, setMaxListeners } from "node:events";
import { closeSync, mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import type { IncomingMessage } from "node:http";
import { request } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { forward } from "./forwarder.js";
import { type Container, type Manifests, NAMESPACE, type NodeContainer, run } from "./helm.js";
import { remove, type Site } from "./site.js";

const CALL_MILLIS = 60_000;

/**
 * One pod of the rendered chart, as plain processes. Its arguments and environment are the chart's, except that mount
 * paths become directories and that it listens on ports of its own, to which the pod's address forwards the chart's.
 */
export class Pod {
  readonly name: string;
  private readonly host: string;
  private readonly node: NodeContainer;
  private readonly network = new AbortController();
  private process?: ChildProcess;
  private exited?: Promise<unknown[]>;

  constructor(
    private readonly site: Site,
    private readonly entrypoint: string,
    private readonly set: Manifests["StatefulSet"]["spec"],
    private readonly ordinal: number,
    readonly address: string,
  ) {
    this.name = `idgraph-${ordinal}`;
    this.host = `${this.name}.${set.serviceName}.${NAMESPACE}.svc`;
    this.node = set.template.spec.containers[0];
    setMaxListeners(0, this.network.signal);
  }

  /** Returns once the pod is initialized. */
  async start(): Promise<void> {
    writeFileSync(this.site.pathOf("log", this.name), "");
    this.site.publish(this.host, this.address);
    for (const { containerPort } of this.node.ports) {
      await forward(this.address, containerPort, this.ownPort(containerPort), this.network.signal);
    }
    for (const container of this.set.template.spec.initContainers) {
      this.launch(container);
      assert.deepEqual(await this.exited, [0, null], this.log());
    }
    this.launch(this.node);
  }

  async delete(signal: NodeJS.Signals): Promise<void> {
    this.process?.kill(signal);
    await this.exited;
    this.network.abort();
    remove(join(this.site.tmpfs, this.name));
  }

  hasCrashed(): boolean {
    return !this.process?.killed && (this.process?.exitCode ?? this.process?.signalCode) != null;
  }

  log(): string {
    return readFileSync(this.site.pathOf("log", this.name), "utf8");
  }

  async passes(probe: "startupProbe" | "readinessProbe"): Promise<boolean> {
    const { scheme, port, path } = this.node[probe].httpGet;
    assert.deepEqual([scheme, port], ["HTTPS", "https"]);
    return (await this.send("GET", path, {})) !== undefined;
  }

  /** Calls with the admin key. Gives nothing unless the call succeeds. */
  call<Answer>(method: string, path: string, body?: unknown): Promise<Answer | undefined> {
    return this.send(method, path, { authorization: `Bearer ${this.site.credential("admin.key")}` }, body);
  }

  /** As `kubectl exec POD -- idgraph ARGS` would. */
  async exec(...args: string[]): Promise<string> {
    return (await run(this.entrypoint, args, { env: this.environment(this.node) })).stdout;
  }

  private async send<Answer>(method: string, path: string, headers: Record<string, string>, body?: unknown) {
    const port = this.node.ports.find(({ name }) => name === "https")?.containerPort;
    const target = { host: this.address, port, servername: this.host, ca: this.site.credential("ca.crt") };
    try {
      const response = await new Promise<IncomingMessage>((resolve, reject) =>
        request({ ...target, method, path, headers, agent: false, signal: AbortSignal.timeout(CALL_MILLIS) }, resolve)
          .on("error", reject)
          .end(JSON.stringify(body)),
      );
      const answer = JSON.parse(await text(response)) as Answer;
      return response.statusCode === 200 ? answer : undefined;
    } catch {
      return undefined;
    }
  }

  private launch(container: Container): void {
    const env = this.environment(container);
    const args = container.args.map((arg) =>
      expand(arg, env).replace(/(?<=^--(peer-)?port=)\d+/, (port) => String(this.ownPort(Number(port)))),
    );
    const log = openSync(this.site.pathOf("log", this.name), "a");
    this.process = spawn(this.entrypoint, args, { env, stdio: ["ignore", log, log] });
    this.exited = once(this.process, "exit");
    closeSync(log);
  }

  private ownPort(containerPort: number): number {
    return containerPort + this.node.ports.length * (this.ordinal + 1);
  }

  private environment(container: Container): NodeJS.ProcessEnv {
    const fields: Record<string, string> = {
      "metadata.name": this.name,
      // Kubernetes gives an empty value for a label that a pod lacks.
      "metadata.labels['topology.kubernetes.io/zone']": ["east", "west", "north"][this.ordinal] ?? "",
    };
    const env: NodeJS.ProcessEnv = { PATH: process.env.PATH, JAVA_HOME: process.env.JAVA_HOME };
    for (const { name, value = "", valueFrom } of container.env) {
      env[name] = valueFrom ? fields[valueFrom.fieldRef.fieldPath] : this.mounted(expand(value, env), container);
    }
    env.IDGRAPH_JAVA_OPTIONS = `${env.IDGRAPH_JAVA_OPTIONS ?? ""} -Djdk.net.hosts.file=${this.site.hostsFile}`;
    return env;
  }

  private mounted(value: string, container: Container): string {
    if (!value.startsWith("/")) {
      return value;
    }
    const mount = container.volumeMounts.find(({ mountPath }) => `${value}/`.startsWith(`${mountPath}/`));
    assert.ok(mount, `${value} is on no volume`);
    const directory = this.directoryOf(mount.name);
    mkdirSync(directory, { recursive: true });
    return directory + value.slice(mount.mountPath.length);
  }

  private directoryOf(name: string): string {
    if (name === this.set.volumeClaimTemplates[0].metadata.name) {
      return this.site.pathOf("claim", this.name);
    }
    const volume = this.set.template.spec.volumes.find((candidate) => candidate.name === name);
    assert.ok(volume, `there is no volume ${name}`);
    if (volume.secret) {
      return this.site.pathOf("secret", volume.secret.secretName);
    }
    if (volume.configMap) {
      return this.site.pathOf("configmap", volume.configMap.name);
    }
    return volume.hostPath ? join(this.site.tmpfs, "host") : join(this.site.tmpfs, this.name, name);
  }
}

function expand(value: string, env: NodeJS.ProcessEnv): string {
  return value.replace(/\$\((\w+)\)/g, (_, name) => env[name] ?? assert.fail(`${name} is not set before ${value}`));
}
