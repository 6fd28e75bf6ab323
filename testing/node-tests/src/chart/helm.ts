import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";
import { parseAllDocuments } from "yaml";

export const run = promisify(execFile);
export const NAMESPACE = "test";

export interface Probe {
  httpGet: { scheme: string; port: string; path: string };
}

export interface Container {
  args: string[];
  env: { name: string; value?: string; valueFrom?: { fieldRef: { fieldPath: string } } }[];
  volumeMounts: { name: string; mountPath: string }[];
}

export interface NodeContainer extends Container {
  ports: { name: string; containerPort: number }[];
  startupProbe: Probe;
  readinessProbe: Probe;
}

export interface Volume {
  name: string;
  secret?: { secretName: string };
  configMap?: { name: string };
  hostPath?: object;
  emptyDir?: object;
}

/** The parts of the rendered chart that the tests act on, by kind. */
export interface Manifests {
  ConfigMap: { metadata: { name: string }; data?: Record<string, string> };
  StatefulSet: {
    spec: {
      serviceName: string;
      template: { spec: { initContainers: Container[]; containers: [NodeContainer]; volumes: Volume[] } };
      volumeClaimTemplates: [{ metadata: { name: string } }];
    };
  };
}

export async function render(archive: string, step: "install" | "upgrade", values: string[]): Promise<Manifests> {
  const { stdout } = await run("helm", [
    "template",
    "idgraph",
    join(archive, "deploy/chart"),
    `--namespace=${NAMESPACE}`,
    `--is-upgrade=${step === "upgrade"}`,
    ...values.map((value) => `--set=${value}`),
  ]);
  return Object.fromEntries(parseAllDocuments(stdout).map((document) => [document.get("kind"), document.toJS()]));
}
