import { type Frame, LANE_B, MAX_AGE_MS } from "./frame.js";

const SERVER_SKEW_MS = 20;

export type Verdict = "play" | "duplicate" | "fenced" | "old" | "expired";

/** "The last gate" of docs/protocol-listen.md. A listener has one for life, whichever server it is on. */
export class Gate {
  /** The last frame played. */
  mark = { grant: 0, sequence: 0 };
  private readonly epochs: [number, number] = [0, 0];

  judge(frame: Frame, apparentAgeMs: number): Verdict {
    const ageMs = apparentAgeMs + SERVER_SKEW_MS;
    const lane = frame.flags & LANE_B ? 1 : 0;
    this.epochs[lane] = Math.max(this.epochs[lane], frame.brokerEpoch);
    if (frame.lifeUs !== undefined && ageMs >= frame.lifeUs / 1000) return "expired";
    if (frame.grant < this.mark.grant || frame.brokerEpoch < this.epochs[lane]) return "fenced";
    if (frame.grant === this.mark.grant && frame.sequence <= this.mark.sequence) return "duplicate";
    if (ageMs >= MAX_AGE_MS) return "old";
    this.mark = { grant: frame.grant, sequence: frame.sequence };
    return "play";
  }
}
