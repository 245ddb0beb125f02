/** For how long after it was sent the relay keeps a message. */
export const MESSAGE_LIFE_MS = 5000;

/** Who numbers a run of messages: the room's backend, or one source of a speaker under one grant. */
export interface MessageSender {
  id: string;
  /** The speaker, as the relay vouches, or empty for the backend. */
  participant: string;
}

/** A caption, a score or any other data for a room's listeners. */
export interface RoomMessage {
  sender: MessageSender;
  /** Counts its sender's messages from 1. */
  number: number;
  topic: string;
  data: Uint8Array;
  /** The data, read as UTF-8. */
  text: string;
  /** When the sound that it belongs to was captured, as a reading of `performance.now()`. */
  captureMs: number | undefined;
  /** Whether it is the topic's retained value. With no data, it clears the topic. */
  retain: boolean;
}

/** A message as a server sends it. Its times are on that server's clock. */
export interface MessageText {
  type: "message";
  sender: string;
  number: number;
  sentMs: number;
  captureMs?: number;
  topic: string;
  data: string;
  retain: boolean;
}

/** Says which of a sender's messages there are. Only a speaker's has the last three fields, which are its fence. */
export interface Manifest {
  type: "manifest";
  sender: string;
  first: number;
  last: number;
  retained: number[];
  participant?: string;
  floorGrant?: number;
  untilMs?: number;
}

export function toBase64(bytes: Uint8Array): string {
  return btoa(String.fromCharCode(...bytes));
}

export function fromBase64(text: string): Uint8Array {
  return Uint8Array.from(atob(text), (char) => char.charCodeAt(0));
}
