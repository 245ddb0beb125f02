import { createSocket, type Socket } from "node:dgram";
import { once } from "node:events";
import type { TestContext } from "node:test";
import type { Page } from "playwright-core";

/** A firewall for one page: its WebRTC is led through this process, which drops what goes to or comes from a blocked port. */
export class UdpGate {
  blocks: (port: number) => boolean = () => false;
  readonly #sockets: Socket[] = [];

  static async before(test: TestContext, page: Page): Promise<UdpGate> {
    const gate = new UdpGate();
    test.after(() => {
      for (const socket of gate.#sockets.splice(0)) socket.close();
    });
    await page.exposeFunction("leadThroughGate", (sdp: string) => gate.#lead(sdp));
    await page.evaluate(() => {
      const set: (answer: RTCSessionDescriptionInit) => Promise<void> =
        RTCPeerConnection.prototype.setRemoteDescription;
      RTCPeerConnection.prototype.setRemoteDescription = async function ({ sdp = "" }) {
        return set.call(this, { type: "answer", sdp: await leadThroughGate(sdp) });
      };
    });
    return gate;
  }

  async #lead(sdp: string): Promise<string> {
    let led = sdp;
    for (const [ending, port] of sdp.matchAll(/ (\d+) typ host/g)) {
      led = led.replace(ending, ` ${await this.#open(Number(port))} typ host`);
    }
    return led;
  }

  async #open(port: number): Promise<number> {
    const front = this.#bind();
    const backs = new Map<string, Socket>();
    front.on("message", (packet, from) => {
      const key = `${from.address}:${from.port}`;
      const back =
        backs.get(key) ??
        this.#bind().on("message", (answer) => this.blocks(port) || front.send(answer, from.port, from.address));
      backs.set(key, back);
      if (!this.blocks(port)) back.send(packet, port, "127.0.0.1");
    });
    await once(front, "listening");
    return front.address().port;
  }

  #bind(): Socket {
    const socket = createSocket("udp4").on("error", () => {});
    this.#sockets.push(socket);
    return socket.bind(0, "127.0.0.1");
  }
}

declare global {
  function leadThroughGate(sdp: string): Promise<string>;
}
