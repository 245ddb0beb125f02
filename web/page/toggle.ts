/** The second half of a double click or a double tap comes within this time. */
const AFTER_PRESS_MS = 500;

/** Time to notice that a button has changed under one's hand. */
const AFTER_SURPRISE_MS = 2000;

export interface Activity {
  /** Its label while off, and while on. */
  labels: [string, string];
  isOn(): boolean;
  start(): Promise<void>;
  stop(): void;
}

/**
 * A button that starts and stops something. Whenever its meaning changes it rests for a moment, so that a press which
 * was meant for the old meaning does not do the opposite. It is never disabled outright, and so keeps the focus.
 */
export class Toggle {
  #isStarting = false;
  #wake: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly button: HTMLElement,
    private readonly activity: Activity,
    private readonly events: { onPress(): void; onChange(): void; onProblem(error: unknown): void },
  ) {
    button.onkeydown = (event) => {
      if (event.repeat && event.key === "Enter") event.preventDefault();
    };
    button.onclick = ({ detail: clicks }) => {
      if (clicks <= 1 && button.ariaDisabled !== "true" && !this.#isStarting) void this.#press();
    };
  }

  get isStarting(): boolean {
    return this.#isStarting;
  }

  get label(): string {
    return this.activity.labels[this.activity.isOn() ? 1 : 0];
  }

  /** Stops the activity, though nobody has pressed. */
  interrupt(): void {
    this.#rest(AFTER_SURPRISE_MS);
    this.activity.stop();
    this.events.onChange();
  }

  async #press(): Promise<void> {
    this.#rest(AFTER_PRESS_MS);
    this.events.onPress();
    if (this.activity.isOn()) {
      this.activity.stop();
    } else {
      this.#isStarting = true;
      this.events.onChange();
      await this.activity.start().catch(this.events.onProblem);
      this.#isStarting = false;
    }
    this.events.onChange();
  }

  #rest(ms: number): void {
    this.button.ariaDisabled = "true";
    clearTimeout(this.#wake);
    this.#wake = setTimeout(() => this.button.removeAttribute("aria-disabled"), ms);
  }
}
