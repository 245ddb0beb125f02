import assert from "node:assert/strict";
import type { ChildProcess } from "node:child_process";
import type { Server } from "node:http";
import type { TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import type { ListenerOptions } from "../../src/index.js";
import { launch, serveProbe } from "./browser.js";
import { Cluster, eventually } from "./cluster.js";
import { spectrogram, WINDOW_SAMPLES } from "./spectrogram.js";
import { ANA, BEN, OTHER_SPEECH, RECORDED_WINDOWS, SAME_SPEECH, Speech } from "./speech.js";

/** A server that takes a player over shuts the other out with a step in the RTP sequence of more than this. */
const REPLAY_WINDOW = 1024;

/** After a takeover, each half second without a packet brings one of padding. Its timestamps can show a little less. */
const PADDING_MS = 400;

/** A cluster, a browser and two casters' voices. */
export class Studio {
  #rooms = 0;

  private constructor(
    readonly cluster: Cluster,
    readonly ana: Speech,
    readonly ben: Speech,
    readonly browser: Browser,
    readonly probe: { url: string; server: Server },
  ) {}

  static async open(voiceServers = 3, ...options: string[]): Promise<Studio> {
    return Studio.around(await Cluster.start(voiceServers, ...options));
  }

  static async around(cluster: Cluster): Promise<Studio> {
    try {
      const [ana, ben] = [new Speech(cluster.dir, "ana", ANA), new Speech(cluster.dir, "ben", BEN)];
      return new Studio(cluster, ana, ben, await launch(ben.file), await serveProbe());
    } catch (error) {
      await cluster.stop();
      throw error;
    }
  }

  async close(): Promise<void> {
    this.probe.server.close();
    await this.browser.close();
    await this.cluster.stop();
  }

  /** A new room, whose floor "ana" holds. */
  async room(...options: string[]): Promise<string> {
    const room = `room ${++this.#rooms}`;
    await this.cluster.run("room", "create", room, ...options);
    await this.cluster.run("floor", "grant", room, "ana");
    return room;
  }

  /** Has ffmpeg speak by WHIP through a node until the test ends. */
  async cast(test: TestContext, room: string, who: "ana" | "ben", node: string): Promise<ChildProcess> {
    const ffmpeg = this[who].sendByWhip(await this.cluster.url(node), await this.cluster.token(room, who, "speaker"));
    test.after(() => ffmpeg.kill("SIGKILL"));
    return ffmpeg;
  }

  async page(test: TestContext, browser = this.browser): Promise<Page> {
    const page = await browser.newPage();
    test.after(() => page.close());
    await page.goto(this.probe.url);
    return page;
  }

  /** Has the client listen at this node, which its first URL leads to. If it is sent on, as from a busy one, it starts over. */
  async listenAt(page: Page, node: string, options: ListenerOptions, transcribes = false): Promise<void> {
    await eventually(`a seat at ${node}`, async () => {
      await page.evaluate(
        ({ options, transcribes }) => {
          probe.listener?.close();
          probe.states = [];
          return transcribes ? probe.transcribe(options) : probe.listen(options);
        },
        { options, transcribes },
      );
      return (await eventually("a connection", () => page.evaluate(() => probe.listener?.status?.server))) === node;
    });
  }

  /** Kills a node, which is started again when the test ends. */
  async kill(test: TestContext, node: string): Promise<void> {
    test.after(() => this.cluster.run("up"));
    await this.cluster.signal(node, "SIGKILL");
  }

  /** Waits until the page plays this caster's speech, and not the other's. */
  async hears(page: Page, who: "ana" | "ben"): Promise<void> {
    const heard = await eventually(`${who}'s speech`, async () => {
      const size = { windows: RECORDED_WINDOWS, samples: WINDOW_SAMPLES };
      const windows = await page.evaluate(({ windows, samples }) => probe.sound(windows, samples), size);
      const sound = spectrogram(Float32Array.from(windows.flatMap((window) => [...window])));
      return this[who].likeness(sound) > SAME_SPEECH ? sound : undefined;
    });
    assert.ok(this[who === "ana" ? "ben" : "ana"].likeness(heard) < OTHER_SPEECH, "the voices can be told apart");
  }

  /**
   * The stock player has had every RTP packet once and in order. The sequence may leap only if one of these servers
   * has stood in for its own, as it must after a stall of 40 ms. Chromium's `packetsLost` cannot tell: it overlooks
   * any leap, and falls by one when a single packet lies between two.
   */
  async assertNoHole(page: Page, standbys: string[]): Promise<void> {
    const [sequences, timesMs] = await page.evaluate(() => [probe.sequences, probe.packetsMs] as const);
    const steps = Int16Array.from(sequences.slice(1), (sequence, i) => sequence - (sequences[i] ?? 0));
    assert.ok(steps.includes(1), "packets have come");
    const firstLeap = steps.findIndex((step) => step > REPLAY_WINDOW);
    const paddings = (i: number) =>
      firstLeap >= 0 && i > firstLeap ? Math.floor(((timesMs[i + 1] ?? 0) - (timesMs[i] ?? 0)) / PADDING_MS) : 0;
    assert.deepEqual(
      [...steps.filter((step, i) => step < 1 || (step > 1 + paddings(i) && step <= REPLAY_WINDOW))],
      [],
      "the RTP sequence has no hole",
    );
    if (steps.some((step) => step > REPLAY_WINDOW)) {
      const takeovers = await Promise.all(standbys.map((node) => this.cluster.metric(node, /whep_takeovers_total/)));
      assert.ok(takeovers.some(Boolean), "the RTP sequence leaps only at a takeover");
    }
  }
}
