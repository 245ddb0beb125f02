export type { ConnectionState, Options } from "./keeper.js";
export type { Status } from "./line.js";
export { Listener, type ListenerEvents, type ListenerOptions } from "./listener.js";
export { Monitor } from "./monitor.js";
export type { SendOptions, SendResult } from "./outbox.js";
export { RelayError } from "./relay-error.js";
export type { MessageSender, RoomMessage } from "./room-message.js";
export { Speaker, type SpeakerOptions } from "./speaker.js";
export type { Transport } from "./transports.js";
