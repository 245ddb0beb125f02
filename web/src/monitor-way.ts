import { Doors } from "./doors.js";
import type { Gate } from "./gate.js";
import type { Events } from "./keeper.js";
import type { Link } from "./link.js";
import { watchOrderedPulse } from "./pulse.js";
import type { SocketPlayer } from "./socket-player.js";
import { type Team, Teammate } from "./teammate.js";
import type { Transport } from "./transports.js";

/** What a monitor's ways share. */
export interface Earpiece extends Team {
  readonly urls: string[];
  /** Lets through whichever copy of a frame comes first. */
  readonly gate: Gate;
  /** Throws in a browser that cannot decode. */
  player(): SocketPlayer;
}

/** One of the WebSockets that bring a monitor the other voices. */
export class MonitorWay extends Teammate {
  constructor(
    private readonly earpiece: Earpiece,
    role: "main" | "backup",
    events: Events,
  ) {
    super(earpiece, new Doors(earpiece.urls, true), role, events);
  }

  protected override nextTransport(): Transport {
    return "websocket";
  }

  protected override async dial(link: Link, base: URL, token: string): Promise<void> {
    const player = this.earpiece.player();
    let frames = 0;
    await link.openLine(new URL("speak?monitor=tracks", base), token, (message, clock) => {
      frames++;
      const frame = this.earpiece.gate.admit(message, clock);
      if (frame) player.play(frame, () => clock.ageMs(frame.captureMs));
    });
    // In a silence the main way suspects its server, and leaves it. The backup suspects the network, and dials again.
    if (this.role === "backup") watchOrderedPulse(link, () => frames);
  }
}
