/** Joiners are left alone, since emoji and several scripts are spelled with them. */
const UNSEEN = /(?![ \u200c]|\u200d)[\p{Zs}\p{Cf}]/gu;

/** Spells out what the eye would miss in a name: a run of spaces, an unusual space, or a character with no shape. */
export function legible(name: string): string {
  return name
    .replace(/ {2,}/g, (run) => "␣".repeat(run.length))
    .replace(UNSEEN, (char) => `⟨U+${char.codePointAt(0)?.toString(16).toUpperCase().padStart(4, "0")}⟩`);
}

/** The form in which the registry's search compares names: in upper case, and without accents. */
export function searchKey(name: string): string {
  return name
    .normalize("NFKD")
    .toUpperCase()
    .replace(/[\u0300-\u036f]/g, "");
}

/** A browser would drop such a name from a URL's path, and so ask for something else. */
export function fitsAPath(name: string): boolean {
  return !["", ".", ".."].includes(name);
}
