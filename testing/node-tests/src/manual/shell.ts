import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { LAUNCHER } from "../cluster.js";

const PORT = Number(process.env.IDGRAPH_TEST_PORT ?? 20400);
const END = "end of step, with status ";
/** Only a slow machine prints these. */
const PROGRESS = /^(retrying|restoring): |^[A-Z][a-z]+ing: \d+%/;

/** A reader's terminal, in which `idgraph` and `./idgraph` use this test's ports in place of 7400 and up. */
export class Shell {
  private readonly bash;
  private readonly lines;

  constructor(directory: string) {
    const wrapper = `#!/bin/sh\n[ "$1" != up ] || set -- "$@" --port ${PORT}\nexec "$LAUNCHER" "$@"\n`;
    writeFileSync(join(directory, "idgraph"), wrapper, { mode: 0o755 });
    // A developer's IDGRAPH_URL must not lead the pages' erasures to a real cluster.
    const inherited = Object.entries(process.env).filter(([name]) => !name.startsWith("IDGRAPH_"));
    this.bash = spawn("bash", ["-o", "pipefail"], {
      cwd: directory,
      env: { ...Object.fromEntries(inherited), LAUNCHER, PATH: `${directory}:${process.env.PATH}` },
    });
    this.lines = createInterface(this.bash.stdout)[Symbol.asyncIterator]();
    this.bash.stdin.write("exec 2>&1; trap 'status=$?' ERR; trap 'idgraph down >/dev/null 2>&1' EXIT\n");
  }

  /** Gives standard output and error together, and throws if any of the commands fails. */
  async run(commands: string): Promise<string> {
    const moved = commands.replace(/:740(\d)\b/g, (_, node) => `:${PORT + Number(node)}`);
    this.bash.stdin.write(`status=0; {\n${moved}\n} </dev/null; printf '\\n${END}%s\\n' $status\n`);
    let output = "";
    for (;;) {
      const { value: line, done } = await this.lines.next();
      if (line === `${END}0`) {
        return output.trim();
      }
      if (done || line.startsWith(END)) {
        throw new Error(`${commands}\nfailed:\n${output}`);
      }
      output += PROGRESS.test(line) ? "" : `${line}\n`;
    }
  }

  async close(): Promise<void> {
    if (this.bash.exitCode === null) {
      this.bash.stdin.end();
      await once(this.bash, "exit");
    }
  }
}
