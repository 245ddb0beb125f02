import type { Listener, ListenerEvents, RoomMessage, Status } from "../src/index.js";
import { element, show } from "./elements.js";
import { untagged } from "./identity.js";

const CAPTION_TOPIC = "caption";

/** Time to read two lines. */
const CAPTION_MS = 6000;

/** A speaker's value may come before the status that names the speaker. */
const STATUS_DUE_MS = 1500;

/**
 * What a listener sees and does besides listening: captions, retained values, reactions, its hand and its delay. Anybody with
 * the floor can send a message, so all of it is shown as text.
 */
export class Audience {
  readonly #delay = element<HTMLInputElement>("delay");
  readonly #values = new Map<string, RoomMessage & { cameMs: number }>();
  readonly #reactions = new Map<string, HTMLElement>();
  #captionTimer: ReturnType<typeof setTimeout> | undefined;
  #wasLowered = false;

  constructor(
    private readonly listener: () => Listener | undefined,
    private readonly onChange: () => void,
  ) {
    this.#delay.oninput = onChange;
    element("hand").onclick = () => {
      this.#wasLowered = false;
      if (listener()?.isHandRaised) listener()?.lowerHand();
      else listener()?.raiseHand();
      onChange();
    };
  }

  /** Forgets what the last listener was told, and gives the events for the next. */
  begin(): ListenerEvents {
    this.#values.clear();
    this.#reactions.clear();
    this.#wasLowered = false;
    for (const id of ["values", "reactions", "caption", "listeners"]) element(id).replaceChildren();
    return {
      onMessage: (message) => this.#onMessage(message),
      onListenerCount: (count) => show("listeners", count.toLocaleString()),
      onReactions: (totals) => {
        for (const [name, total] of totals)
          this.#reactionButton(name).textContent = `${name} ${total.toLocaleString()}`;
      },
      onHandLowered: () => {
        this.#wasLowered = true;
        this.onChange();
      },
    };
  }

  /** Somebody who speaks must hear the room live. */
  render(isSpeaking: boolean): void {
    const listener = this.listener();
    const delayMs = isSpeaking ? 0 : Math.round(1000 * this.#delay.valueAsNumber);
    if (listener && listener.delayMs !== delayMs) listener.delayMs = delayMs;
    if (listener?.status) this.#dropEnded(listener.status);
    this.#delay.disabled = isSpeaking;
    this.#delay.ariaValueText = delayMs > 0 ? `${delayMs / 1000} s` : "None";
    show("delay-value", this.#delay.ariaValueText);
    show("hand", listener?.isHandRaised ? "Lower your hand" : "Raise your hand");
    show("hand-news", this.#wasLowered ? "Your hand was lowered." : "");
    element("audience").hidden = !listener;
    element("listeners-row").hidden = !listener || !element("listeners").textContent;
  }

  #onMessage(message: RoomMessage): void {
    const { sender, topic, text, retain } = message;
    if (topic === CAPTION_TOPIC) {
      show("caption", text);
      clearTimeout(this.#captionTimer);
      this.#captionTimer = setTimeout(() => show("caption", ""), CAPTION_MS);
    } else if (retain) {
      const key = `${sender.participant}\n${topic}`;
      if (text) this.#values.set(key, { ...message, cameMs: performance.now() });
      else this.#values.delete(key);
      this.#showValues();
    }
  }

  /** A speaker's values end with its grant, with which its id begins. */
  #dropEnded({ speaker, grant, stage, handOff }: Status): void {
    for (const [key, { sender, cameMs }] of this.#values) {
      const holds = stage
        ? stage.some(({ participant }) => participant === sender.participant)
        : speaker === sender.participant && grant === Number.parseInt(sender.id, 10);
      if (!sender.participant || holds || handOff || performance.now() - cameMs < STATUS_DUE_MS) continue;
      this.#values.delete(key);
      this.#showValues();
    }
  }

  #showValues(): void {
    const rows = [...this.#values.values()].map(({ sender: { participant }, topic, text }) =>
      row(participant ? `${topic} (${untagged(participant)})` : topic, text),
    );
    element("values").replaceChildren(...rows);
  }

  #reactionButton(name: string): HTMLElement {
    let button = this.#reactions.get(name);
    if (!button) {
      button = Object.assign(document.createElement("button"), { type: "button", dir: "auto" });
      button.onclick = () => this.listener()?.react(name);
      this.#reactions.set(name, button);
      element("reactions").append(button);
    }
    return button;
  }
}

function row(topic: string, text: string): HTMLElement {
  const cell = (tag: "dt" | "dd", textContent: string) =>
    Object.assign(document.createElement(tag), { textContent, dir: "auto" });
  const made = document.createElement("div");
  made.append(cell("dt", topic), cell("dd", text));
  return made;
}
