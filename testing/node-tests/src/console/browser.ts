import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { type Browser, chromium, type Locator, type Page } from "playwright-core";

export const EVENTS_URL = /\/events\b/;

export function launchChromium(): Promise<Browser> {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  assert.ok(executablePath, "Put chromium on the PATH, or point CHROMIUM at Chromium or Chrome.");
  // Users' browsers keep pages for the Back button.
  return chromium.launch({ executablePath, ignoreDefaultArgs: ["--disable-back-forward-cache"] });
}

/** One browser tab on the console, driven as a user would. */
export class Tab {
  private constructor(readonly page: Page) {}

  /** The test fails if a script throws, the content policy is broken, or a request goes elsewhere or holds the key. */
  static async signIn(context: TestContext, browser: Browser, origin: string, key: string): Promise<Tab> {
    const page = await browser.newPage();
    const problems: string[] = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (line) => line.text().includes("Content Security Policy") && problems.push(line.text()));
    page.on("request", (request) => {
      if (!request.url().startsWith(`${origin}/`) || request.url().includes(key)) {
        problems.push(request.url());
      }
    });
    context.after(async () => {
      const url = page.url();
      await page.close();
      assert.deepEqual(problems, []);
      assert.ok(!url.includes(key));
    });
    await page.goto(`${origin}/console/`);
    const tab = new Tab(page);
    await tab.enter("Key", key);
    return tab;
  }

  async enter(label: string, text: string): Promise<void> {
    const field = this.page.getByLabel(label, { exact: true }).and(this.page.locator("input"));
    await field.fill(text);
    await field.press("Enter");
  }

  async signOut(): Promise<void> {
    await this.page.getByRole("button", { name: "Sign out" }).click();
    await this.page.getByRole("button", { name: "Sign in" }).waitFor();
  }

  lookUp(text: string): Promise<void> {
    return this.navigate(() => this.enter("Identifier or profile ID", text));
  }

  /** For a text whose likeliest reading is unknown. Nobody's profile may show before the click. */
  async lookUpAndFollow(text: string, suggestion: string): Promise<void> {
    await this.lookUp(text);
    const answer = this.page.getByRole("alert");
    assert.match(await answer.innerText(), /^No such identifier/, text);
    assert.deepEqual(await this.drawn(), [], text);
    await this.navigate(() => answer.getByRole("link", { name: suggestion, exact: true }).click());
  }

  open(title: string): Promise<void> {
    return this.navigate(() => this.page.getByRole("navigation").getByRole("link", { name: title }).click());
  }

  /** Waits until the step has replaced the page and the new one has loaded. */
  async navigate(step: () => Promise<unknown>): Promise<void> {
    const heading = await this.page.locator("header + main h1").elementHandle();
    await step();
    await this.page.waitForFunction((old) => !old?.isConnected && !document.querySelector("[aria-busy]"), heading);
  }

  /** Presses an action's button, confirms, and returns the result that was shown. */
  async act(name: string): Promise<string> {
    const result = await this.confirm(name);
    await this.closeDialog();
    return result;
  }

  /** The same, but the first answer is lost after the event was saved. */
  async actTwice(name: string, meanwhile?: () => Promise<void>): Promise<string> {
    await this.page.route(EVENTS_URL, (route) => route.fetch().then(() => route.abort()), { times: 1 });
    assert.match(await this.confirm(name), /did not answer/);
    await meanwhile?.();
    const dialog = this.page.getByRole("dialog").last();
    await dialog.getByRole("button").last().click();
    const result = await dialog.locator(".notice:not(.bad)").innerText();
    await this.closeDialog();
    return result;
  }

  /** Leaves the dialog open. */
  async confirm(name: string): Promise<string> {
    await this.page.getByRole("button", { name, exact: true }).first().click();
    const dialog = this.page.getByRole("dialog").last();
    await dialog.getByRole("button").last().click();
    return dialog.locator(".notice").innerText();
  }

  async closeDialog(): Promise<void> {
    await this.page.getByRole("button", { name: "Close" }).last().click();
    await this.page.waitForFunction(() => !document.querySelector("dialog, [aria-busy]"));
  }

  sees(text: string): Promise<void> {
    return this.page.getByText(text).first().waitFor();
  }

  card(title: string): Locator {
    return this.page.getByRole("region", { name: title, exact: true });
  }

  rows(cardTitle: string): Promise<string[]> {
    return this.card(cardTitle).locator("tbody tr").allInnerTexts();
  }

  /** The identifiers in the graph, sorted. */
  drawn(): Promise<(string | null)[]> {
    return this.page.locator(".vertex").evaluateAll((boxes) => boxes.map((box) => box.ariaLabel).sort());
  }

  /** How many boxes and times in the graph cover another. */
  overlaps(): Promise<number> {
    return this.page.locator(".graph rect").evaluateAll((shapes) => {
      const boxes = shapes.map((shape) => shape.getBoundingClientRect());
      const meet = (a: DOMRect, b: DOMRect) =>
        a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
      return boxes.filter((a) => boxes.some((b) => a !== b && meet(a, b))).length;
    });
  }
}
