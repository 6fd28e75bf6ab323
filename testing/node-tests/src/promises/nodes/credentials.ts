import { execFile } from "node:child_process";
import { cp, mkdir, readFile, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { promisify } from "node:util";
import { eventually, trust } from "../http.js";
import { idgraph, type Nodes, succeeded } from "./nodes.js";

export type Step = "add" | "use" | "drop";

/** The operator's credentials, of which each node has a copy of its own. */
export class Credentials {
  private readonly directory: string;

  private constructor(private readonly nodes: Nodes) {
    this.directory = join(nodes.directory, "operator");
  }

  /** Starts the cluster again, with TLS for peers and clients. */
  static async introduce(nodes: Nodes): Promise<Credentials> {
    const credentials = new Credentials(nodes);
    await nodes.down();
    await succeeded(idgraph(["credentials", credentials.directory, "--hosts=127.0.0.1"]));
    nodes.scheme = "https";
    await credentials.giveToClients();
    for (const node of nodes.all()) {
      await credentials.copyTo(node);
      credentials.start(node);
    }
    await nodes.awaitHealth();
    return credentials;
  }

  start(node: number): void {
    // A node that listens only on loopback would go without TLS.
    this.nodes.launch(node, ["--host=0.0.0.0", `--credentials=${this.copyOf(node)}`]);
  }

  async rotate(step: Step): Promise<void> {
    await succeeded(idgraph(["rotate", step, this.directory, "--admin-key", "--cluster-secret", "--authority"]));
  }

  copyTo(node: number): Promise<void> {
    const filter = (file: string) => !basename(file).startsWith("ca.key");
    return cp(this.directory, this.copyOf(node), { recursive: true, filter });
  }

  /** Returns once these running nodes have loaded the files. */
  async giveTo(running: number[]): Promise<void> {
    const loads = async (node: number) =>
      (await readFile(this.nodes.log(node), "utf8")).split("Loaded the changed credentials").length;
    await Promise.all(
      running.map(async (node) => {
        const before = await loads(node);
        await this.copyTo(node);
        await eventually(`node ${node} to load its credentials`, async () => (await loads(node)) > before);
      }),
    );
  }

  async giveToClients(): Promise<void> {
    trust(await this.read("ca.crt"));
    this.nodes.key = (await this.read("admin.key")).trim();
  }

  read(name: string): Promise<string> {
    return readFile(join(this.directory, name), "utf8");
  }

  write(name: string, text: string): Promise<void> {
    return writeFile(join(this.directory, name), text);
  }

  private copyOf(node: number): string {
    return `${this.nodes.data(node)}.credentials`;
  }
}

/** Makes an RSA key and its certificate, as a company's own authority would. One without a signer is a root. */
export async function issue(nodes: Nodes, name: string, signer?: string): Promise<{ key: string; crt: string }> {
  const cwd = join(nodes.directory, "company");
  await mkdir(cwd, { recursive: true });
  const extensions = name.startsWith("node")
    ? ["basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1", "extendedKeyUsage=serverAuth,clientAuth"]
    : ["basicConstraints=critical,CA:TRUE", "keyUsage=keyCertSign"];
  const args = [
    ...`req -x509 -newkey rsa:2048 -noenc -days 90 -subj /CN=${name} -keyout ${name}.key -out ${name}.crt`.split(" "),
    ...(signer ? ["-CA", `${signer}.crt`, "-CAkey", `${signer}.key`] : []),
    ...extensions.flatMap((extension) => ["-addext", extension]),
  ];
  await promisify(execFile)("openssl", args, { cwd });
  const read = (ending: string) => readFile(join(cwd, `${name}.${ending}`), "utf8");
  return { key: await read("key"), crt: await read("crt") };
}
