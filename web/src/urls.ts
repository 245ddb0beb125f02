/** The application's `url` option as a list of base URLs. */
export function baseUrls(given: string | string[]): string[] {
  const urls = [given].flat();
  if (urls.length === 0 || !urls.every((url) => /^https?:\/\//.test(url))) {
    throw new TypeError(`url must be one or more http(s) URLs, not "${given}"`);
  }
  return urls.map(canonical);
}

export function canonical(url: string): string {
  return new URL(url).href.replace(/\/$/, "");
}

/**
 * Whether a URL that a server names belongs to the network behind a reverse proxy. Only a proxy serves a node under a
 * path, and a node that has neither a public URL nor a host name is named by its bare address.
 */
export function isBehindProxy(named: string, cameBy: string): boolean {
  return new URL(cameBy).pathname !== "/" && /^https?:\/\/([\d.]+|\[.*\]):\d+$/.test(named);
}
