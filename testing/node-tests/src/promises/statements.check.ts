import { test } from "node:test";
import { Nodes } from "./nodes/nodes.js";
import { across } from "./statements/across.js";
import { calls, EVENTS_KEPT } from "./statements/calls.js";
import { commands } from "./statements/commands.js";
import { events } from "./statements/events.js";
import { identifiers } from "./statements/identifiers.js";
import { User } from "./statements/user.js";

test("what the documentation states", async (context) => {
  const nodes = await Nodes.start(2, 3, [`--events-kept=${EVENTS_KEPT}`]);
  context.after(() => nodes.remove());
  for (const [statement, check] of Object.entries({ ...identifiers, ...events, ...calls, ...across, ...commands })) {
    await context.test(statement, async () => {
      await check(await User.create(nodes));
    });
  }
});
