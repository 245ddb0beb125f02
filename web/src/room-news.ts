import { Inbox, type InboxEvents } from "./inbox.js";
import type { Line, News, Status } from "./line.js";
import type { Link } from "./link.js";
import { notify } from "./notify.js";
import type { MessageSender, RoomMessage } from "./room-message.js";
import { Signaller } from "./signaller.js";

/** The relay sends a listener only what it has a callback for. All but `onHandLowered` come after the chosen delay. */
export interface RoomNewsEvents {
  /** Each sender's messages come in order and at most once. One with a capture time comes as that moment is played. */
  onMessage?(message: RoomMessage): void;
  /** So many of a sender's messages could not be had in time. */
  onMessagesMissed?(sender: MessageSender, count: number): void;
  /** Called about once a second while it changes. */
  onListenerCount?(count: number): void;
  /** The room's running total of each of its reactions, about once a second while they change. None ever falls. */
  onReactions?(totals: Map<string, number>): void;
  /** The backend has lowered this listener's hand, or the listener has had no seat for a minute. */
  onHandLowered?(): void;
}

/** What ties the news to the sound. */
export interface Sound {
  /** Runs a callback of the application's when the sound that now leaves the buffer is heard. */
  tell(event: () => void): void;
  lagMs: InboxEvents["lagMs"];
}

/** All that passes between a listener and its room besides sound. It outlives connections. */
export class RoomNews {
  /** The part of a query that asks for it, or empty. */
  readonly wants: string;
  readonly signaller: Signaller;
  readonly #inbox: Inbox;
  readonly #totals = new Map<string, number>();
  #listeners: number | undefined;

  constructor(
    private readonly events: RoomNewsEvents,
    private readonly sound: Sound,
  ) {
    const wanted = { messages: events.onMessage, listeners: events.onListenerCount, reactions: events.onReactions };
    const words = Object.entries(wanted).flatMap(([word, callback]) => (callback ? word : []));
    this.wants = words.length > 0 ? `wants=${words.join()}` : "";
    this.signaller = new Signaller(events.onReactions !== undefined, () => notify(() => events.onHandLowered?.()));
    this.#inbox = new Inbox({
      onMessage: (message) => sound.tell(() => events.onMessage?.(message)),
      onMissed: (sender, count) => sound.tell(() => events.onMessagesMissed?.(sender, count)),
      lagMs: sound.lagMs,
    });
  }

  follow(link: Link): void {
    link.onNews = (news, line) => this.#onNews(news, line);
    link.onAnswering = (line) => this.signaller.onStatus(line);
  }

  onStatus({ grant }: Status): void {
    this.#inbox.onStatus(grant);
  }

  onRoomEnded(): void {
    this.#inbox.onRoomEnded();
  }

  close(): void {
    this.#inbox.close();
  }

  #onNews(news: News, line: Line): void {
    if (news.type === "message" || news.type === "manifest") {
      this.#inbox.onItem(news, line);
    } else if (news.type === "signals") {
      this.signaller.onAnswer(line, news);
    } else if (news.type === "listeners" && news.count !== this.#listeners) {
      this.#listeners = news.count;
      this.sound.tell(() => this.events.onListenerCount?.(news.count));
    } else if (news.type === "reactions") {
      const risen = Object.entries(news.totals).filter(([name, total]) => total > (this.#totals.get(name) ?? -1));
      for (const [name, total] of risen) this.#totals.set(name, total);
      const totals = new Map(this.#totals);
      if (risen.length > 0) this.sound.tell(() => this.events.onReactions?.(totals));
    }
  }
}
