const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const TIME_UNITS: [Intl.RelativeTimeFormatUnit, number][] = [
  ["year", 31_557_600],
  ["month", 2_629_800],
  ["day", 86_400],
  ["hour", 3600],
  ["minute", 60],
];
const relativeTimeFormat = new Intl.RelativeTimeFormat("en");

export function formatBytes(byteCount: number): string {
  const index = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), BYTE_UNITS.length - 1);
  const value = byteCount / 1024 ** index;
  return `${value.toFixed(index > 0 && value < 100 ? 1 : 0)} ${BYTE_UNITS[index]}`;
}

export function formatCount(count: number, noun: string): string {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatAge(unixTime: number): string {
  const seconds = unixTime - Date.now() / 1000;
  const unit = TIME_UNITS.find(([, unitSeconds]) => Math.abs(seconds) >= unitSeconds);
  return unit ? relativeTimeFormat.format(Math.trunc(seconds / unit[1]), unit[0]) : "just now";
}

export function formatDate(unixTime: number): string {
  return new Date(unixTime * 1000).toLocaleDateString("en", { dateStyle: "long" });
}

export function isCommitId(revision: string): boolean {
  return /^[0-9a-f]{40,64}$/.test(revision);
}

export function shortenId(revision: string): string {
  return isCommitId(revision) ? revision.slice(0, 10) : revision;
}

export function getSummary(message: string): string {
  return message.trimStart().split("\n", 1)[0].trim() || "(no message)";
}

export function getFileName(path: string): string {
  return path.slice(path.lastIndexOf("/") + 1);
}

export function getDirectory(path: string): string {
  return path.slice(0, Math.max(path.lastIndexOf("/"), 0));
}

export function joinPath(directory: string, name: string): string {
  return directory ? `${directory}/${name}` : name;
}

// For a POSIX shell. Git allows $ and ; in the name of a branch.
export function quoteArgument(text: string): string {
  return /^[\w@%+=:,./-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
}
