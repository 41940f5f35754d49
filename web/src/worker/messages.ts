import type { marked } from "marked";

export type WorkerRequest =
  | { kind: "highlight"; text: string; language: string }
  | { kind: "markdown"; text: string };

// A run of text within one line, and its CSS classes.
export type HighlightedSpan = [text: string, className: string];

export interface WorkerResults {
  highlight: HighlightedSpan[][];
  markdown: marked.Token[];
}

const ENTITIES: Record<string, string> = { amp: "&", lt: "<", gt: ">", quot: '"', "#39": "'" };

// Undoes the escapes that both libraries apply.
export function unescapeHtml(text: string): string {
  return text.replace(/&(amp|lt|gt|quot|#39);/g, (_, name: string) => ENTITIES[name]);
}
