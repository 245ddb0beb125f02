export function element<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

/** Leaves unchanged text alone, which a screen reader would otherwise read out again. */
export function show(id: string, text: string): void {
  if (element(id).textContent !== text) element(id).textContent = text;
}
