import type { Scheduled } from "./track-player.js";

/** 45 dB below full scale. */
const TALKING_POWER = 10 ** -4.5;
const TALKS_ON_S = 0.4;

/** Says which voices are talking in what is being played, at the moment when that changes. */
export class Talkers {
  /** On the audio device's clock. A voice may have begun again before its last spell has been played. */
  #spells: { participant: string; fromS: number; untilS: number }[] = [];
  #told: string[] = [];
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly clock: { readonly currentTime: number },
    private readonly onChange: (participants: string[]) => void,
  ) {}

  onScheduled({ participant, startS, endS, power }: Scheduled): void {
    if (!participant || power < TALKING_POWER) return;
    const spell = this.#spells.find((each) => each.participant === participant && each.untilS >= startS);
    if (spell) {
      spell.untilS = endS + TALKS_ON_S;
    } else {
      this.#spells.push({ participant, fromS: startS, untilS: endS + TALKS_ON_S });
      this.#tell();
    }
  }

  close(): void {
    this.#spells = [];
    this.#tell();
  }

  #tell(): void {
    const nowS = this.clock.currentTime;
    this.#spells = this.#spells.filter(({ untilS }) => untilS > nowS);
    const nextS = Math.min(...this.#spells.map(({ fromS, untilS }) => (fromS > nowS ? fromS : untilS)));
    clearTimeout(this.#timer);
    if (nextS < Infinity) this.#timer = setTimeout(() => this.#tell(), Math.ceil(1000 * (nextS - nowS)));
    const talking = this.#spells.flatMap(({ participant, fromS }) => (fromS <= nowS ? participant : [])).sort();
    if (talking.length === this.#told.length && talking.every((name, i) => name === this.#told[i])) return;
    this.#told = talking;
    this.onChange([...talking]);
  }
}
