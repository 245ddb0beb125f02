/** The entry for a key, which is made if need be and becomes the map's last. Beyond the most, the first is dropped. */
export function useRecent<K, V>(map: Map<K, V>, key: K, most: number, make: () => V, drop?: (value: V) => void): V {
  const value = map.get(key) ?? make();
  map.delete(key);
  map.set(key, value);
  for (const [oldKey, old] of map) {
    if (map.size <= most) break;
    map.delete(oldKey);
    drop?.(old);
  }
  return value;
}
