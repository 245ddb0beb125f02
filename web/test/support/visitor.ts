import { join } from "node:path";
import type { TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { eventually, sleep } from "./cluster.js";

/** For the request with which a listener says goodbye. */
const LEAVE_MS = 500;

/** Somebody who has the room page open on a phone. With `SCREENSHOTS` set to a folder, what they are told is saved. */
export class Visitor {
  private constructor(readonly page: Page) {}

  static async open(test: TestContext, browser: Browser, link: string, name?: string): Promise<Visitor> {
    const page = await browser.newPage({ viewport: { width: 360, height: 740 } });
    test.after(() => page.close());
    await page.addInitScript(() => {
      const open = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
      navigator.mediaDevices.getUserMedia = async (wanted) => {
        if (window.answerPrompt === null) {
          await new Promise<void>((resolve) => {
            window.answerPrompt = resolve;
          });
        }
        const stream = await open(wanted);
        window.microphone = stream.getAudioTracks()[0];
        return stream;
      };
    });
    await page.goto(link, { waitUntil: "networkidle" });
    if (name) await page.getByLabel("Your name").fill(name);
    return new Visitor(page);
  }

  press(button: string): Promise<void> {
    return this.page.getByRole("button", { name: button, exact: true }).click();
  }

  text(): Promise<string> {
    return this.page.locator("main").innerText();
  }

  async sees(wanted: RegExp, limitMs?: number): Promise<void> {
    await eventually(String(wanted), async () => wanted.test(await this.text()), limitMs).catch(async (error) => {
      throw new Error(`${error.message}; the page says: ${await this.text()}`);
    });
    const folder = process.env.SCREENSHOTS;
    if (folder) await this.page.screenshot({ path: join(folder, `${wanted.source.replace(/\W+/g, "-")}.png`) });
  }

  /** Listens at the node that served the page. If it is sent on, as from a busy one, it starts over. */
  async listensAt(node: string, onSentOn = () => {}): Promise<void> {
    let redirected = false;
    this.page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        redirected ||= socket.url().endsWith("/play") && payload.includes('"elsewhere":"');
      }),
    );
    await eventually(`a seat at ${node}`, async () => {
      redirected = false;
      await this.press("Listen");
      const server = await eventually("a seat", async () => / to (cell-\S+)/.exec(await this.text())?.[1]);
      if (server === node && !redirected) return true;
      await this.press("Stop listening");
      await sleep(LEAVE_MS);
      onSentOn();
      return false;
    });
  }

  /** From now on the page can call only the server that it came from. */
  async reachesNoOtherServer(): Promise<void> {
    await this.page.evaluate(() => {
      const policy = { httpEquiv: "Content-Security-Policy", content: "connect-src 'self'" };
      document.head.append(Object.assign(document.createElement("meta"), policy));
    });
  }

  /** As in a browser without WebCodecs. */
  async speaksOnlyByWebRtc(): Promise<void> {
    await this.page.evaluate(() => Reflect.deleteProperty(window, "AudioEncoder"));
  }

  /** The result gives all that the stage has said since. */
  async recordHeadlines(): Promise<() => Promise<string>> {
    const said = await this.page.locator("#speaker").evaluateHandle((stage) => {
      const all: string[] = [];
      new MutationObserver(() => all.push(stage.textContent)).observe(stage, { childList: true, subtree: true });
      return all;
    });
    return async () => (await said.jsonValue()).join("; ");
  }

  hearsSpeech(): Promise<unknown> {
    const level = async () => Number(await this.page.getByRole("meter").getAttribute("aria-valuenow"));
    return eventually("a level", async () => (await level()) > 40);
  }

  hasOpenMicrophone(): Promise<boolean> {
    return this.page.evaluate(() => window.microphone?.readyState === "live");
  }

  /** The next request for the microphone waits until the result is called. */
  async holdPrompt(): Promise<() => Promise<void>> {
    await this.page.evaluate(() => {
      window.answerPrompt = null;
    });
    return () => this.page.evaluate(() => window.answerPrompt?.());
  }

  isPrompted(): Promise<unknown> {
    return eventually("the prompt", () => this.page.evaluate(() => window.answerPrompt !== null));
  }

  async crash(): Promise<void> {
    const crashed = this.page.waitForEvent("crash");
    (await this.page.context().newCDPSession(this.page)).send("Page.crash").catch(() => {});
    await crashed;
  }

  /** A fake device cannot be unplugged, so this does to its track what the browser would. */
  unplugMicrophone(): Promise<void> {
    return this.page.evaluate(() => {
      window.microphone?.stop();
      window.microphone?.dispatchEvent(new Event("ended"));
    });
  }
}

declare global {
  interface Window {
    microphone: MediaStreamTrack | undefined;
    answerPrompt: (() => void) | null | undefined;
  }
}
