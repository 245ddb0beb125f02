import type { Page } from "playwright-core";

/** Resolves when a socket that the page opens from now on brings an SDP answer that matches. */
export function nextAnswer(page: Page, matches: (sdp: string) => boolean = () => true): Promise<void> {
  return new Promise((resolve, reject) => {
    setTimeout(() => reject(new Error("waited 30 s in vain for an answer")), 30_000).unref();
    page.on("websocket", (socket) =>
      socket.on("framereceived", ({ payload }) => {
        const message = typeof payload === "string" && JSON.parse(payload);
        if (message.type === "answer" && matches(message.sdp)) resolve();
      }),
    );
  });
}

/** The page's next so many sockets for offers to this server fail to open. The result says how many are left. */
export async function refuseOffers(page: Page, url: string, times = Infinity): Promise<() => Promise<number>> {
  const refusals = await page.evaluateHandle(
    ({ target, times }) => {
      const refusals = { left: times };
      globalThis.WebSocket = class extends WebSocket {
        constructor(url: string | URL) {
          super(url);
          if (url === target && refusals.left > 0) {
            refusals.left--;
            this.close();
          }
        }
      };
      return refusals;
    },
    { target: `${url.replace("http", "ws")}/v1/play`, times },
  );
  return () => refusals.evaluate(({ left }) => left);
}
