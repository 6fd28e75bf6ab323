import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { times } from "../random.js";
import { each, type Statements, type User } from "./user.js";

const digest = (algorithm: string, text: string) => createHash(algorithm).update(text).digest("hex");
const unchanged = (identifier: string) => [identifier, identifier] as const;

const SPELLINGS = [
  ["Email: Ada@Example.COM", "email:ada@example.com"],
  [" LOGIN\t:\u00a0\u3000\u0085Ada\u2028\u202f", "login:Ada"],
  ["email:\u00c9VE@example.org", "email:\u00e9ve@example.org"],
  ["email:E\u0301VA@example.org", "email:\u00e9va@example.org"],
  ["login:A\u030a", "login:\u00c5"],
  ["device:6BA7B810-9DAD-11D1-80B4-00C04FD430C8", "device:6ba7b810-9dad-11d1-80b4-00c04fd430c8"],
  ...[32, 40, 64].map((digits) => [`login:${"A".repeat(digits)}`, `login:${"a".repeat(digits)}`] as const),
  [`login:${"e\u0301".repeat(256)}`, `login:${"\u00e9".repeat(256)}`],
  [`login:${" ".repeat(600)}padded`, "login:padded"],
  ["phone:+44 20 7946 0958", "phone:+442079460958"],
  ["phone:(415) 555-2671", "phone:+14155552671"],
  ["phone:tel:+1-415-555-2672", "phone:+14155552672"],
  ["phone:011 44 20 7946 0959", "phone:+442079460959"],
  ...[31, 33, 63].map((digits) => unchanged(`login:${"A".repeat(digits)}`)),
  ...["login:007", "login:7", "login:a:b:c", "login:a b", "login:\ufb01"].map(unchanged),
  ...["login:a\u0000b", "login:a\u0000", 'login:<"\\%+&#\n/>7', "login:__proto__", "login:\u{1f600}"].map(unchanged),
  ...["phone:+1234567", "phone:+123456789012345", "phone:+0123456789", "email:a.b+c@example.com"].map(unchanged),
  ...[`${"t".repeat(32)}:v`, "a_1:v", `login:${"xy".repeat(256)}`, `login:${"xy".repeat(255)}z`].map(unchanged),
];

const INVALID = {
  invalid_type: ["nocolon", ":v", "1a:v", "a-b:v", "a b:v", `${"t".repeat(33)}:v`, "\u00e9:v", ""],
  empty: ["login:", "login: \u00a0"],
  too_long: [`login:${"x".repeat(513)}`, `login:${"\u00e9".repeat(257)}`],
  invalid_unicode: ["login:a\ud800"],
  invalid_email: ["email:ada@localhost", "email:ada", "email:@example.com", "email:a.b@c", "email:ada@example."],
  invalid_phone: ["phone:+123456", "phone:+1234567890123456", "phone:4155552671", "phone:4.15555E+09"],
  not_a_string: [7, null, {}, ["login:a"], true],
};

const LEFT_OUT_OF_LINKS = {
  placeholder: ["login:(not set)", "login:{{id}}", 'login:<"\\%+&#\n/>', "email:noreply@shop.com"],
  quoted: ['cookie:"abc"', "cookie:%22abc%22"],
  invisible_character: ["login:\u200bx", "login:\ufeffx"],
  floating_point: ["login:48211.0", "login:6.4001E+12"],
  trunk_zero: ["phone:+4401614960123"],
};

const PLACEHOLDERS = [
  ..."null undefined anonymous guest distinctid distinct_id id not_authenticated email true false NaN None".split(" "),
  ..."anon nil n/a na unknown <nil> 0 -1 [] {} lmy47d 9774d56d682e549c Android DEFACE invalid none@none".split(" "),
  ...["[object Object]", "000000000000000", "00000000-0000-0000-0000-000000000000", "0-0", "test@test.com"],
  ...["md5", "sha1", "sha256"].map((algorithm) => digest(algorithm, "")),
  ...["null", "undefined"].map((text) => digest("sha256", text)),
];

async function isIgnored(user: User, identifier: unknown, reason?: string): Promise<void> {
  const result = await user.link([identifier, "cookie:rest"]);
  assert.deepEqual([result.status, result.ignored?.length], ["applied", 1]);
  assert.equal(result.ignored?.[0]?.reason, reason ?? result.ignored?.[0]?.reason);
  assert.deepEqual((await user.logged(result))?.identifiers, ["cookie:rest"]);
}

export const identifiers: Statements = {
  async "writes and reads normalise alike, and different identifiers stay apart"(user) {
    await user.put({ phone_region: "US" });
    await each(SPELLINGS, async ([sent, stored]) => {
      assert.deepEqual((await user.logged(await user.link([sent])))?.identifiers, [stored]);
      assert.deepEqual((await user.resolve(sent)).identifiers, [stored]);
      assert.deepEqual((await user.resolve(stored)).identifiers, [stored]);
    });
    assert.equal((await user.info()).identifiers, SPELLINGS.length);
  },

  async "a link ignores an invalid identifier, and other events are refused for it"(user) {
    const cases = Object.entries(INVALID).flatMap(([reason, all]) => all.map((value) => ({ reason, value })));
    await each(cases, async ({ reason, value }) => {
      await isIgnored(user, value, reason);
      for (const op of ["unlink", "release", "retry", "block", "unblock"]) {
        const { status, position } = await user.event(op, ["login:a", "login:b", value]);
        assert.deepEqual([status, position], ["refused", undefined]);
      }
      assert.equal((await user.link([value])).status, "refused");
    });
    assert.equal((await user.info()).identifiers, 1);
  },

  async "placeholders never become identifiers, in any case and with or without quotes"(user) {
    const spellings = PLACEHOLDERS.flatMap((value) => [value, value.toUpperCase(), `"${value}"`, ` '${value}' `]);
    await each(spellings, (value) => isIgnored(user, `login:${value}`, "placeholder"));
    await each(["email:None@None", "phone:+0000000000", "crm:null", 'login:""', "login:''"], (v) => isIgnored(user, v));
    await user.fails(404, "/resolve?identifier=login:null");
    assert.deepEqual((await user.ok("/resolve", { body: { identifiers: ["login:null", "x"] } })).profiles, [
      null,
      null,
    ]);
  },

  async "a link leaves out values that would mislead, and a block takes them as they are"(user) {
    const cases = Object.entries(LEFT_OUT_OF_LINKS).flatMap(([reason, all]) => all.map((value) => ({ reason, value })));
    await each(cases, async ({ reason, value }) => {
      await isIgnored(user, value, reason);
      assert.deepEqual((await user.logged(await user.event("block", [value])))?.identifiers, [value]);
    });
  },

  async "an event has up to 16 identifiers, and repeats count once"(user) {
    const cookies = times(17, (index) => `cookie:c${index}`);
    assert.equal((await user.link(cookies)).reason, "too_many_identifiers");
    const sixteen = cookies.slice(1);
    assert.equal((await user.link([...sixteen, ...sixteen.map((cookie) => ` ${cookie} `)])).status, "applied");
    assert.equal((await user.event("unlink", ["cookie:c1", " cookie:c1"])).reason, "too_few_identifiers");
  },

  async "an identifier belongs to one tenant"(user) {
    await user.link(["login:mine"]);
    await user.ok("~/v1/tenants/neighbour", { method: "PUT", body: {} });
    await user.fails(404, "~/v1/tenants/neighbour/resolve?identifier=login:mine");
    await user.fails(404, `~/v1/tenants/neighbour/profiles/${(await user.resolve("login:mine")).profile_id}`);
  },
};
