// Parses users' text off the page's thread, where a slow regular expression can be terminated.

import type { marked as markedLibrary } from "marked";
import { type HighlightedSpan, type WorkerRequest, unescapeHtml } from "./messages";

declare function importScripts(url: string): void;
declare const marked: typeof markedLibrary;
declare const hljs: {
  getLanguage(name: string): unknown;
  highlight(language: string, text: string, ignoresIllegalText: boolean): { value: string };
};

function highlightLines(text: string, language: string): HighlightedSpan[][] | null {
  if (typeof hljs === "undefined") {
    importScripts("highlight.min.js");
  }
  if (!hljs.getLanguage(language)) {
    return null;
  }
  const lines: HighlightedSpan[][] = [[]];
  const classNames: string[] = [];
  const html = hljs.highlight(language, text, true).value;
  for (const [token, className] of html.matchAll(/<span class="([^"]*)">|<\/span>|\n|[^<\n]+/g)) {
    if (className !== undefined) {
      classNames.push(className);
    } else if (token === "</span>") {
      classNames.pop();
    } else if (token === "\n") {
      lines.push([]);
    } else {
      lines[lines.length - 1].push([unescapeHtml(token), classNames.at(-1) ?? ""]);
    }
  }
  return lines;
}

function parseMarkdown(text: string): unknown {
  if (typeof marked === "undefined") {
    importScripts("marked.min.js");
  }
  return marked.lexer(text, { gfm: true, mangle: false });
}

self.onmessage = ({ data: request }: MessageEvent<WorkerRequest>) => {
  self.postMessage(
    request.kind === "highlight"
      ? highlightLines(request.text, request.language)
      : parseMarkdown(request.text),
  );
};
