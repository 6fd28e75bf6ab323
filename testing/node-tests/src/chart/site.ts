import { randomInt } from "node:crypto";
import { mkdirSync, mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Manifests } from "./helm.js";

/** What outlives a pod: volumes, secrets, the host's tmpfs, and DNS in the form of a hosts file for the JVMs. */
export class Site {
  readonly disk = mkdtempSync(join(tmpdir(), "idgraph-chart-"));
  readonly tmpfs = mkdtempSync("/dev/shm/idgraph-chart-");
  readonly hostsFile = join(this.disk, "hosts");
  private readonly subnet = `127.${randomInt(1, 255)}.${randomInt(255)}`;
  private readonly addresses = new Map<string, string>();
  private addressesGiven = 0;

  pathOf(kind: "secret" | "configmap" | "claim" | "log", name: string): string {
    return join(this.disk, `${kind}-${name}`);
  }

  apply({ metadata, data }: Manifests["ConfigMap"]): void {
    const directory = this.pathOf("configmap", metadata.name);
    remove(directory);
    mkdirSync(directory);
    for (const [name, content] of Object.entries(data ?? {})) {
      writeFileSync(join(directory, name), content);
    }
  }

  get credentials(): string {
    return this.pathOf("secret", "idgraph-credentials");
  }

  credential(file: string): string {
    return readFileSync(join(this.credentials, file), "utf8").trim();
  }

  newAddress(): string {
    return `${this.subnet}.${++this.addressesGiven}`;
  }

  publish(name: string, address: string): void {
    this.addresses.set(name, address);
    writeFileSync(`${this.hostsFile}.new`, [...this.addresses].map(([host, at]) => `${at} ${host}\n`).join(""));
    renameSync(`${this.hostsFile}.new`, this.hostsFile);
  }
}

export function remove(path: string): void {
  rmSync(path, { recursive: true, force: true });
}
