import type { TestContext } from "node:test";
import type { Page } from "playwright-core";
import { eventually } from "./cluster.js";
import type { Studio } from "./studio.js";

/** A bare listener that notes when each frame of a room comes. */
export class Ear {
  private constructor(private readonly page: Page) {}

  static async at(test: TestContext, studio: Studio, room: string, node: string): Promise<Ear> {
    const page = await studio.page(test);
    const access = { url: await studio.cluster.url(node), token: await studio.cluster.token(room, "ear") };
    await page.evaluate(({ url, token }) => probe.countFrames(url, token), access);
    return new Ear(page);
  }

  count(): Promise<number> {
    return this.page.evaluate(() => probe.frames.length);
  }

  async hearsMore(frames: number): Promise<void> {
    const from = await this.count();
    await eventually("frames", async () => (await this.count()) >= from + frames);
  }

  /** The longest wait for a frame, from before the action until a second of audio after it. */
  async longestGapMs(action: () => Promise<unknown>): Promise<number> {
    await this.hearsMore(10);
    const from = (await this.count()) - 1;
    await action();
    await this.hearsMore(50);
    const frames = await this.page.evaluate((first) => probe.frames.slice(first), from);
    return Math.max(...frames.slice(1).map(({ atMs }, i) => atMs - (frames[i]?.atMs ?? 0)));
  }
}
