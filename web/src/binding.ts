import type { Link } from "./link.js";

/** A grant of the floor by its number, the first that the participant holds, or any. */
export type Grant = number | "next" | undefined;

/**
 * Keeps the source of a link that has just been dialled bound to the grant that is wanted. `setSending` is told to stop
 * for as long as the node has not confirmed that grant. Returns what to call when another grant is wanted.
 */
export function keepBound(link: Link, wanted: () => Grant, setSending: (sends: boolean) => void): () => void {
  let boundTo = wanted();
  let wasBound = true;
  const check = () => {
    const grant = wanted();
    const isBound = typeof grant !== "number" || grant === boundTo;
    if (!isBound) link.line?.order(`grant ${grant}`);
    if (isBound !== wasBound) setSending(isBound);
    wasBound = isBound;
  };
  link.watcher = (status) => {
    boundTo = status.boundTo;
    check();
  };
  return check;
}
